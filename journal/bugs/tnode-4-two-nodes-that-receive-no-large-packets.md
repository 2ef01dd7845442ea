# tnode-4: two nodes that receive no large packets kept their leaderships

- **Found by:** an independent tester of the fixes of storage and liveness (a model).
- **Symptom:** With 6 nodes in 3 zones, and packets above 1,400 bytes into one zone dropped, its 8 of 24 shards took no write of 3,000 bytes in 35 s. No node was unhealthy. 2 of 2 runs failed, with and without TLS, and so did one before the fix of [rec-3](rec-3-tls-handshake-hides-lost-packets.md). With one faulty node, writes resumed after 4 s.
- **Cause:** `ObserveStall` reported nothing if a second link of the sender had stalled, even while its other bulk links delivered. The fix of [hist-3](hist-3-leader-that-receives-no-large-packets.md) therefore covered only one faulty node among a sender's peers.
- **Fix:** A stall is also reported if another link of the sender has lately carried a batch above 1,500 bytes, and has not stalled. An idle link proves nothing, so equal loss on all links still gives no verdict ([ttiming-1](ttiming-1-verdicts-under-equal-loss.md)). On real processes the 8 shards resumed within 4.6 s, in one run. Three runs with 40% loss on all links, and one with a faulty sender, gave no verdict.
- **Test:** `TestTwoNodesThatCannotReceiveEntriesHandTheirLeadershipsOver`, `TestTwoStallsAreReportedOnlyBesideALinkThatCarriesLargeMessages`.
- **Cost and limits:** One reading of the clock per large batch. A sender whose followers all have the fault still reports nothing, since it cannot rule out its own link; that is part of hist-3.
