# hist-1: a second leader that could not commit did not yield

- **Found by:** an independent tester of the replication fixes (a model). Its report and script were not available for a rerun, so the fault was reconstructed on real processes.
- **Symptom:** One leader lost its large packets and yielded. Five seconds after healing, its successor lost them, and the shard took no write in 30 s.
- **Cause:** The fix of [replication-7](replication-7-leader-without-replication.md) counted no peer as a voter that reported a stall, and a former leader reports one for a minute.
- **Fix:** Such a peer counts once it has an entry of the current term, which shows that its log is no longer than its match index. The second fault now stalls writes for 2.0 s.
- **Test:** `TestFormerLeaderThatHasCaughtUpVotesInTheNextYield`, which fails without the fix.
- **Cost:** See [hist-2](hist-2-yields-while-all-lose-packets.md).
