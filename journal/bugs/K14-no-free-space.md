# K14: a node with no free space cannot free any (partly open)

- **Found by:** the failure scenarios, and a review of the storage.
- **Symptom:** On a disk with no free byte, expired forward runs stay.
- **Cause:** Their expiry first writes a new base run, and removing a replica first writes to the log. The reserve is only a threshold, so another program can use it up.
- **Fix of the removal:** A removed replica could not close while its flush waited for space, so its files stayed. Such a wait now fails, and a drain frees the disk. Test: `TestScenarioDrainFreesADiskWithNoFreeSpace`.
- **Fix of expiry:** [A preallocated file](../disk-reserve.md), and the horizon from the leader.
- **Remains:** History since the last checkpoint, which needs a flush first. A replica that must retire its files needs one block for their directory. The merge backlog of a follower and the log of a slow shard are unchanged.
- **Test:** `TestExpiryFreesADiskWithNoFreeSpace`, `TestScenarioShorterRetentionFreesDisksWithNoFreeSpace`.
