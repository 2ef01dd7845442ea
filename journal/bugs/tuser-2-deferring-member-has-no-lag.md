# tuser-2: a stuck Go member with DeferConfirmation had no lag

- **Found by:** an independent tester of the fixes of groups and the command line (a model). The fix of usr-6 caused it; no release has it.
- **Symptom:** A member that was 15 s behind was listed with a lag of 0.
- **Cause:** That public option made its confirmations optional.
- **Fix:** Only a node's member for a stream says so.
- **Test:** `TestDeferringMemberMustConfirm`.
- **Cost:** None.
