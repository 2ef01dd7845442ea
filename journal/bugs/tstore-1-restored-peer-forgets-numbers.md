# tstore-1: a restored peer forgot the recovery numbers

- **Found by:** an independent tester of the storage and replication fixes (a model).
- **Symptom:** The loss of [hist-5](hist-5-unreachable-marker.md) returned if a second node had been restored from an image, and had recovered, in between.
- **Cause:** The numbers are outside the Raft log, and only learners were sent them. A recovery restored the entries but not the numbers.
- **Fix:** Every answer to a recovery carries the numbers that its sender knows, in the same message. The poller logs them before it votes again.
- **Test:** `TestLeftoverMarkerDoesNotProveARestoredDiskToARestoredPeer`, `TestSimulationWithLeftoverMarkersAndRestoredPeers`.
- **Cost:** One more message kind in format version 3.
