# fleet-7: a running fenced group missed a lowered retention

- **Found by:** an independent tester of consumer groups (a model).
- **Symptom:** The retention went from 24 h to 15 s under a current member, whose restart 40 s later ended with `resnapshot`.
- **Cause:** Only pushes and the topology have the retention. A fenced member has no pushes, and nothing refreshed its topology.
- **Fix:** A follower that withholds a batch and has no subscription refreshes the topology every 5 s, and delivers its batches if the retention has fallen. That also covers an unfenced follower
  whose subscriptions have ended as idle, which a field in the group's heartbeat would not.
- **Test:** `TestFencedMemberRefreshesItsCursorsAfterTheRetentionIsLowered`.
- **Cost:** One short topology request per 5 s for such a follower. A restart within about 6 s of the change can still find an expired cursor.
