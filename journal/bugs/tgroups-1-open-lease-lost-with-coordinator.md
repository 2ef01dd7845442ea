# tgroups-1: The repair of a late batch was lost with the coordinator

- **Found by:** An independent tester of consumer groups and holds (a model).
- **Symptom:** An HTTP member applied a batch after its successor had applied newer ones, and never confirmed it. The node of its stream, which was also the metadata leader, was
  killed. The shared copy kept the older values. The same followed if the stream ended while the metadata leader was paused.
- **Cause:** The repair of [K1](K1-late-batch-of-dead-member.md) follows when heartbeats stop naming a former lease, and only the coordinator's memory said which they had named.
- **Fix:** A former lease has a replicated flag from the first such heartbeat until its rewind. A new coordinator rewinds for each flagged lease that no heartbeat names within 4 s.
- **Tests:** `TestOpenLeaseOutlivesTheCoordinator`; `TestLaterCoordinatorRepeatsNoRewindForADisconnectedStream` guards against a second rewind. Both sequences pass on three nodes.
- **Cost:** One metadata commit when a member first names a lost lease. Only format version 3 has such heartbeats.
- **Resolution:** The tests were deleted in the change to [exclusive leases and fenced sinks](../stored-cursors.md).
