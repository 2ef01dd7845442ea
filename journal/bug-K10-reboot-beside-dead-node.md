# K10 (open): a power loss beside a dead node stalls their shards

- **Found by:** the design of restart recovery (a model).
- **Symptom:** two of three replicas run, and take no write until the third returns or the operator confirms the disk.
- **Cause:** without its marker, a node cannot tell its disk from a restored copy.
- **Fix:** none exists while restored disks are in the failure model. Let A be dead and B rebooted. In one run B's disk is current. In another, A and B committed a write without C, and B's disk was then restored. B and C have the same disks and messages in both, so a protocol that serves in the first loses that write in the second.
- **Test:** `TestMajorityServesAfterAPowerLossBesideADeadNode`, an expected failure.
