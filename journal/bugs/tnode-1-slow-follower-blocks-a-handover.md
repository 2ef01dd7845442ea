# tnode-1: beside a slow follower, a leader with a hung disk never handed over

- **Found by:** an independent tester of the fixes of storage and liveness (a model). A fix of tcli-6 caused it; no release has it.
- **Symptom:** With syncs of 300 ms on one node and a hung disk on another, 12 of 24 shards took no write for 40 s.
- **Cause:** Under load, the slow node always had a write older than 250 ms, and so always withdrew its vote.
- **Fix:** That fix was undone: it kept reads beside two faulty disks, and lost writes beside a working majority.
- **Test:** `TestLeaderWithAHungDiskHandsOverBesideASlowFollower`.
- **Cost:** That reopened [tcli-6](tcli-6-handover-counts-a-stalled-peer.md).
