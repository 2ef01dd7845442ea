# Runs from 46be621 to 8e7ec58

These were the manual's figures when `8e7ec58` was released. "Latest" is the code at about `7903093`. The runs of `peak` lasted 20 s and had no sinks,
and real-size shards had few roots. [Honest benchmarks](honest-benchmarks.md) measures what that method hid.

## Performance

This page has the figures from one machine, and [Scaling](#scaling) those from many. [benchmarks.md](../docs/benchmarks.md) defines the workloads and the method.

Unless stated, the machines were virtual, with 32 AMD EPYC vCPUs and 128 GiB, and ran the load as well as the nodes on the same cores, on default settings. Their hosts had other tenants, which changes
latencies severalfold: a run is **contended** if its vCPUs waited over 100 s for the host's. "0.1.0" is that release's nodes and client under the current workloads, and the baseline is commit `a7d7017` under
[its own](../benchmarks/README.md#comparing-systems). Latencies are in milliseconds, and a list is in the order of the runs. No run found a wrong answer. `scripts/plot_figures.py` draws the plots from the data beside them.

### The latest commit

The tables in the other sections were measured on commit `46be621` or shortly before it, which they call "current". These runs alternated that commit with the latest code, three times each on one machine.
The third run of the latest code was contended, as were the first and third of `46be621`. [The bulk commands](import.md#times-of-8e7ec58) with an undo file take about 3 to 4 times as long as on `46be621`.

| Workload | Measure | Latest | `46be621` |
|---|---|--:|--:|
| `peak --duration 20s --rate 200000` | Passed | 3 of 3 | 2 of 3 |
| | Write p99 | 336, 252, 365 | 877, 270, 283 |
| | Worst apply p99 | 975, 696, 852 | 2,359, 705, 770 |
| | Cores of the nodes | 17.2, 17.9, 16.5 | 16.2, 15.7, 15.1 |
| `real-size --seed 90417 --shards 1 --duration 8s --settle-timeout 6s --steps one-shard,snapshot,restart` | An hour offline | 0.58, 0.89, 0.66 s | 0.59, 0.58, 0.54 s |
| | A snapshot | 0.92, 1.42, 0.89 s | 0.97, 0.81, 0.89 s |
| | Nodes' CPU per write and replica | 10.4, 10.4, 9.6 µs | 8.5, 9.9, 8.9 µs |
| | Latest roots after all nodes are killed | 0.18, 0.37, 0.18 s | 2.30, 1.98, 1.70 s |

### Sync capacity

**The default `peak` passed 250,000 writes/s in 4 runs of 8, and 300,000 in 2 of 7. The target of 750,000 is missed.** 0.1.0 passed 200,000 in 2 of 3, and none of 6 runs at higher rates.
Every run of either version whose vCPUs waited over 40 s failed. Of the current version's other runs, 4 of 5 and 2 of 3 passed.
At these rates the nodes and the load keep 24–29 of the 32 vCPUs busy, so the latencies are those of a saturated machine.

![Write and apply latency against the offered rate, without the contended runs](../docs/figures/latency-by-rate.svg)

`rootdiff bench peak --duration 20s --rate N`, with 20 million records. The runs were on five machines, and on four of them the versions alternated.

| Writes/s | Version | Passed | Write p50 | Write p99 | Get p50; p99 | Doorbell p99.9 | Worst apply p99 | Cores of the nodes; the load |
|--:|---|--:|--:|--:|--:|--:|--:|--:|
| 90,000 | Current | 1 of 1 | 26 | 98 | 9; 83 | 332 | 414 | 13.8; 7.3 |
| 200,000 | 0.1.0 | 2 of 3 | 59–65 | 352, 319, 287 | 29–34; 266–332 | 471–598 | 1,008, 803, 770 | 17.7–18.0; 10.2–10.6 |
| 250,000 | Current | 4 of 5 | 54–131 | 252, 307, 389, 240, 236 | 42–128; 229–369 | 352–573 | 688, 852, 1,212, 705, 688 | 15.8–19.3; 7.8–9.2 |
| | 0.1.0 | 0 of 1 | 65 | 283 | 35; 279 | 664 | 1,130 | 18.1; 10.3 |
| 250,000, on a host with waits of 41–587 s | Current | 0 of 3 | 83–303 | 1,868, 4,915, 557 | 76–199; 479–1,130 | 631–1,163 | 3,899, 7,668, 1,245 | 16.1–17.3; 7.7–8.4 |
| | 0.1.0 | 0 of 2 | 118–262 | 1,442, 541 | 89–256; 557–1,704 | 672–1,098 | 2,818, 1,540 | 17.9–18.0; 8.8–9.9 |
| 300,000 | Current | 2 of 4 | 67–133 | 598, 260, 393, 307 | 58–135; 254–565 | 422–729 | 1,524, 803, 1,130, 877 | 18.8–19.4; 8.6–9.1 |
| | 0.1.0 | 0 of 1 | 83 | 397 | 51; 389 | 647 | 1,294 | 18.0; 9.5 |
| 300,000, contended | Current | 0 of 3 | 229–2,327 | 2,884, 1,343, 14,680 | 213–291; 934–2,195 | 942–2,032 | 9,437, 2,490, 21,747 | 12.5–17.6; 7.5–8.1 |
| | 0.1.0 | 0 of 2; one timed out | 492 | 13,500 | 590; 10,355 | 1,753 | 15,204 | 12.1; 6.6 |
| 80,000 | etcd | 1 of 1 | 125 | 360 | 28; 256 | None | 446 | 21.1; 5.5 |
| 110,000 | etcd | 0 of 1 | 186 | 975 | 93; 860 | None | 1,212 | 22.1; 6.0 |

etcd 3.7 ran with `--clusters 10 --batch-size 4096 --linger 150ms`, and with only 5 million records, which favours it. The largest node's RSS was 3.7–4.5 GiB, against 5.4–6.1 in 0.1.0.
The current version's fleets are consumer groups. With `--partitioned-fleets`, in alternation with the last three of the five runs at 250,000/s, it passed 2 of 3 as they did, with apply p99 of 1,278, 901 and 623.

| Target | Result |
|---|---|
| 4 times etcd's capacity | **Missed**: 2.3 to 3.1 times at 250,000/s |
| At 300,000/s: write p99 40, doorbell p99.9 200, apply p99 250, 9 cores | **All missed** |
| 5 cores at 90,000/s | **Missed**: 13.8 |
| Node RSS of the cache, 1 GiB, plus 3 GiB | **Met in 13 of 16 runs.** Three overloaded runs exceeded it, by 8, 15 and 465 MiB |

#### The bottleneck

CPU is the limit, and no function has 5% of it. At 375,000 writes/s a write took 77 µs in all: 17 to apply it on three replicas, 8 in diffs, 5.5 in flushes and merges, 7 in collections and page faults, and 26 in the load generator
with its clients. Most of the rest is Raft, gRPC and the scheduler. 750,000/s on 32 cores would need 43 µs. With a quarter of the keys per node and no merges, a write took 51 µs, which would allow about 620,000/s.
[The journal](write-rounds.md#at-saturation) has the profiles.

### Catch-up on one real-size shard

![Catch-up time against the length of the outage](../docs/figures/catch-up-by-outage.svg)

One run of `rootdiff bench real-size --shards 1 --duration 8s --settle-timeout 6s --steps one-shard,old-values,snapshot,display,cold,restart`. The figures of 0.1.0 are from one run on another such machine.

| Measure | Target | Current | | 0.1.0 |
|---|--:|--:|---|--:|
| An hour offline: 1.6 million changed keys | 1.5 s | 0.56 s | Met | 2.7 s |
| With old values | 1.5 s | 0.78 s | Met | 5.2 s |
| With a cold page cache | 1.5 s | 1.15 s | Met | 2.9 s |
| A snapshot of 3.9 million records | 2 s | 0.95 s | Met | 5.2 s |
| Nodes' CPU per key: an hour; the snapshot | 2.5 µs | 2.2; 1.5 µs | Met | 6.1; 5.2 µs |
| A prefix of 300 keys after an hour, cold | 20 ms | 0.01 s | Met | 12 ms |
| Write p99 during these | 30 ms | 10–19 ms | Met | 5–7 ms |
| Bytes retained per write and replica | 150 | 211 | **Missed** | 399 |
| Bytes per record and replica after a load in random order | | 288 | | 345 |
| All nodes killed, at 586 writes/s: latest roots; writes | 2 s; 3 s | 0.73 s; 0.73 s | Met | 1.5 s; 1.7 s |
| Files on a node | | 44 | | 98 |

After a single hour the retained bytes depend on when tree nodes were last compacted, and were 82–278 in five other runs. [An aged shard](#an-aged-shard) has the lasting figure.

**History in key order makes writes and point reads cost more than in 0.1.0.** Three alternating runs of `real-size --shards 1 --duration 12s --settle-timeout 4s`, and of the benchmarks in `internal/storage/history`:

| | Current | 0.1.0 |
|---|--:|--:|
| Load of 3.9 million records | 25–27 s | 31–37 s |
| Nodes' CPU per write and replica in the first hour, merges included | 8.6–10.4 µs; 11.3 in the run above | 7.3–8.3 µs |
| At 586 writes/s: write p99; get p50 | 4.4–4.6; 1.3–1.6 | 4.4–4.7; 1.2–1.7 |
| In the store: a write to one of 300 small shards | 2.6–2.9 µs | 3.0–4.0 µs |
| In the store: `Get` of a merged value | 8.2–10.7 µs | 5.7–6.3 µs |
| In the store: a live diff of 88 changes | 21–26 µs | 20–23 µs |

#### An aged shard

`real-size --shards 1 --hours 28` with one node, on a machine of 8 cores, in one run:

| Measure | Target | Result | |
|---|--:|--:|---|
| Node's CPU per key: diffs of 1, 6 and 23 hours; a snapshot | 2.5 µs | 1.7, 1.7, 2.3; 1.4 µs | Met |
| Files | 400 | 61 | Met |
| Bytes retained per write | 150 | 119 | Met |
| Storage CPU per write with expiry, from an earlier run of the store alone | 11 µs | 13 µs | **Missed** |
| Node RSS | 2.5 GiB | 3.7 GiB | **Missed**; not measured again with today's smaller heap limit |

#### Log replay

[Log replay](../benchmarks/README.md#log-replay) of the same writes took:

| Log | 1 hour | 6 hours | 23 hours | 1 hour; 6 hours with Zipf keys |
|---|--:|--:|--:|--:|
| NATS JetStream, 3 replays or 1 | 3.8–3.9 s | 23 s | | 3.7 s; not measured |
| Plain compressed log, 3 replays | 0.13–0.16 s | 0.75–0.85 s | 3.7–4.2 s | 0.15–0.18 s; 1.1 s |

The target of twice NATS's speed is met, with 7 times. That of beating the plain log after six hours is **missed** on 32 cores, where one earlier run took 0.98 s. On 8 cores the diff took 1.38 s against the log's 1.38–1.57,
and with Zipf keys 1.04 s against 1.48–1.56.

### Faults and overload

One run of each version, on different machines, with `--records 5000000`. `storm` had `--duration 30s`. `failover` ran at 300,000 writes/s, with a steady write p99 of 178, and 172 in 0.1.0. All passed.

| Workload | Measure | Target | Current | | 0.1.0 |
|---|---|--:|--:|---|--:|
| `storm` | First doorbells after the leaders | 1 s | 0.19 s | Met | 0.16 s |
| | All caught up, from the start of the processes | 15 s | 5.8 s | Met | 5.1 s |
| | Write p99 meanwhile; before | 2 × before | 80; 55 | Met | 68; 46 |
| | Apply p99 of the consumers that stayed | 1,000 | 762 | Met | 638 |
| `failover` | Write gap after a kill | 300 | 455 | **Missed** | 310 |
| | After a pause; isolation | 900 | 721; 866 | Met | 734; 998 |
| | With stutter; a slow disk | 900 | 983; 1,005 | **Missed** | 2,145; 1,101 |
| | With packet loss | 900 | 369 | Met | Not measured |
| | Write p99 after 10 s of stutter; packet loss | 2 × steady | 240; 307 | Met | 201; not measured |
| | After 10 s of a slow disk | 2 × steady | 385 | **Missed** | 172 |
| | Latest roots after a kill, a pause or isolation has healed | 2 s | 0.24–0.26 s | Met | 0.32–0.34 s |

Under load, gets are slower than in 0.1.0. Their median was 7.6 against 3.9 in `storm`'s steady phase, and 39 against 23 in `failover`'s. In that phase of `storm`, nodes used 11.8 cores against 15.4.

`peak --records 5000000 --rate 200000 --overload-rate 500000 --duration 24s`, in one run. This store is smaller than the default one, and 500,000/s is barely above what it completes, so this is a mild overload.

| Measure | Target | Result | |
|---|--:|--:|---|
| Completed in the overload | 225,000/s | 476,000/s | Met |
| Refusal p99, of 121,980 | 1,000 | 1,008 | **Missed** |
| Writes neither acknowledged nor refused | 0 | 3,822 with an unknown outcome, and 7,690 unsent | **Missed** |
| Write p99 from 2 s afterwards; before | 2 × before | 111; 93 | Met |

### The other workloads

`quiet --duration 8s` and `hot-shard --duration 6s` ran three times on each version in alternation, except that `hot-shard` ran twice on 0.1.0 and the baseline. `catch-up` ran once on each of two versions, on one machine.

| Workload | Measure | Target | Current | | 0.1.0 | Baseline |
|---|---|--:|--:|---|--:|--:|
| `quiet` | Write p99 | 5 | 5.7, 4.5, 4.9 | **Met in 2 of 3** | 4.1–4.5 | 3.6–4.1 |
| | Doorbell p99 | 10 | 1.3–1.6 | Met | 0.8 | 17–21 |
| | Idle cores | 0.5 | 0.33–0.39 | Met | 0.29–0.33 | 0.51–0.63 |
| `hot-shard` | Write p99 with subscribers; without | 1.2 × without, or 2 more | 6.5–7.4; 6.3–6.9 | Met | 6.4–7.0; 5.6–6.0 | 9.2–9.9; 7.0–8.6 |
| | Doorbell p99.9 | 250 | 126 | Met | 126–127 | 127 |
| | Worst apply p99 | | 34–35 | | 133 | 135–137 |
| | Ceiling, in 1,000 writes/s | 200 | 308–338 | Met | 397–404 | 305–347 |
| `catch-up` | One consumer | 0.1 s | 0.10 s | **Missed**, by under 5 ms | 0.09 s | |
| | 300 consumers | 5 s | 12.1 s | **Missed** | 18.7 s | |
| | Write p99 meanwhile | 40 | 31 | Met | 18 | |
| | Time with ten times the history | 1.2 × | 2.2 × | **Missed** | | |

The 300 consumers receive 60 million keys, and keep 26 cores busy. Their roots differ, so they share no page.

`peak --records 5000000 --rate 200000 --duration 20s --http-displays 1`, with all 2,800 displays on HTTP, passed in one run: write p99 85, doorbell p99.9 266, worst apply p99 582, and 15.5 cores in the nodes.
The interfaces' latencies are in [the journal](interfaces.md#the-gaps-that-remain), and the times of imports in [import-export.md](../docs/import-export.md).

Not measured on the current version: `peak` for its full 60 s or with other data, and `offline-hour`.
[The journal](first-release-figures.md) has the figures of 0.1.0 and the baseline on the earlier, easier workloads, the baseline's `peak` among them.

## Scaling

This page has the figures from many machines, and [Performance](#performance) those from one. [benchmarks.md](../docs/benchmarks.md#an-existing-cluster) has the commands.

The machines were virtual, with AMD EPYC cores, 4 GiB of memory per core and 24 GB of free disk, on shared hosts. An fsync took under a millisecond, and a round trip 2–3 ms.

- **The network was a tunnel in user space**, which uses the machines' own cores and carries about 250 MB/s per machine.
- **Other tenants took CPU time**, and processor speeds can differ by a factor of 2.
- **Each column of figures is one run.** None found a wrong answer.

### Full size

2 billion records in 512 shards, aged by an hour, under 300,000 live writes/s, with TLS and tokens. There were 192 nodes of 4 cores in 3 zones, since 70 would have had too little disk,
and 32 load machines of 4 cores.

```sh
rootdiff bench real-size --steps all-shards,steady,node-loss,storm --duration 40s --settle-timeout 15s --writers 32 \
    --convergence-timeout 4m --run-timeout 1040s --endpoints ... --worker-count 32 --worker-index 0 --run-id 7 --operator
```

| Measure | Target | Result | |
|---|--:|--:|---|
| Loading the records; writing the hour | | 318 s; 246 s | |
| Write p99 without consumers | | 117 ms | |
| A fleet's offline hour: 836 million keys; write p99 meanwhile | 30 s | 31 s; 117 ms | **Missed** |
| 3,000 connected consumers: write p99 | | 122 ms | |
| Their doorbell p99.9; apply p99 of the worst shard | 1 s; 1 s | 1.08 s; 1.44 s | **Missed** |
| The same three with a node lost for 10 s | | 96 ms; 0.70 s; 0.73 s | |
| A node is killed, and 3,000 consumers return from roots up to an hour old | 120 s | Not done after 227 s | **Missed** |
| Write p99 meanwhile | 100 ms | 162 ms | **Missed** |
| The nodes' CPU with connected consumers | | 262 cores | |
| Disk per node; largest RSS | | 7–14 GB; 6.1 GiB | |
| On an earlier build, with 16 load machines of 8 cores: one shard's offline hour; a new fleet's snapshot | 120 s for the snapshot | 3.4 s; 80 s | Met |

No request failed, and no healthy consumer was disconnected. 13 million diffs were checked and were exact. **The storm's diffs were not checked**, because the run's timeout ended it first.

- **The load machines limited the storm.** Each had to receive about 16 GB, with runnable threads waiting 70% of the time. On 25 of them every consumer was current after 64–209 s. The nodes used 40% of their cores.
  Give returning consumers spare CPU and bandwidth: the [Go client](../docs/architecture.md#a-diff) slows down when its pages arrive late.
- **The cluster was rebalancing.** From the end of the load until the storm it began 157 moves of replicas, and 49 attempts at a copy failed for lack of disk. That may explain the missed bounds of the connected consumers. The planner no longer makes those moves in simulation; this run predates that.

A sixteenth of the cluster, 32 shards on 12 nodes and 2 load machines, completed the storm with every diff exact:

| Nodes' cores | Records per shard | Storm | Write p99: connected consumers; storm |
|--:|--:|--:|--:|
| 3 | 3.9 million | 152 s | 97; 164 ms |
| 4 | 1.95 million | 53 s | 45; 95 ms |

### 32 real-size shards

9 nodes and 4 load machines, each of 8 cores, with TLS and tokens; `--peak-rate 300000 --duration 15s --consumers 3000 --settle-timeout 20s`. The nodes were still merging during the first steps.
Release 0.1.0 needed 12 nodes for its disk space, ran on other machines, and filled its disks before its diffs were checked.

| Measure | Target | Current | | 0.1.0 |
|---|--:|--:|---|--:|
| One shard, offline an hour | 1.5 s | 1.1 s | Met | 10 s |
| With old values; with a cold page cache | 1.5 s | 1.9 s; 2.7 s | **Missed** | 26 s; 37 s |
| All 32 shards: 52 million keys | 8 s | 9.6 s | **Missed** | 49 s |
| 20 consumers at different roots | 10 s | 7.3 s | Met | 35 s |
| Snapshot of one shard | 2 s | 1.75 s | Met | 31 s |
| Write p99 during these | 30 ms | 28–184 ms | **Missed** | 25–360 ms |
| A prefix of 300 keys, cold | 20 ms | 124 ms | **Missed** | 497 ms |
| Bytes retained per write and replica | 150 | 143 | Met | |
| All nodes killed at 300,000/s: latest roots; writes | 2 s; 3 s | 5.4 s; 5.9 s | **Missed** | 9.0 s; at least 12 s |
| Sync capacity | 1,000,000/s | Failed 300,000/s | **Missed** | Failed 300,000/s |

At 300,000/s write p99 was 582 ms and the worst shard's apply p99 3.0 s, with 39 of the nodes' 72 cores in use. Each shard then takes 16 times its production rate. In the 90 s around the restart, that apply p99 was 40 s.
No request failed, and 1.75 million diffs were exact.

Half of this cluster, 16 shards on 6 nodes, gave:

| Measure | Target | Result | |
|---|--:|--:|---|
| All nodes killed at 150,000/s: latest roots; writes | 2 s; 3 s | 2.7 s; 2.9 s | **Missed**; met |
| A wiped node: three voters; all history | 20 s; 60 s | 25 s; 125 s | **Missed** |

The wiped node's links carried 50–55 MB/s each. [At 250 MB/s](state-transfer.md#reaching-the-networks-limit) the limits would be 12 s and 46 s.

### 1,000 nodes

`large-cluster` on 25 machines of 8 cores with 40 nodes each, at 300,000 writes/s and without TLS. Five machines were cut off for 10 s. [Each of the three runs](separate-machines.md#a-partition-of-1000-nodes) had other machines.

| Measure | Target | Run 1 | Run 2 | Run 3 |
|---|--:|--:|--:|--:|
| Load workers that finished, of 8 | | 4 | 6 | 8 |
| Latest root after healing | 2 s | 0.93 s | 1.07 s | 0.80 s |
| Worst apply p99 before the partition | 1 s | 369 ms | 819 ms | **1,982 ms** |
| Doorbell p99.9 before the partition | 1 s | 229 ms | 369 ms | 786 ms |
| Worst apply p99 in the 5 s after healing | 1 s | 811 ms | **1,114 ms** | **1,475 ms** |

The other workers aborted because the partition began while they read the nodes' metrics. In run 3 other tenants took 36% of one machine's CPU. The cluster was ready after 5–7 s.
A write cost 296 µs of the nodes' CPU, because shards on different nodes share no packet or fsync. **Run one node per machine.**

These were last measured [on release 0.1.0](first-release-figures.md#scaling):

| Measure | 25 machines | One idle machine of 32 cores, at 2,000 writes/s |
|---|--:|--:|
| Largest idle node | 44 MB | 41 MB |
| A lost zone's replicas are restored, after the repair grace | 8 s | 13 s |
| Latest root after a zone's restart | 0.5 s | 0.3 s |

#### A partition on one machine

```sh
go test -v -tags netns ./test/netns -run TestLargeCluster -large-nodes 1000 -large-shards 512 \
    -large-subscribers 1500 -large-outages 10s,1.6s,3.3s,5s,7s,20s
```

This needs root. It drops the packets between a random fifth of the nodes and subscribers and the rest, six times. With 32 cores, the slowest subscriber had every latest root
within 0.92 s of healing in one run of the latest code, and within 1.7 s in three of `46be621` or shortly before it. **The bound of 2 s needs spare CPU**: release 0.1.0 on 14 cores took up to 2.9 s, and on 12 up to 6 s.
