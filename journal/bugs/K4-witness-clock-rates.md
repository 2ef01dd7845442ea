# K4: stop witnesses needed clock rates within 12%

- **Found by:** the design of restart recovery (a model).
- **Symptom:** in the simulation, both clocks of the only witness stand still while the node waits out the token and commits with the other peer. The node's disk is then restored, that peer dies, and the witness confirms the disk. Acknowledged writes are overwritten.
- **Cause:** the token's expiry is the only thing that tells an unreachable witness that the node may have run.
- **Fix:** the node logs the wall time of its stop, and accepts no confirmation 10 minutes later. A run that waited out the token has used up that time on the node's own clock, whatever the witnesses' clocks did.
- **Test:** `TestWitnessWithStoppedClocksDoesNotConfirmARestoredDisk`.
- **Cost:** if the node's wall clock jumps forward during its reboot, it waits for all voters as if it had no witnesses.
- **Remains, with no fix:** the node's wall clock is set back together with its disk, and the witnesses' clocks stood still too. Every disk, memory and clock that is left then equals that of a first start. `TestRestoredDiskIsNotConfirmedIfItsOwnClockIsSetBackToo` expects that failure.

## Resolution

The witnesses are deleted, and no clock takes part in a proof. Test: `TestRestoredDiskOfACleanStopIsNotProvenWhileAllClocksStandStill`. See [disk proof](../disk-proof.md).
