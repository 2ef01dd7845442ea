# tstore2-1: a restored sole metadata voter did not ask a drained node

- **Found by:** an independent tester of the storage fixes (a model).
- **Symptom:** The fork of [tstore-2](tstore-2-former-sole-replica.md), in a cluster of two, from an image that was taken while the other node was drained.
- **Cause:** That fix asked only active nodes, but a drain can be cancelled.
- **Fix:** It asks every node that is not removed.
- **Test:** `TestRestoredNodeDoesNotForkSoleReplicasThatHaveMovedToAFormerlyDrainedNode`.
- **Cost:** With one replica and one metadata voter, a drained node that is down makes that voter's reboot need `confirm-disk`, until it is removed.
