# K14: a node with no free space cannot free any (open)

- **Found by:** the failure scenarios, and a review of the storage.
- **Symptom:** On a disk with no free byte, expired forward runs stay.
- **Cause:** Their expiry first writes a new base run, and removing a replica first writes to the log. The reserve is only a threshold, so another program can use it up.
- **Fix:** None was attempted. A preallocated file that the node releases on a full disk is the next thing to try.
- **Test:** `TestExpiryFreesADiskWithNoFreeSpace`, an expected failure. It covers expiry only.
