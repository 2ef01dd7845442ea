# What the fixes of followers, reads and the log cost at peak

The fixes changed hot paths: the follower's buffer, the cancellation of reads, the leader's clocks, and three `statx` calls per sync of the log.
`rootdiff bench peak` (300,000 writes/s for 60 s) ran on 32 AMD EPYC vCPUs, alternating between e9397e4e, before them, and 139d93a5. Every run passed, without a violation or a failed write.

| In run order | e9397e4e | 139d93a5 |
|---|---|---|
| Write p99, ms | 133, 152, 303 | 137, 227, 186 |
| Apply p99 of the worst shard, ms | 492, 455, 664 | 401, 598, 598 |
| Slowest doorbell, ms | 520, 518, 736 | 517, 746, 660 |
| Nodes' µs per write | 49.9, 45.4, 43.9 | 47.2, 46.0, 44.4 |
| Time that the vCPUs waited for the host, s | 43, 11, 1 | 24, 3, 1 |

Each median of the later commit is within the earlier one's range, so no cost shows. Three runs cannot exclude one of a few percent in CPU, or a larger one in the tail. Sustained load was not run.
