# ttiming-4: a node avoided leadership for 30 s after its disk was freed

- **Found by:** an independent tester of the liveness fixes (a model).
- **Symptom:** After all three disks had been low and were freed, a leader that lost its large packets kept its shards for 27 s.
- **Cause:** A low disk used the 30 s of a graceful stop. The fix of [core-1](core-1-blocked-leader-beside-freed-peers.md) overrides that only for a leader with a blocked log.
- **Fix:** A low disk avoids leadership for 3 s after each measurement, as long as its report to the peers lasts. The longest gap is now 2.0 s.
- **Test:** `TestScenarioNodesWithFreedDisksTakeLeaderships`, which fails without the fix.
- **Cost:** A disk whose free space varies around the reserve can move leaderships more often.
