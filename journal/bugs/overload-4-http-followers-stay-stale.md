# overload-4: HTTP followers stayed stale after a node had returned

- **Found by:** an independent tester of overload (a model).
- **Symptom:** 67 s after an outage of 16 s, 3,000 followers received 2% of their changes.
- **Cause:** The followers that moved to the other nodes took all the memory that open streams may hold, so those nodes refused every further push subscription. Such shards read a page per doorbell. The reservations of the pages filled the budget,
  which discarded the pushes of further shards, and each waiting shard still processed every doorbell. `Poll` sessions also evicted each other, and a follower held over twice the memory that it had reserved.
- **Fix:** New follows are refused before subscriptions are, and page requests before pushes. A waiting shard gets no doorbells, a follow reserves its true size, empty pages are read in batches, and a poll's session survives a short pause. [The journal](../gateway-overload.md) has the options and the measurements.
- **Cost:** Follows can hold three quarters of the budget instead of half, which leaves less to scans on a node that is full of them. A node keeps a fifth fewer sessions of 512 shards through a pause of over 5 s between polls.
- **Tests:** `TestAdmittedFollowersLeaveRoomForSubscriptionsAndReads`, `TestRequestedLivePagesLeaveRoomForPushesAndWrites`, `TestDoorbellsDoNotWakeAFollowerThatWaitsForAPage`, `TestFollowedShardFitsItsReservation`,
  `TestGatewayRequestsSmallPagesAfterEmptyOnes`, `TestSmallPagesWaitForBusyReplicasAndShareAReservation` and `TestSessionsOfManyShardsSurviveAShortPauseBeyondTheirShare`. The whole case needs saturated processors, and is [a benchmark](../../docs/benchmarks.md#faults).
