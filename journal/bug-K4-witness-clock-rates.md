# K4 (open): stop witnesses need clock rates within 12%

- **Found by:** the design of restart recovery (a model).
- **Symptom:** in the simulation, both clocks of the only witness stand still while the node waits out the token and commits with the other peer. The node's disk is then restored, that peer dies, and the witness confirms the disk. Acknowledged writes are overwritten.
- **Cause:** the token's expiry is the only thing that tells an unreachable witness that the node may have run.
- **Fix:** none without giving up the expiry or the witnesses. A witness that got no message and saw no time pass has the same state as before a first start, and so has the restored disk. Without the expiry, K11's wait would never end after the loss of the witnesses; without witnesses, every planned reboot beside a dead node would stall.
- **Test:** `TestWitnessWithStoppedClocksDoesNotConfirmARestoredDisk`, an expected failure.
