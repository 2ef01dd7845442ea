# Honest benchmarks

## Problem

The manual said that `peak` passed 250,000 writes/s in 4 runs of 8, and 300,000 in 2 of 7 ([those runs](second-release-figures.md#sync-capacity)).
On `8e7ec58`, 300,000/s for the default 60 s failed 3 of 3. The method flattered the store, or could have, in six ways.

| The old method | What it hid | Evidence |
|---|---|---|
| Published runs lasted 20 s | Checkpoints, merges and expiry | On 10 vCPUs at `--scale 0.3`, 125,000/s passed two fresh 20 s runs, and none of 9 such windows of a 10-minute run. Background storage work grew from 1.9% to 14.8% of the nodes' CPU |
| Each display followed a tag on one shard | An ordinary prefix lies on all 512 | Apply p99 of 54 s at 50,000/s, below |
| Each consumer's doorbells were timed on 8 shards | The promise is about every change, and the sample has one pair of consumer and shard in 64 | A run passed with a slowest doorbell of 1,000 ms, and a p99.9 of 479 |
| An hour was written in one burst | A production shard publishes a root at least every 60 ms | Little effect at a quarter of the size, below |
| Consumers applied changes at once | A database takes time for each transaction | Not measured by itself |
| etcd was the only peer for capacity, and one machine ran only plaintext | A faster store with streams, and the cost of TLS | Both below |

## Design

The rejected options were ruled out by reasoning, not built.

**Sustained runs.** `--sustained` lasts 5 minutes with a retention of a fifth of the duration, so history expires during four fifths of the run. A longer run with the default 24 hours
would expire nothing. An existing cluster with a longer retention is refused, so that a result cannot carry the label without the work.

**Spread displays.** A depot's keys get the prefix `docks/depot-N/` instead of a tag, and nothing else in the traffic changes. That makes 2,800 × 512 timelines of acknowledged writes,
so the recorder now visits only those with entries. With several workers, a result cannot list 1.4 million digests. They are summed per depot and worker. Such a sum has no position, so a late copy counts as wrong.

**The slowest doorbell.** Timing each of millions of doorbells a second would take several cores from the nodes. Instead the recorder publishes, for each shard, the last generation whose doorbell would be
among the slowest if it came now. A watcher compares its previous generation with that one, and queues only the few candidates, which are timed against the acknowledgements. The maximum is exact from 500 ms to 120 s.
Below that it is the sample's, and above it a lower bound. It is a target, while passing still depends on p99.9.

**Real root counts.** The last hour is written in parts of 35 writes per shard, and reading the roots after each part makes the shards publish them. That gives 60,000 roots, and `last_hour_root_count` reports the actual number.
Earlier hours are still bursts, since each would take about 7 minutes. Parts that small are less than one write per writer, so each writer carries its rounding error to the next part.

**Sinks.** Each of 32 sinks sleeps 5 ms per batch and 0.1 ms per change, and follows as many shards as load it to a half. The commits take the rest of its time, so it keeps up only if the store gives it fewer and larger diffs.
It has at most 16 shards, because a round of commits on more would approach 1 s by itself. If a single shard would overload it, it is taken to be faster. Sinks count in the 1 s bound.

**The previous release.** `scripts/build-release-bench.sh` compiles the current workloads against the nodes and client of `8e7ec58`. Its own workloads would be easier.

**Valkey.** The driver gives it the same durability and the same consumers.

| Question | Choice | Why |
|---|---|---|
| Parallelism | 16 independent primaries with two replicas each. Replicas serve the streams | A primary has one thread for commands |
| Durability | `appendfsync always`, then `WAITAOF 1 1` on the writer's connection | Two of three disks, like a Raft majority |
| Record and change together | One Lua script per writer, primary and linger period | It is atomic, and shares an fsync and a stream entry among many writes |
| Prefixes | A hash and a stream per followed prefix, and a stream of everything with old values | Valkey cannot filter a stream, or list a prefix without a full scan. The writer must know the prefixes |
| History | 30 s by default | Streams are in memory |

Valkey has no doorbells or failover here, its gets may see unreplicated writes, and its snapshots are exact only while nothing is written. Its CPU figures omit the child processes that rewrite the append-only files (AOF).

## Runs

Each series had a virtual machine of its own, with 32 AMD EPYC vCPUs and 128 GiB, which also ran the load. Latencies are in milliseconds.
"Wait" is the time in seconds that the vCPUs waited for the host's during one round of that system's workloads, so it cannot be assigned to a single row. Every copy of rootdiff was exact.

### First series

`8e7ec58` alternated with Valkey 9.1.0.

| `8e7ec58`, `peak` with | Round | Wait | Outcome | Writes/s | Write p99 | Doorbell p99.9 | Slowest | Apply p99 | Nodes' cores | Load's cores |
|---|--:|--:|---|--:|--:|--:|--:|--:|--:|--:|
| `--sustained --rate 200000` | 1 | 55.9 | Fail | 199,815 | 430 | 1,212 | 3,108 | 2,195 | 17.6 | 9.01 |
| | 2 | 5.7 | Pass | 199,913 | 401 | 479 | 1,000 | 901 | 16.6 | 8.86 |
| | 3 | 13.2 | Pass | 199,834 | 279 | 479 | 902 | 836 | 17.0 | 8.85 |
| `--spread-displays --rate 50000 --duration 30s --records 5000000` | 1 | 55.9 | Fail | | 266 | 557 | 941 | 54,002 | 21.0 | 9.35 |
| | 2 | 5.7 | Fail | | 299 | 557 | 850 | 53,477 | 20.5 | 9.67 |
| | 3 | 13.2 | Fail | | 256 | 541 | 790 | 55,050 | 20.5 | 9.57 |

The largest node's RSS in the sustained runs was 3,854, 3,718 and 3,821 MiB.

| Valkey, `peak --records 5000000 --retention 10s --linger 150ms` | Round | Wait | Outcome | Writes/s | Write p99 | Apply p99 | Servers' cores |
|---|--:|--:|---|--:|--:|--:|--:|
| `--rate 150000` | 1 | 8.8 | Fail | 140,512 | 19,399 | 27,263 | 6.11 |
| | 2 | 2.0 | Fail | 143,486 | 18,088 | 27,787 | 6.70 |
| | 3 | 4.8 | Fail, 366 wrong answers | 130,993 | 34,603 | 53,477 | 4.63 |
| `--rate 300000` | 1 | 8.8 | Incomplete | 135,168 | 73,400 | | 3.5–3.7 in all three |
| | 2 | 2.0 | Incomplete | 135,950 | 66,585 | | |
| | 3 | 4.8 | Incomplete | 140,619 | 70,255 | | |

The wrong answers probably came from streams that were trimmed under lagging consumers, which the driver does not detect. That was not confirmed, and is no finding against Valkey.
Valkey failed with most cores idle, which suggested its disk writes. The second series therefore tried lower rates, a longer retention, and no rewrites.

### Second series

Rounds of `8e7ec58` alternated with rounds of `a036dc3` and Valkey.

| `peak --rate 200000 --duration 30s` | Round | Wait | Outcome | Writes/s | Write p99 | Doorbell p99.9 | Slowest | Apply p99 | Nodes' cores | Load's cores | RSS, MiB |
|---|--:|--:|---|--:|--:|--:|--:|--:|--:|--:|--:|
| `8e7ec58` | 1 | 49.8 | Fail | 198,187 | 410 | 705 | 1,134 | 1,999 | 18.3 | 9.89 | 3,803 |
| | 2 | 20.2 | Fail | 199,162 | 283 | 459 | 809 | 1,114 | 18.2 | 9.59 | 4,112 |
| | 3 | 4.5 | Fail | 199,250 | 252 | 385 | 631 | 1,098 | 18.4 | 9.89 | 4,055 |
| `a036dc3` | 1 | 52.5 | Fail | 198,949 | 299 | 451 | 924 | 1,032 | 17.7 | 9.66 | 3,976 |
| | 2 | 17.3 | Fail | 198,494 | 319 | 565 | 979 | 1,180 | 18.3 | 9.73 | 4,072 |
| | 3 | 18.2 | Fail | 199,102 | 248 | 381 | 704 | 1,147 | 18.1 | 9.44 | 4,024 |
| `8e7ec58` with `--tls` | 1 | 49.8 | Fail | 198,706 | 422 | 647 | 1,040 | 1,114 | 19.1 | 9.36 | 4,121 |
| | 2 | 20.2 | Pass | 198,933 | 266 | 434 | 650 | 967 | 18.8 | 9.47 | 4,067 |
| | 3 | 4.5 | Fail | 199,358 | 207 | 590 | 853 | 1,688 | 18.4 | 9.68 | 4,068 |

`real-size --shards 1 --scale 0.25 --duration 6s --settle-timeout 3s --steps one-shard` on `8e7ec58` passed all six runs, in the rounds with waits of 49.8, 20.2 and 4.5 s.

| Roots | Offline hour, s | Bytes retained per write and replica | RSS, MiB | Whole run, s |
|---|--:|--:|--:|--:|
| One per 35 writes | 0.22, 0.20, 0.24 | 145, 129, 121 | 1,444, 1,613, 1,695 | 108, 109, 102 |
| `--writes-per-root 0` | 0.23, 0.20, 0.18 | 244, 265, 231 | 1,827, 1,662, 1,837 | 22, 22, 24 |

| Valkey, `peak --records 5000000 --duration 30s --retention 40s --linger 150ms` | Round | Wait | Outcome | Writes/s | Write p99 | Apply p99 | Servers' cores | Load's cores | RSS, MiB |
|---|--:|--:|---|--:|--:|--:|--:|--:|--:|
| `--rate 60000` | 1 | 52.5 | Fail | 58,286 | 1,098 | 2,884 | 6.20 | 4.13 | 318 |
| | 2 | 17.3 | Fail | 57,790 | 1,098 | 2,785 | 5.86 | 3.84 | 326 |
| | 3 | 18.2 | Fail | 58,078 | 1,720 | 5,112 | 5.60 | 3.52 | 324 |
| `--rate 100000` | 1 | 52.5 | Fail | 96,470 | 1,655 | 5,505 | 7.88 | 5.23 | 377 |
| | 2 | 17.3 | Fail | 96,782 | 1,245 | 5,767 | 7.46 | 4.78 | 378 |
| | 3 | 18.2 | Fail | 97,059 | 2,228 | 5,374 | 7.59 | 5.01 | 377 |
| `--rate 150000`, with `--auto-aof-rewrite-percentage 0` for the servers | 1 | 52.5 | Pass | 147,949 | 260 | 467 | 11.0 | 7.00 | 432 |
| | 2 | 17.3 | Pass | 145,099 | 258 | 446 | 10.3 | 6.37 | 435 |
| | 3 | 18.2 | Pass | 146,461 | 260 | 422 | 10.2 | 6.35 | 426 |

## What the runs show

- **200,000/s is at the edge of the capacity.** It passed 2 of 3 sustained runs on one machine, and 1 of 9 runs of 30 s on another, also failing in the round with the least wait.
  The expectation was that shorter runs are easier. The machines and the retention differ, and the slowest class of consumers was not recorded, so the cause is unknown.
- **The fixes up to `a036dc3` cost no measurable speed in `peak`.** The medians of write p99, doorbell p99.9, slowest doorbell and apply p99 lie within the ranges of `8e7ec58`, and the nodes took 18.1 cores against 18.3.
  The machine was saturated, so a small cost could be hidden. No other workload was compared.
- **Spread displays are the largest gap.** A quarter of the rate takes more CPU than `peak`, and consumers fall almost a minute behind.
- **TLS took 0.5 more cores** in the median, which is about the spread of its own runs.
- **Real root counts did not slow the catch-up** beyond the noise, at a quarter of the size. Fewer bytes were retained, perhaps because the slower ageing leaves more time for merges.
- **AOF rewrites limited Valkey.** With them it failed 60,000/s, and without them it passed 150,000/s, at 70–74 µs per write against rootdiff's 89–92 in this series. Publishing only the first series would have flattered rootdiff.
  Its 48 servers shared one disk, which probably makes rewrites worse than on separate machines. It also had a quarter of the records and no doorbells, and its files grew without bound.

Not measured: Valkey's ceiling without rewrites, sustained runs of Valkey or of `a036dc3`, the rate that spread displays pass, and real root counts at full size.

## Dense roots and a long history

A real hour's density of roots changed little at a quarter of the size: 0.20–0.24 s, against 0.18–0.23 s with few roots
(`8e7ec58`, `real-size --shards 1 --scale 0.25 --duration 6s --settle-timeout 3s --steps one-shard`).

With `--hours 28` on one node of 8 cores (`46be621`), diffs took 1.7–2.3 µs of CPU per key, and history 119 bytes per write. RSS was **3.7 GiB**, against a target of 2.5.
