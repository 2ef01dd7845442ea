# K11: a node waits 11 minutes if its witnesses are down

- **Found by:** the design of restart recovery (a model).
- **Symptom:** a node that stopped beside a dead peer does not serve with that peer while its witness is down.
- **Cause:** the witness must learn of every start, or its token must expire.
- **Fix:** none that keeps witnesses. If the node committed with the other peer at once, the witness could not tell a later start from a restored disk from the first start. A shorter token only stalls slower reboots instead. [Restart recovery](../restart-recovery.md) lists the alternatives.
- **Why the wait cannot be shorter than the token's lifetime:** Let B stop with the witness A while C is down, and let B wait only for a time T. B starts, is cut off from A, and after T commits a write with C. C dies, B's disk is restored, and B reaches A. Both are now exactly as in a first start after a reboot of T, which A must confirm if T is below the lifetime. A and B then lose the write. B cannot tell a dead A from one that is cut off, and C cannot report the run while it is down. The further eighth allows for clock rates. Without witnesses, B would wait for A indefinitely (K10).
- **Test:** `TestMajorityServesWhileTheWitnessIsDown`, an expected failure.

## Resolution

The witnesses are deleted, so a start with its marker waits for nobody. Test: `TestMajorityServesAfterAStopBesideADeadNode`. See [disk proof](../disk-proof.md).
