# tnode-4: two nodes that receive no large packets keep their leaderships (open)

- **Found by:** an independent tester of the fixes of storage and liveness (a model).
- **Symptom:** With 6 nodes in 3 zones, and packets above 1,400 bytes into one zone dropped, its 8 of 24 shards took no write of 3,000 bytes in 35 s. No node was unhealthy. 2 of 2 runs failed, with and without TLS, and so did one before the fix of [rec-3](bug-rec-3-tls-handshake-hides-lost-packets.md). With one faulty node, writes resumed after 4 s.
- **Cause:** `ObserveStall` reports nothing if a second link of the sender has stalled, even while its other bulk links deliver. The fix of [hist-3](bug-hist-3-leader-that-receives-no-large-packets.md) therefore covers only one faulty node among a sender's peers.
- **Fix:** None was built or tried: the bug was found shortly before the end of the work. An untested idea is to report a stall while another bulk link of the sender has recently delivered.
- **Test:** `TestTwoNodesThatCannotReceiveEntriesHandTheirLeadershipsOver`, an expected failure in the simulator.
- **Cost:** None.
