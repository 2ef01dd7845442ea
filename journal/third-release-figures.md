# Runs of the release after 8e7ec58

These are all runs behind the one-machine figures of this release. The virtual machines had 32 AMD EPYC vCPUs, 128 GiB and one ext4 disk, and ran both nodes and load.
"Steal" is the CPU time that the host withheld during one command, in seconds. Latencies are in milliseconds, and lists are in run order. No run had a wrong answer or a failed write.

## Against 8e7ec58

`8e7ec58`, built by `scripts/build-release-bench.sh`, alternated with `fce29de6` on one machine, with `--seed` 11301 to 11303. A round ran these arguments of `rootdiff bench`:

```sh
real-size --shards 1 --writes-per-root 0 --duration 8s --settle-timeout 6s --steps one-shard
quiet --duration 8s --records 200000
hot-shard --duration 6s
peak
peak --rate 500000    # fce29de6 only; its last round also ran 600000
```

The vCPUs waited for the host for 58, 604 and 26 s in the rounds of `8e7ec58`, and for 95, 2 and 8 s in those of `fce29de6`.

| `peak` at | Commit | Passed | Write p50; p99 | Apply p99 | Doorbell p99.9; slowest | µs per write: nodes; load | Cores: nodes; load | Steal |
|--:|---|---|--:|--:|--:|--:|--:|--:|
| 300,000/s | `8e7ec58` | No | 242; 1,180 | 36,176 | 2,015; 2,871 | 66; 29 | 19.9; 8.6 | 57 |
| | | No | 315; 2,195 | 17,302 | 1,163; 2,106 | 63; 25 | 18.9; 7.4 | 582 |
| | | No | 119; 406 | 1,573 | 1,081; 1,846 | 60; 27 | 18.0; 8.0 | 19 |
| 300,000/s | `fce29de6` | Yes | 52; 233 | 598 | 426; 540 | 50; 29 | 15.1; 8.6 | 35 |
| | | **No** | 31; 426 | 1,065 | 410; 979 | 43; 25 | 12.9; 7.6 | 0 |
| | | Yes | 33; 182 | 606 | 414; 719 | 47; 27 | 14.0; 8.2 | 5 |
| 500,000/s | `fce29de6` | Yes | 122; 332 | 852 | 475; 759 | 33; 15 | 16.5; 7.6 | 58 |
| | | Yes | 97; 283 | 786 | 455; 681 | 31; 15 | 15.6; 7.7 | 0 |
| | | Yes | 94; 328 | 754 | 496; 722 | 32; 16 | 16.0; 7.9 | 1 |
| 600,000/s | `fce29de6` | **No** | 106; 1,081 | 5,505 | 508; 777 | 29; 13 | 17.5; 8.1 | 0 |

**One run at 300,000/s failed without steal, while all three at 500,000/s passed.** Its write p99 was 754 in one interval of 4 s, and 44–201 in the other fourteen.
The run at 600,000/s had two such intervals, of 2,425 and 2,654. Neither was traced; earlier stalls of this shape were [the disk's](disk-path.md).
The first two runs of `8e7ec58` are much worse than [its earlier ones](sync-capacity.md), so the third is the fair comparison.

| Workload | Measure | `8e7ec58` | `fce29de6` |
|---|---|--:|--:|
| `quiet` | Write p99 | 5.3, 5.9, 4.5 | 4.2, 4.1, 4.0 |
| | Doorbell p99 | 1.0, 1.3, 1.1 | 1.0, 0.9, 0.8 |
| | Idle cores | 0.39, 0.46, 0.39 | 0.34, 0.31, 0.28 |
| `hot-shard` | Write p99 with subscribers | 8.0, 10.1, 7.4 | 6.7, 6.0, 6.0 |
| | Without | 6.7, 7.6, 6.9 | 6.5, 6.1, 5.9 |
| | Nodes' cores with subscribers | 5.1, 5.1, 4.9 | 3.7, 3.1, 3.2 |
| | Ceiling, in 1,000 writes/s | 307, 273, 332 | 538, 623, 569 |
| `real-size`, with few roots | An offline hour, in seconds | 0.70, 0.63, 0.53 | 0.53, 0.56, 0.48 |
| | Write p99 meanwhile | 8.6, 9.3, 9.9 | 10.9, 12.2, 12.5 |

All of these passed. Steal was 0, except in three runs of `8e7ec58`: 5 in its second `quiet`, and 16 and 5 in its last two `hot-shard`.
The offline hour misses its target of 0.4 s, its two ranges overlap, and writes are slower meanwhile than before.

## Spread displays, the baseline and the peers

Each ran once on a second machine, with `--seed 11304`. Apart from [the baseline](baseline.md), which runs its own, easier `peak`, the commit was `29c84311`.

```sh
rootdiff bench peak    # a7d7017
valkey-bench peak --records 5000000 --rate 150000 --duration 30s --retention 40s --linger 150ms \
    --server-argument=--auto-aof-rewrite-percentage --server-argument=0
etcd-bench peak --records 5000000 --rate 80000 --duration 20s --clusters 10 --batch-size 4096 --linger 150ms
rootdiff bench peak --spread-displays
```

| System | Offered writes/s | Passed | Write p50; p99 | Apply p99 | Slowest doorbell | µs per write: servers; load | Servers' cores | Steal |
|---|--:|---|--:|--:|--:|--:|--:|--:|
| `a7d7017` | 300,000 | No | 426; 3,342 | 5,374 | 1,562 | 61; 25 | 18.1 | 331 |
| Valkey 9.1 | 150,000 | No | 328; 6,291 | 13,238 | | 72; 37 | 10.2 | 18 |
| etcd 3.7 | 80,000 | No | 182; 1,147 | 1,737 | | 273; 68 | 21.1 | 43 |
| `--spread-displays` | 300,000 | Yes | 37; 195 | 680 | 815 | 53; 29 | 15.7 | 57 |

The baseline met a contended host, so only its CPU time says anything. Both peers had passed these rates before, on other hosts, and one failure does not show a lower capacity.
Valkey's write p99 was 258–369 for the first 14 s and then grew; the cause was not traced.

## Not measured

Time ran out before `peak --tls`, `peak --sustained`, `failover`, `storm` and `catch-up` ran on these commits.
