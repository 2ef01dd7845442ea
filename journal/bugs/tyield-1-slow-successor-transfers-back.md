# tyield-1: a slow successor transferred its shard back to a leader that could not commit

- **Found by:** an independent tester of the fixes of yields and metadata moves (a model). It is what remained of [tend-2](tend-2-no-yield-beside-slow-followers.md).
- **Symptom:** A node with a fast disk lost its large packets, and the syncs of both others took 450 ms. No shard took a write in 75 s, and the node yielded 66 times.
- **Cause:** The successor transferred the leadership to the only fast disk, although that peer had yielded: in the simulator, once its oldest write was 0.7 s old. A verdict on its log allowed the same transfer.
- **Fix:** A log that is merely slow justifies a transfer to a peer that has yielded only if a quorum has fast disks. Otherwise each commit would still wait for a slow one. A write of 1.5 s, a verdict on another resource, damage and a drain hand over as before. On real processes, each shard then yielded once, and the longest gap in writes was 5.8 s with syncs of 450 ms and 8.0 s with 700 ms, in one run each.
- **Test:** `TestSlowSuccessorDoesNotTransferBackToALeaderThatHasYielded` fails without the fix. `TestLeaderWithASlowDiskHandsOverToARecoveredPeer` checks the handovers that must remain. A write of 1.5 s may be a hung disk, so the transfer back remains there; `TestStalledSuccessorDoesNotTransferBackToALeaderThatHasYielded` expects that failure.
- **Cost:** If that peer has recovered and the third replica is slow or down, a slow leader stays for up to a minute longer, and one whose disk hangs hands over after 1.5 s instead of 0.7 s.

**A second symptom.** With syncs of 1.5 s, no other node may lead at all within 20 s. Of 40 random streams, 1 showed that before joint consensus and 2 after it; the size of a stored record is enough to select another stream.
The expected-failure test aborted on this symptom, and now reports it as the bug. A fix must remove both.

**Resolution.** A transfer needs a target that has just exchanged large packets with a quorum, and the election after a forced transfer gets time in proportion to that probe. Both symptoms fail the test, which passes in 40 of 40 streams. See [the design record](../leadership.md).
