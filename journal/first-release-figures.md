# Runs up to release 0.1.0

These were the manual's figures, from the easier workloads that [benchmark-method.md](benchmark-method.md#ordinary-traffic-and-real-size-shards) describes.

## Performance

This page has the figures from one machine. [benchmarks.md](../docs/benchmarks.md) defines the workloads and the method, and
[Scaling](#scaling) has the details of large clusters.

The machines were virtual, with 32 AMD EPYC vCPUs and 128 GiB, and ran the load as well as the nodes, on default settings. Their hosts had other tenants,
and **a host's state changes the latencies severalfold**. A **contended** run is one in whose series the host withheld over 100 s of processor time.
Latencies are in milliseconds, and a range covers every run of its case on the commits below. No run of rootdiff returned a wrong answer.

| Mark | Source |
|---|---|
| None | Commit 29aa8c0, or ce2e55e, which differs only in its checks of segment footers and its estimate of the log at a start. The baseline is a7d7017 |
| ¶ | The current code: commit 08acd7c, or 1e297ff, which behaves the same |
| § | Commits 56804e2 to cb3eb0d, whose log was longer, mostly on hosts that were not contended |
| ‡ | Measured with commits 847bcf9 to 7be8820, or beside them, and not repeated since |
| † | A machine that also had a background load on four cores, or other tests |

### Sync capacity

The highest rate of `peak` (5 nodes, 512 shards, 5 million records, 3,000 consumers) at which apply p99 and doorbell p99.9 stay under
a second. Runs last 30 s. Each row is one series.

| Store | Writes/s | Runs passed | Write p99 | Doorbell p99.9 | Worst apply p99 |
|---|--:|--:|--:|--:|--:|
| **rootdiff**¶ | **600,000** | 3 of 3 | 127–244 | 430–532 | 479–762 |
| rootdiff | 600,000 | 3 of 3 | 93–97 | 283–303 | 328–365 |
| rootdiff, alternating with the second row | 800,000 | **2 of 3** | 184–414 | 418–606 | 504–**1,016** |
| rootdiff, 20 minutes later | 800,000 | 3 of 3 | 184–352 | 373–606 | 532–950 |
| rootdiff, an hour earlier | 800,000 | 3 of 3 | 92–94 | 287–319 | 336–410 |
| rootdiff, contended | 800,000 | **0 of 3** | 307–7,537 | 582–**2,130** | **1,180–10,355** |
| rootdiff, contended, on another host | 800,000 | **1 of 3** | 291–4,260 | 393–**1,196** | 672–**6,816** |
| rootdiff§ | 1,000,000 | **0 of 3** | 446–655; 1,622 contended | 532–754; **1,475** | **1,393–1,524; 3,015** |
| rootdiff‡ | 1,000,000 | 3 of 3 on one host | 160–244 | 397–500 | 512–737 |
| | | **0 of 3** on another | | | **1,130–10,355** |
| rootdiff‡ | 900,000 | 3 of 4 | 156–197; 2,884 contended | 422–434; 942 | 557–573; **4,391** |
| rootdiff‡, `--incompressible` | 500,000 | 1 of 1; no higher rate tried | 96 | 279 | 303 |
| The baseline, beside § | 300,000 | 2 of 3 | 365–430 | 299–389 | 827–**1,008** |
| **etcd 3.7, 20 clusters**, after the second row | **280,000** | 1 of 1 | 279 | none sent | 434 |
| etcd, between the runs of the first row | 280,000 | 0 of 1 | 795 | none sent | **4,719** |
| etcd, beside § | 280,000 | 3 of 3 | 201–287 | none sent | 242–713 |
| etcd‡ | 320,000 | 0 of 1 | 1,524 | none sent | **2,490** |

The target is 600,000 writes/s and twice etcd's rate. 600,000/s is **2.1 times** the highest rate that etcd passed, and rootdiff also sends every shard's
doorbells to every consumer. **Higher rates depend on the host**: 800,000/s passed 9 runs of 15. On a slow host the short log [raises the write p99 at that rate](restart-time.md#the-cause-on-8-machines).

```sh
scripts/compare.sh -c bin/current 'peak --rate 600000'
scripts/compare.sh -e bin/etcd-bench 'peak --rate 280000'
```

#### Distance to the roofline

| Resource | Use | Limit |
|---|---|---|
| CPU | 17 cores in the nodes and 9 in the load at 800,000/s, in the fastest series: 21 µs of server CPU per write | 32 cores: 82% used |
| Disk‡ | About 750 bytes per write over all replicas, measured at 850,000/s | 1.1–1.5 million writes/s at the disk's 0.8–1.1 GB/s |

CPU is the nearer limit. Each value is written to the log and to a segment, compressed both times.

### Targets

Each workload ran three times unless stated, with [`scripts/compare.sh`](../benchmarks/README.md#comparing-systems), whose section links to how the baseline's and etcd's
runs differ. The flags were `--duration 15s`
for `quiet` and `hot-shard`, `--history-multiple 0` for `catch-up` and `--duration 30s` for `storm`. The baseline's unmarked runs alternated with rootdiff's.
**All unmarked series were contended**, except four runs of `quiet`. So were those marked ¶, where only `peak` alternated with the baseline.

| Workload | Measure | Target | rootdiff | | Baseline | etcd |
|---|---|--:|--:|---|--:|--:|
| `peak`¶, 300,000/s | Write p99 | 50 | 64–105 | **Missed** | 479–4,915 | 201–287 at 280,000/s |
| | Doorbell p99.9 | 250 | 236–299 | **Met in 1 of 3** | 422–1,147 | |
| | Worst apply p99 | 400 | 279–385 | Met | 958–9,568 | 242–713 |
| | RSS beyond the 1 GiB cache | 3 GiB | 2.6 GiB | Met | 2.5 GiB | 1.0 GiB in each of 60 |
| `quiet` (7 runs) | Write p99 | 5 | 4.4–6.6 | **Met in 5 of 7** | 3.9–6.5 | 4.2–4.9‡ |
| | Doorbell p99 | 10 | 0.6–1.1 | Met | 21–22 | |
| | Idle cores | 0.5 | 0.46–0.56 | **Met in 1 of 7** | 0.98–1.09 | 0.8–0.9‡ |
| `hot-shard` | Write p99 with subscribers | 1.2 × without, or 2 more | 5.9–8.1 | Met | 35–49 | 67–89‡ |
| | Write p99 without | | 5.7–6.7 | | 9.5–24 | 31–38‡ |
| | Doorbell p99.9 | 250 | 126–127 | Met | 168–186 | |
| | One shard's ceiling, 1,000 writes/s | 200 | 336–373 | Met | 241–263 | 146–170‡ |
| `catch-up` | One consumer | 0.2 s | 0.08–0.21 s | **Met in 2 of 3** | 0.18–0.29 s, from memory | 0.75–1.5 s‡ |
| | 300 consumers | 9 s | 4.0–6.7 s | Met | 18–22 s | Exceeds 48 GiB‡ |
| | Write p99 meanwhile | 50 | 25–68 | **Met in 2 of 3** | 2,851–4,784 | 2,589–5,636‡ |
| | Time with ten times the writes (1 run) | 1.2 × | 0.53 ×‡ | Met | | |
| `offline-hour` | Zipf, warm page cache | 2 s | 1.10–1.12 s | Met | Load times out†‡ | 6.1–6.7 s†‡ |
| | Zipf, cold | | 1.35–1.58 s | | | 5.2–5.6 s†‡ |
| | Zipf, retained bytes per write and replica | 700 | 207–220 | Met | | 199–200†‡ |
| | Zipf, restart | 3 s | 1.4–1.8 s | Met | | 51–60 s†‡ |
| | Node RSS | 512 MiB | 438–440 MiB | Met | | 7.3–7.7 GiB†‡ |
| | Uniform: warm; cold; bytes | | 2.6–3.3 s; 3.0–3.9 s; 468–491†‡ | | | |
| | Uniform, restart | 3 s | 2.5–4.5 s†‡ | **Met in 2 of 3** | | |
| `storm`¶ | First doorbells | 2 s | 1.1–1.5 s | Met | 1.1–8.5 s | |
| | All caught up | 15 s | 1.9–2.2 s | Met | 1.2–9.6 s | 7.3–7.5 s‡ |
| | Write p99 meanwhile | 100 | 61–86 | Met | 713–7,537 | 1,262–2,359‡ |
| | RSS beyond the 1 GiB cache | 3 GiB | 2.6 GiB | Met | 2.5 GiB | |
| `failover`¶ | Write gap after a kill | 500 | 386–501 | **Met in 2 of 3** | 1,196–1,392‡ | 888–937 at 100,000/s‡ |
| | After a pause | 1,200 | 792–988 | Met | 1,675–6,190‡ | 688–845‡ |
| | After isolation | 1,200 | 755–835 | Met | | 775–925‡ |
| | Latest root after healing | 2 s | 0.15–0.33 s | Met | 0.6–4.5 s‡ | |

- **`peak`'s write p99** was 39–42 in three runs of 29aa8c0 that were not contended, and 62–217 in six that were. In those six the doorbell p99.9 reached 438, and the apply p99 582. See [the journal](garbage-collection.md) for the slowest writes.
- **The hot shard's subscribers** add 0.1–1.7 ms to its write p99, and 1.5–2.8 ms§ in another series. See [the journal](hot-shard-tail.md).
- **`catch-up`** missed its write target in its most contended run. So did `storm` (106, and first doorbells after 2.5 s) and `failover` (659) on 29aa8c0.
- **Idle cores** were 0.31–0.37§ on a host where the baseline had 0.59–0.78. Nearly the same code (027c648) had 0.47–0.53 on this host.
- **On a quiet cluster** consumers apply a write within 12–22 ms (p99). On a faster host they took 6–9§, and etcd's 6–7‡.
- One consumer that re-reads all of `catch-up`'s keys from etcd, which misses deletes, took 0.18 s†‡ in one run.

A long diff compares trees, and reads change sets only at its two edges:

| Diff | Writes between the roots | Tree nodes read | Change-set entries read |
|---|--:|--:|--:|
| `catch-up`, one consumer§ | 2,000,000 | 32,000 | 690,000–704,000 |
| `offline-hour`, Zipf§ | 2,100,000 | 484,000–487,000 | 1,040,000–1,110,000 |
| `offline-hour`, uniform†‡ | 2,100,000 | 670,000–672,000 | 2,600,000–4,300,000 |

### Large clusters

[Scaling](#scaling) gives each target and run. In short: 1,000 nodes pass on one idle machine and at 300,000 writes/s on 25, and 6, 12 and 24 machines
of 8 cores passed 850,000, 1,500,000 and 2,700,000 writes/s.

### Other data†‡

`rootdiff bench peak --duration 15s FLAGS` at 300,000 writes/s, one run each. All stayed within a second.

| Flags | Write p99 | Doorbell p99.9 | Worst apply p99 |
|---|--:|--:|--:|
| `--uniform-keys` | 91 | 258 | 328 |
| `--binary-keys` | 46 | 209 | 223 |
| `--value-size 16` | 46 | 156 | 180 |
| `--value-size 65536 --rate 3000 --records 50000` | 87 | 340 | 487 |
| `--delete-heavy` | 101 | 254 | 311 |
| `--incompressible` | 63 | 203 | 227 |
| `--spread-writers` | 59 | 227 | 248 |
| `--records 50000000 --max-node-memory 16GiB`, 30 s | 311 | 590 | 958 |

With 50 million records a node used 9.7 GiB. Limited to 3.5 GiB, a third of what its trees need, an earlier build kept the rate and exact copies, but its apply p99 was
1.8–2.0 s. [Size the memory](../docs/operations.md) for the trees.

### Interfaces

`rootdiff bench interfaces`, one run‡. Median milliseconds with one caller, and in parentheses calls per second with 64.

| Operation | Go client | gRPC | HTTP | CLI |
|---|--:|--:|--:|--:|
| Put 16 B | 1.3 (11,100) | 1.7 (11,100) | 1.7 (11,000) | 23 (1,030) |
| Put 1 MiB | 9.2 (105) | 9.2 (59) | 9.7 (155) | 34 (81) |
| Get 16 B | 0.49 (79,800) | 0.91 (42,300) | 0.95 (46,100) | 21 (1,100) |
| Get 1 MiB | 3.3 (3,600) | 7.4 (1,030) | 5.5 (2,100) | 28 (740) |
| Scan 10 records, over 512 shards | 5.9 (450) | 6.6 (460) | 6.3 (490) | 29 (180) |
| Diff of 10 records | 0.90 (41,000) | 1.4 (29,500) | 1.5 (25,100) | 22 (1,100) |
| Snapshot of 10 records | 0.93 (42,000) | 1.5 (30,300) | 1.4 (26,800) | 22 (1,090) |
| Scan 1,000,000 records | 301 | 523 | 356 | 538 |
| Snapshot of 1,000,000 records | 78 | 307; 97 with `use_columns` | 221 | 335 |

The large cases are one to four calls each, and vary up to fourfold between runs. In a run† beside other load, a put of 1 MiB took 26–53 ms.
The CLI's times are mostly process start-up. For write throughput use the Go client's asynchronous writes, or [`import`](../docs/import-export.md).

`rootdiff bench interfaces --operations diff --duration 1500ms`, three runs† recorded in b1f86d8. Median milliseconds; the machine was twice as fast during the first run.

| Operation | Go client | gRPC | gRPC with `use_columns` | HTTP | CLI |
|---|--:|--:|--:|--:|--:|
| Diff of 1,000,000 records | 44, 123, 96 | 141, 279, 332 | 67, 141, 135 | 73, 168, 170 | 137, 303, 266 |

## Scaling

This page gives the figures for large clusters. [benchmarks.md](../docs/benchmarks.md) defines the workloads, and [Performance](#performance) has the other figures from one machine.

| Target | Result | |
|---|---|---|
| 1,000 nodes on 25 machines carry 300,000 writes/s and 3,000 consumers within the 1 s bounds | Apply p99 471–729 ms, doorbell p99.9 348–418 ms | Met in 5 steady phases of 5. Apply p99 was 1,278 ms just after one partition |
| 1,000 nodes on one machine carry 2,000 writes/s within the same bounds | Apply p99 340 ms on an idle machine; 709, 1,065 and 5,374 ms beside other work | Met in the one idle run |
| Ready within 60 s | 6.5 s; 15 s on one machine | Met |
| Idle node at most 50 MB | Median 33 MB, largest 44 MB | Met |
| A lost zone's replicas are restored unaided | 8 s after the repair grace; 13 s on one machine | Met |
| Latest root within 2 s after healing, 1,000 nodes | On 25 machines, 0.5 s after a zone's restart and 0.8 s after a partition. On one machine, at most 1.5 s with 22 or 32 cores, and 2.9 s with 14 | Met in one run of each on 25 machines, and in 24 outages of 24 on one. Missed when short of CPU |
| Capacity per machine at 24 is 80% of that at 6 | 79%, from the highest rates tried; neither size reached its limit | Not settled |
| 1,000,000 writes/s | 1,500,000 on 12 machines and 2,700,000 on 24 | Met, unless a machine loses packets |
| 10,000 consumers | Apply p99 664 ms at 300,000 writes/s on 1,000 nodes; 565 ms at 1,000,000 on 24 | Met in the one run on 1,000 nodes, and in 1 of 3 on 24 |

No run that checked its copies found a wrong answer.

### Machines

Each machine was a virtual machine with 8 AMD EPYC cores and 32 GiB, on shared hosts. An fsync took under a millisecond, and a round trip 2–3 ms. TLS was off.

- **The network was a tunnel in user space**, which uses the machine's own cores. Overloaded, it drops packets.
- **Other tenants took CPU time**, up to 30% of a machine. Processor speeds can differ by a factor of 2.
- **Each row is one run of 30 s** unless stated. A run fails on its worst shard, so one bad machine among 40 fails it: the controller does not move work off a slow node.

### Commands

```sh
## On each server. The 1,000-node runs started 40 of these per machine, on their own ports, with GOMAXPROCS=1 and 2 ms of timer slack.
rootdiff serve --insecure --data-dir /var/tmp/rootdiff --listen 0.0.0.0:7400 --advertise HOST:7400 --zone ZONE --join a:7400,b:7400,c:7400

rootdiff cluster init --endpoints a:7400 --nodes 24 --repair-grace 15s

## On each load machine, with its own index.
## The 1,000-node runs used "large-cluster --records 5000000 --writers 2", and --heal-time for their fault.
## The partitions also had --duration 15s.
rootdiff bench peak --endpoints a:7400,b:7400,c:7400 --rate 2000000 --writers 4 \
    --worker-count 16 --worker-index 0 --start-time 2030-01-01T12:00:00Z -o json > worker0.json
rootdiff bench merge worker*.json
```

### 1,000 nodes on 25 machines

The nodes were in 10 zones, and 8 more machines ran the load: 300,000 writes/s, 512 shards, 3,000 consumers (71d3873).

| Phase | Write p50 / p99 | Doorbell p99.9 / max | Worst apply p99 | Longest write gap | Latest root after healing |
|---|--:|--:|--:|--:|--:|
| Steady | 40 / 154 ms | 393 / 784 ms | 721 ms | 486 ms | |
| A zone is killed, repaired, and restarted after 28 s | 40 / 188 ms | 496 / 960 ms | 811 ms | 678 ms | 0.51 s |
| The next 10 s | 44 / 174 ms | 438 / 646 ms | 762 ms | 363 ms | |

No write failed. All shards had 3 replicas again 23 s after the kill, with a grace of 15 s.

The idle cluster used 16 cores, tunnels included. Under load the nodes used 77, and the largest had 232 MB.
A write costs 257 µs of CPU here, against 26 µs on 6 nodes, because shards on different nodes share no packet or fsync. **Run one node per machine.**
From 100 nodes on, a leader whose commits take over 3 ms collects writes for up to 80 ms. Doorbells come up to 230 ms apart.

#### A partition of 25 machines

Under the same load, 5 machines with 200 nodes and 3 of the 8 relays were cut off for 10 s (ec9a5a2). The partition cut across zones, so about 50 shards had no quorum that clients could reach.

| Phase | Write p50 / p99 | Doorbell p99.9 / max | Worst apply p99 | Longest write gap | Latest root after healing |
|---|--:|--:|--:|--:|--:|
| Steady, 15 s | 44 / 124 ms | 348 / 453 ms | 471 ms | 161 ms | |
| The partition | 63 / 9,699 ms | 1,802 / 10,649 ms | 11,665 ms | 11,316 ms | 0.8 s |
| The next 5 s | 60 / 148 ms | 401 / 592 ms | **1,278 ms** | 257 ms | |

The 0.8 s are the benchmark's 0.55 s, and the 0.26 s by which packets passed before `--heal-time`. No write failed, but the last row failed the run.
The relays that were cut off listed stale shards for about 2.5 s after healing. The Go client stays on the others; a subscriber that can reach only such a relay waits that long.
The present [redialling](reconnection.md#a-relay-that-was-cut-off), [backup collectors and leader searches](partition-overload.md) have not run on 25 machines. A relay that gets only a tenth of a core still takes over 2 s.
This is one run. [The journal](partition-healing.md) has those of earlier builds, which took up to 4 s.

### 1,000 nodes on one machine

`rootdiff bench large-cluster` on 32 cores takes under 2.5 minutes. Its nodes use 7 cores when idle and 17 under load, and the load 4 more. They make about 6,000 fsyncs a second on one disk,
so the result depends on what else runs. The load process holds 16,000–18,000 file descriptors.

| Other work on the machine | Write p99 | Doorbell p99.9 | Worst apply p99 | Largest idle node | Latest root after healing | Passed |
|---|--:|--:|--:|--:|--:|---|
| None (08acd7c) | 34 ms | 324 ms | 340 ms | 41 MB | 0.30 s | Yes |
| Not recorded (be16155, with extra counters) | 124 ms | 389 ms | 709 ms | 39 MB | 0.29 s | Yes |
| Tests, up to 4 cores (71d3873) | 430 ms | 795 ms | 1,065 ms | 44 MB | 0.68 s | No |
| Other clusters, 5–12 cores (df572bd) | | 3,146 ms | 5,374 ms | 43 MB | 0.80 s | No |

All four repaired the zone and ended with exact copies.

#### A partition on one machine

```sh
go test -v -tags netns ./test/netns -run TestLargeCluster -large-nodes 1000 -large-shards 512 \
    -large-subscribers 1500 -large-outages 10s,1.6s,3.3s,5s,7s,20s
```

This needs root. It drops the packets between a random fifth of the nodes and subscribers and the rest, six times. The table gives the time from healing until the slowest subscriber or diff reader had every latest root (08acd7c).

| Cores | 1.6 s | 3.3 s | 5 s | 7 s | 10 s | 20 s |
|---|--:|--:|--:|--:|--:|--:|
| 32, the worst of three runs | 0.71 s | 1.10 s | 1.17 s | 1.48 s | 1.16 s | 1.21 s |
| 22, one run | 0.63 s | 0.88 s | 1.32 s | 1.22 s | 0.97 s | 1.26 s |

**The bound needs spare CPU and a working disk.** The idle cluster and its subscribers use 7–8 cores. On 14, beside a second cluster on the same disk, 2 outages of 24 missed it, with up to 2.9 s.
On 12 all did, with up to 6 s (ccabed6). See [the journal](partition-overload.md). These runs had neither TLS nor tokens.
Timeouts and retry intervals add up to about 1.1 s for any length of outage; CPU time comes on top.

### `peak` on 6 to 24 machines

One node ran on each server, and the load on 16 other machines (5460fde). Sets A and B are different machines; A′ is A with its two worst replaced.

| Servers | Set | Writes/s | Write p50 / p99 | Doorbell p99.9 | Worst apply p99 | CPU per write | Passed |
|--:|---|--:|--:|--:|--:|--:|---|
| 6 | A′ | 700,000 | 64 / 244 ms | 324 ms | 705 ms | 30 µs | Yes |
| 6 | A′ | **850,000** | 80 / 360 ms | 401 ms | 918 ms | 26 µs | Yes |
| 12 | A′ | 1,200,000 | 45 / 178 ms | 246 ms | 664 ms | 32 µs | Yes |
| 12 | A′ | **1,500,000** | 56 / 303 ms | 291 ms | 860 ms | 27 µs | Yes |
| 24 | B | 2,000,000 | 34 / 152 ms | 252 ms | 512 ms | 40 µs | Yes |
| 24 | B | **2,700,000** | 42 / 197 ms | 270 ms | 647 ms | 32 µs | Yes |
| 24 | A′ | 1,600,000 | 30 / 315 ms | 991 ms | 1,933 ms | 46 µs | No |
| 24 | A′ | 2,000,000 | 35 / 256 ms | 1,786 ms | 6,291 ms | 39 µs | No |
| 24 | A | 2,000,000 | 35 / 4,096 ms | 1,819 ms | 20,972 ms | 38 µs | No |
| 24 | A | 2,400,000 | | | Over 5,000 ms | | No; one load process did not finish |

The highest passing rates are 142,000, 125,000 and 113,000 writes/s per server. No higher rate was tried on those machines; 6 servers were nearer to the bound than 24.
In each failed run one server had 38–153 TCP retransmission timeouts. Zipf 0.99 puts about 8% of the writes on one shard, 215,000 a second at the highest rate, and more machines do not speed that shard up.

### 10,000 consumers

| Cluster | Writes/s | Doorbell p99.9 | Worst apply p99 | Passed |
|---|--:|--:|--:|---|
| 24 nodes, set B | 1,000,000 | 352 ms | 565 ms | Yes |
| 24 nodes, set A′ | 1,000,000 | 381 ms | 1,130 ms | No |
| 24 nodes, set A | 1,000,000 | 446 ms | 2,097 ms | No |
| 1,000 nodes on 25 machines (0a5598a) | 300,000 | 426 ms | 664 ms | Yes |

All 29,272 copies were exact in each run. The cluster adds a relay per 400 subscribers, and connected consumers move to the new ones within about 7 s.
A relay with 400 subscribers of all shards sends about 47 MB/s, so relays are spread over hosts.

### Long runs

Three nodes and the load shared four cores of a machine that ran other benchmarks, at 15,000 writes/s with 150 consumers. Expiry and compaction were active throughout (e9d0714):

```sh
rootdiff bench peak --scale 0.05 --nodes 3 --retention 60s --duration 30m --delete-heavy
```

| Measure | 5 min | 10 min | 20 min | 30 min |
|---|--:|--:|--:|--:|
| Disk, all nodes | 1,731 MiB | 1,745 MiB | 1,743 MiB | 1,752 MiB |
| Largest RSS | 1,924 MiB | 1,925 MiB | 1,921 MiB | 1,934 MiB |

This mix has as many deletes as inserts, so disk and memory level off. All 3,721 copies were exact after 41,000 compactions. The run failed the latency bound, with a worst
apply p99 of 1,065 ms and its cores 93% busy. With the default mix the records grow, and the disk with them, by about 450 bytes per added record and replica (c059ee6).
