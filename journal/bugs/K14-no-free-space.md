# K14: a node with no free space cannot free any

- **Found by:** the failure scenarios, and a review of the storage.
- **Symptom:** On a disk with no free byte, expired forward runs stay.
- **Cause:** Their expiry first writes a new base run, and removing a replica first writes to the log. The reserve is only a threshold, so another program can use it up.
- **Fix of the removal:** A removed replica could not close while its flush waited for space, so its files stayed. Such a wait now fails, and a drain frees the disk. Test: `TestScenarioDrainFreesADiskWithNoFreeSpace`.
- **Remains:** Expiry on such a disk. A preallocated file was considered and not built: the replica learns of a new horizon only by storing and applying its backlog, which would use the released space first. A replica that must retire its files needs one block for their directory. The merge backlog of a follower and the log of a slow shard are unchanged.
- **Test:** `TestExpiryFreesADiskWithNoFreeSpace`, an expected failure. It covers expiry only.
