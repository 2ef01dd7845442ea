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

## Three hard cases, against da9143e1

Each case ran once per commit, on a second machine. **The host withheld 28 to 44% of the CPU time, and all six runs failed, so they do not rank the commits.** They were not repeated.
`timeout -k 5` sent SIGTERM 12 s after each `--run-timeout`, which was too short for that host.

```sh
rootdiff bench peak --spread-displays --consumers 10000 --rate 100000 --nodes 6 --zones 3 --duration 30s --seed 27031 --run-timeout 150s
rootdiff bench storm --rate 300000 --duration 30s --seed 27032 --run-timeout 130s
rootdiff bench peak --records 5000000 --rate 200000 --overload-rate 1500000 --duration 24s --seed 27033 --run-timeout 90s
```

| Case | Commit | Host wait | Outcome |
|---|---|--:|---|
| 10,107 consumers | `da9143e1` | 2,351 | Timed out while the consumers started. The records took 55 s to load |
| | `01f84f57` | 1,723 | Killed without a report. The consumers had started after 109 s. The first of three workers then showed 21,606 and 15,457 writes/s in the warm-up, and **5,514 over the next 35 s**, with 1.6 cores in the nodes |
| `storm` | `da9143e1` | 1,523 | Killed without a report. It was still reconnecting after 127 s, with a write p99 of 6,816 and an apply p99 of 7,274 |
| | `01f84f57` | 1,476 | The same after 128 s, with 12,059 and 14,287 |

These figures come from the last progress lines, and none of the four runs compared the copies. The storm's times and its write p99 before the restart were not obtained.
The run of `01f84f57` with 10,107 consumers looks like [the earlier collapse](many-consumers.md#fewer-consumers), which also met a contended host. The limit on a quiet host is still not known.

| 1,500,000 writes/s offered for 8 s, with a timeout of 0.9 s | `da9143e1` | `01f84f57` |
|---|--:|--:|
| Host wait | 829 | 1,051 |
| Acknowledged writes/s, until the last outcome | 73,365 for 14.6 s | 59,481 for 14.3 s |
| Acknowledged; refused | 1,068,398; 10,188,506 | 850,424; 8,719,727 |
| Unknown outcome | **102,901** | **93,823** |
| Blocked in the client until the deadline | 7,494,922 | 8,654,529 |
| Cores in the overload: nodes; load | 8.0; 12.1 | 7.7; 8.7 |
| Write p50; p99 before | 117; 365 | 172; 430 |
| In the overload | 614; 1,540 | 598; 1,442 |
| From 2 s after it | 160; 389 | 195; 729 |
| Apply p99 of the worst shard: before; during; after | 950; 18,350; 983 | 1,704; 10,486; 1,737 |
| Failed requests outside the overload, the first as `overloaded` | 42 | 18 |

Both compared 11,344 shard copies without a wrong answer. `01f84f57` also missed the bound on the apply p99, and reached `timeout`, but printed its report.
The rate is three times the 500,000/s that [passed on another host](third-release-figures.md); this host's capacity was not measured. The load's median lag was 647 and 680, so the load was overloaded too, on the nodes' cores.
[The runs with separate cores](write-overload.md) are the better test.

## After the testers' regressions were fixed

The rule by which background writes [yield to the log](bugs/tdisk-1-slow-disk-counts-as-saturated.md) changed after `43050c75`, so `peak --sustained` ran again on `673d8cb6`, on another machine and without alternation. Erasure was not sampled. No run had a wrong answer, failed write or disconnect.

| Seed | Passed | Write p50; p99 | Apply p99: worst class; shard | Slowest doorbell | µs per write: nodes; load | Host wait |
|--:|---|--:|--:|--:|--:|--:|
| 27041 | Yes | 48; 180 | 541; 705 | **1,276** | 52.9; 27.7 | 32 |
| 27042 | Yes | 45; 182 | 438; 631 | 714 | 49.8; 26.6 | 3 |
| 27043 | Yes | 43; 150 | 381; 418 | 598 | 49.2; 25.9 | 2 |

One run of `storm --rate 300000 --duration 30s --seed 27044` on `01f84f57`, which has the same nodes and client, had 1 s of host wait. Every copy was exact, and every consumer was current after 11.4 s.
**It failed: the first doorbells took 3.76 s, against 2.** The write p99 was 114 before the consumers dropped out, 71 while they did, 4,063 across the restart and 311 while they reconnected, on 29 of the 32 cores.
