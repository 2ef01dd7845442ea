# K26 (partly open): a reconnect storm was unchecked, and delays writes

- **Found by:** the project's benchmarks, and a review of its code (a model).
- **Symptom:** The full-size storm was unfinished after 227 s, so none of its diffs was checked.
- **Cause:** The load machines limited that run. Only the Go client has a [window for bulk pages](../bulk-window.md), and a gateway's streams share one catch-up quota.
- **Fix:** None in the product beyond [client-5](client-5-catch-up-congestion-collapse.md). A storm now runs to its end with every diff checked. On 4 cores, 900 Go, gRPC and HTTP consumers of 32 shards with 400,000 keys were current 27 s after a restart of every node, and all 55,092 diffs were exact. Catch-up now also uses [idle cores](../idle-cores.md), and an eighth of the full size took 84 s.
- **Test:** `TestReconnectStormOverEveryProtocolIsExact`. It requires exact diffs, and expects the delay of writes.
- **Still open:** In that run the median round of 50 writes took 50 ms, and the slowest 6.5 s. The consumers shared the nodes' cores. [At full size](../where-the-time-goes.md#the-complete-run) a storm took 90 s with exact diffs, and raised the write p99 from 86 to 492 ms.
- **Since then:** A restarted node [gives catch-up a lower floor, and grows its heap gradually](../restart-storm.md). At a tenth of the full size the write p99 fell from about 400 to 300 ms, against 55 before the restart. `TestBulkFloorOfARestartedNodeRisesWhileTheClusterIsBusy` and `TestGrowthRisesWithTheUptime` show the rules.
