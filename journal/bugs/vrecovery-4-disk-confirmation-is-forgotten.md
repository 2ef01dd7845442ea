# vrecovery-4: a site recovery forgot that the standby disks were confirmed

- **Found by:** an independent tester of this round (a model). It was a regression of the fix of [toperator-5](toperator-5-recovery-trusts-an-incomplete-standby-replica.md).
- **Symptom:** The standby nodes had rebooted, and `node confirm-disk` had succeeded for each. After `cluster recover --lost-site` a standby-only group still got `resnapshot`.
- **Cause:** The plan took only the state `Confirmed` as evidence. A replica leaves it for `CatchingUp` if a voter has answered, and a restart of the process returns it to `Polling`.
- **Fix:** The replica stores the number of the recovery in which its disk was confirmed. A reboot or a restored copy raises the recovery number, so the confirmation covers no later doubt.
- **Cost:** One optional field in the replica's record of format 5, and one log write per unproven replica at `confirm-disk`.
- **Tests:** `TestDiskConfirmationLastsUntilTheSiteRecovery`. `TestDiskConfirmationDoesNotCoverARestoredCopy` guards the opposite error.

| Option (not built) | Verdict |
|---|---|
| Trust every replica in `CatchingUp` | An old image is in that state while it lacks the entries |
| A flag in memory | A restart of the process would lose it |
| Store the state `Confirmed` | It changes which replicas vote after a restart, and misses `CatchingUp` |
