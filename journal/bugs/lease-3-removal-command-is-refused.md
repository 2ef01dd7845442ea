# lease-3: the printed removal command did not end the wait

- **Found by:** an independent tester of groups (a model), on real processes.
- **Symptom:** `consumer remove NAME --member ID` exited with 4 if that ID also ran in a group with the same name and other prefixes, and with 2 if the name started with `-`.
- **Fix:** The removal skips the groups in which the member runs, and the command has `--` before such a name.
- **Tests:** `TestRemovalSkipsTheGroupsInWhichTheMemberRuns`, `TestRemovalCommandQuotesItsArguments`.
