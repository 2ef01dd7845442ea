# K11 (open): a node waits 11 minutes if its witnesses are down

- **Found by:** the design of restart recovery (a model).
- **Symptom:** a node that stopped beside a dead peer does not serve with that peer while its witness is down.
- **Cause:** the witness must learn of every start, or its token must expire.
- **Fix:** none that keeps witnesses. If the node committed with the other peer at once, the witness could not tell a later start from a restored disk from the first start. A shorter token only stalls slower reboots instead. [Restart recovery](restart-recovery.md) lists the alternatives.
- **Test:** `TestMajorityServesWhileTheWitnessIsDown`, an expected failure.
