# Runs of the release after 1f3fee5a

The virtual machines had 32 AMD EPYC vCPUs and 128 GiB, and ran both nodes and load. Each commit ran its own `rootdiff bench`.
"Host wait" is the time that the vCPUs waited for the host during one command, in seconds. Latencies are in milliseconds, and rows are in run order.

## Sustained peak, against 1f3fee5a

The commits alternated on one machine, at 300,000 writes/s for 5 minutes. A script read each node's `rootdiff_erasure_overdue_seconds` every 5 s.

```sh
rootdiff bench peak --sustained --seed SEED --run-timeout 8m
```

| Seed | Commit | Passed | Write p50; p99 | Apply p99: worst class; shard | Doorbell p99.9; slowest | µs per write: nodes; load | Cores: nodes; load | Erasure overdue, s | Host wait |
|--:|---|---|--:|--:|--:|--:|--:|--:|--:|
| 27021 | `1f3fee5a` | No | 250; 4,391 | 14,811; 15,860 | 1,442; 3,506 | 48.9; 22.1 | 14.7; 6.6 | 73 | 1,229 |
| | `43050c75` | Yes | 43; 145 | 393; 422 | 356; 634 | 50.7; 26.5 | 15.2; 7.9 | 112 | 5 |
| 27022 | `1f3fee5a` | No | 164; 2,261 | 2,654; 4,653 | 680; 1,305 | 44.5; 23.5 | 13.3; 7.1 | 56 | 8 |
| | `43050c75` | Yes | 44; 174 | 438; 512 | 381; 612 | 50.4; 26.9 | 15.1; 8.1 | 124 | 16 |
| 27023 | `1f3fee5a` | No | 162; 5,177 | 6,816; 11,534 | 1,032; 3,838 | 46.6; 24.0 | 13.9; 7.2 | 66 | 10 |
| | `43050c75` | Yes | 42; 124 | 348; 377 | 324; 585 | 49.5; 26.7 | 14.8; 8.0 | 89 | 4 |

Every run compared 11,216 shard copies, and had no wrong answer, failed write or disconnect. The first run of `1f3fee5a` met a contended host, so its other two are the fair comparison.

- The longest write gap was 10,267, 1,505 and 5,132 before, and 322, 328 and 328 after. The largest node had 4,196 to 4,588 MiB before, and 4,146 to 4,307 after.
- The worst 20 s of each new run had an apply p99 of 446, **877** and 442, and a write p99 of 193, 418 and 174. In the interval with 418 the nodes refused 2,058 writes, which the clients retried. `1f3fee5a` prints no timeline.
- **Erasure is later than before**: its highest sample was 89 to 124 s overdue, against 56 to 73, with a retention of 60 s. The samples' times were not kept, so these runs do not show whether the delay levels off.
- **A write costs more CPU**: 6% and 13% more in the nodes in the two fair rounds, and 11% and 14% in the load. Consumers received 4.2 to 4.3 billion doorbells, against 2.7 to 2.8.
