# K10: a power loss beside a dead node stalls their shards (limit of the failure model)

- **Found by:** the design of restart recovery (a model).
- **Symptom:** two of three replicas run, and take no write until the third returns or the operator confirms the disk.
- **Cause:** without its marker, a node cannot tell its disk from a restored copy.
- **Fix:** none exists while restored disks are in the failure model. Let A be dead and B rebooted. In one run B's disk is current. In another, A and B committed a write without C, and B's disk was then restored. B and C have the same disks and messages in both, so a protocol that serves in the first loses that write in the second.
- **No timeout helps:** the two runs stay equal for as long as A is silent, so any finite wait ends in both. A wiped A has forgotten the write. An A that cannot write its log cannot record B's recovery number, or make the entries that it reports durable. A sole replica has the same two runs, with a move of its shard instead of the write ([tstore-2](tstore-2-former-sole-replica.md)). Only a fact from outside the disk separates them, and a power loss leaves no marker and no witness.
- **Test:** `TestMajorityServesAfterAPowerLossBesideADeadNode`, an expected failure.

## Resolution

This is a limit of the failure model, and now includes a planned reboot. The node names the command that ends the wait. Test: `TestRebootBesideADeadNodeWaitsForConfirmation`. See [disk proof](../disk-proof.md).
