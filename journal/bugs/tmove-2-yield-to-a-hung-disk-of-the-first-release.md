# tmove-2: a leader yielded to a node of 0.1.0 whose disk hung

- **Found by:** an independent tester of the fixes of handovers, moves and disk space (a model). The fix of traft-1 caused it; no release has it.
- **Symptom:** Beside two hung disks, the shards of the healthy node lost their leader and refused reads.
- **Cause:** A follower that avoids leadership counted as a successor unless it reported a stall, which 0.1.0 never does.
- **Fix:** In format version 1, such a follower is no reason to yield.
- **Test:** `TestLeaderStaysBesideHungDisksOfTheFirstRelease`.
- **Cost:** In format version 1, a leader that cannot commit stays while all its followers avoid leadership.
- **Resolution:** The test was deleted in the change to [one protocol version](../one-protocol-version.md).
