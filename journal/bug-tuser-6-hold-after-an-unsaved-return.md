# tuser-6: tuser-3 remains if the hold is placed after the run (open)

- **Found by:** an independent tester of the fixes of groups and the command line (a model).
- **Symptom:** The cursor got `resnapshot` under the new hold.
- **Cause:** A return is replicated at once only if the group has a hold.
- **Fix:** None was built. Doing so for every group would make all first heartbeats after an outage wait for a commit, which was not tested.
- **Test:** `TestReturnOfAGroupThatIsHeldOnlyLaterIsReplicated`, an expected failure.
- **Cost:** None.
