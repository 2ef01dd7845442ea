# rec5-1: a power loss beside a disk from before a move stalls the moved shards (limit of the failure model)

- **Found by:** an independent tester of the core (a model), in a recorded history.
- **Symptom:** A node returns with a disk image from before it received a replica, while another voter of that shard reboots. Every node is live, but the shard has no leader until `node confirm-disk`. No write is lost. `status` names the awaited node, but omits its hint at `confirm-disk`. 46be621 does the same.
- **Cause:** That of [K10](K10-reboot-beside-dead-node.md). The image lacks the replica, so its node answers as a wiped one does, and the rebooted voter waits for the replica's own answer.
- **Why it stays open:** No fix was built. Ending the wait at that answer would lose acknowledged writes silently if the rebooted voter's disk is old too. That is outside the failure model, but today it only stalls. The documents now name the trigger, which fixes nothing.
- **Test:** `TestGroupServesAfterAPowerLossBesideADiskFromBeforeAMove` expects the failure.

## Resolution

This is a limit of the failure model. `status` now names `confirm-disk` in this case too. Test: `TestRebootBesideADiskFromBeforeAMoveWaitsForConfirmation`. See [disk proof](../disk-proof.md).
