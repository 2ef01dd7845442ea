# The etcd comparison

## Problem

A claim of twice etcd's capacity is worth something only if etcd runs the same load, under the same checks, and is tuned as well
as rootdiff is. An earlier prototype reached 272,600 writes/s with 20 clusters, batches of 100 and 89 µs of CPU per write, from an
empty store and without checking the watchers' copies.

## Decisions

| Question | Rejected, not built | Chosen |
|---|---|---|
| Two puts of one key in a batch, which etcd refuses | A new transaction: with Zipf 0.99, half of the hottest cluster's writes go to one key, so its batches would hold a few writes | The later put replaces the earlier. This spares etcd and its watchers work that rootdiff does |
| Order of a key's writes | One transaction at a time per cluster | Lanes of disjoint keys, each with one transaction in flight |
| Doorbells | 3,000 watchers of every key: the prototype sustained 2,520 writes/s | None, in etcd's favour |
| Memory | A limit per member alone: 60 members of 8 GiB exceed the machine | Also a limit on the sum, load included, enforced by a separate process |
| Isolation | Dropping packets by port, which misses the connections that the member opened | An address per node in a network namespace, and etcd's `SetMemberLocalAddr` |

## Tuning

`peak --clusters 2 --scale 0.1 --records 200000 --rate 27000 --duration 5s`, one run each, on a machine with a load average of 40 to 75.
CPU times there are inflated and vary by about a third, so only the batch size shows a clear effect.

| Change | Transactions/s | Server µs per write | Generator µs per write | Apply p99, ms | Largest RSS, MiB |
|---|--:|--:|--:|--:|--:|
| Defaults (128 keys, 4 lanes) | 159 | 146 | 60 | 68 | 362 |
| 2 writers, 2 lanes | 154 | 151 | 57 | 48 | 342 |
| 2 writers, 1 lane, 1,024 keys | 39 | 95 | 37 | 79 | 354 |
| 2 writers, 1 lane, 4,096 keys, linger 150 ms | 14 | 62 | 23 | 459 | 345 |
| `GOGC=400` | 157 | 107 | 35 | 238 | 504 |
| `GOMAXPROCS=4` instead of 16 | 158 | 133 | 55 | 128 | 341 |
| `GOMAXPROCS=2` | 152 | 95 | 37 | 1,688 | 361 |

The default stays at etcd's own limit of 128 operations. **etcd's best capacity needs `--batch-size 4096 --linger 150ms` to be tried
too.** Part of that gain is that more puts of hot keys are merged on the client. `GOGC` stays at 200, since 60 members share the memory.

## What went wrong

- A handler call per watch response left `hot-shard`'s write-back consumers ever further behind, since each call waits for a write.
  A call now takes all queued responses.
- `failover` reported a gap of 58 ms for the kill and 1,488 ms for the steady phase before it: the first delayed write belonged to that
  phase. The same could happen with rootdiff. A fault now starts 500 ms into its phase.
- The first full-size `catch-up` exhausted a machine of 128 GiB for almost two minutes, despite a limit of 64 GiB. The limit was polled by a goroutine of
  the load, whose progress lines also stopped once 6,000 watches were receiving. A separate process now polls. It ended the next run
  at 48.4 GiB, with a limit of 48, and the result kept the single consumer's 2.55 s.
- That limit of 48 GiB ended `storm` before its restart: the members had 30 GiB, and the load 18. The default is now 96 GiB,
  and the load's garbage collector aims at a quarter of it.
- A writer waited up to 7 s for a paused leader, so a write gap would have been the fault's length and not etcd's election time. Retrying on the
  new leader gave gaps of 1,045, 910 and 989 ms for the kill, the pause and the isolation (100,000 writes/s, election timeout 500 ms, one run),
  but also 17 wrong copies. That was the driver's fault: an abandoned attempt can still be applied, after later writes of its keys.
  Each transaction now compares a fence key, which a retry modifies.
- With `--catch-up-by-range`, one consumer took 0.18 s, but 6,000 concurrent range reads exceeded 48 GiB after 50 s. The consumers now
  share a limit of 6 reads per cluster, which kept members under 250 MiB at a tenth of the size. It was not run at full size.

## First full-scale run

`peak --rate 250000 --batch-size 4096 --lanes 2 --linger 150ms --duration 12s` got 18 of 32 cores on a busy machine. It kept up with 243,000 writes/s at 60 µs in the members
and 14 µs in the generator per write, with exact copies, but failed with an apply p99 of 1.8 s. That cost suggests up to 430,000 writes/s on 32 free cores; this was not measured.

## Resulting settings and differences

| Setting | Default | Why |
|---|---|---|
| `--clusters` | 20 independent clusters of 3 processes; keys are hashed over them | One cluster applies writes on one goroutine |
| `--batch-size`, `--linger` | Transactions of up to 128 keys, which wait up to 50 ms to fill | Capacity needs full batches. Use `--linger 0` to compare write latency |
| `--lanes` | 1 transaction at a time per cluster and writer, sent to the leader | It keeps each key's order. More lanes divide the keys, which atomic batches forbid |
| Writers | A transaction that has waited 500 ms is sent again as soon as another member leads. A comparison on a key of the lane voids the earlier attempt | A paused or isolated leader returns no error, and forwards the request when it is back |
| Consumers | One streamed range read, then one prefix watch, per consumer and cluster, spread over the members; previous values for billing only. At most 6 range reads per cluster run at once | etcd has no admission control for them |
| `--member-flag` | Backend commits every 500 ms or 50,000 operations, a 32 GiB quota, 2,000 entries kept for followers, periodic compaction at `--retention` | Every transaction is still synced to the log |
| `--node-env` | `GOGC=200`, `GOMAXPROCS` of 4 or the cores per cluster, `GOMEMLIMIT` at 3/4 of `--max-node-memory` | |
| `--max-node-memory`, `--max-total-memory` | 8 GiB of anonymous memory per member, 96 GiB in all with the load's, which suits a machine of 128 GiB. Beyond them a watchdog process kills the members, and the run fails with its figures so far. Linux only | etcd's memory for lagging watchers is unbounded |

The comparison differs from rootdiff's runs in these ways:

| Difference | Favours |
|---|---|
| No doorbells. `peak`'s consumers watch only their own keys, and `hot-shard`'s plain subscribers do nothing | etcd |
| A put replaces an earlier put of its key in the same transaction, since etcd refuses both. Both count as writes, and the conditions of both are dropped. Any other condition is a nested transaction | etcd |
| A fleet has at most one active member per cluster, and there are at most as many stalled consumers as clusters | etcd |
| Watchers receive every event, not net changes. That is how etcd works. `--catch-up-by-range` reads all keys instead, which misses deletes | rootdiff |
| With 20 shards, the most popular key's cluster takes about 8% of the writes. `--keys uniform` removes that | rootdiff |
| A "node" in a fault is the members that one of 5 machines would hold. Memory figures are those of the largest member | Neither |

`large-cluster`, `real-size` and `offline-hour` are refused. `failover` leaves out `slow-disk` and `packet-loss`, isolates a node as `--isolation packets` does, and needs `ip` too. Some measures have no meaning for etcd, or another:

| Measure | For etcd |
|---|---|
| Doorbell latency, `first_doorbells_seconds`, `*_latest_root_seconds` | None. The report leaves out the first; ignore the other two. Apply latency is the nearest figure |
| `hot-shard`'s write p99 with subscribers | Only the 10 that write back have a watch |
| Retained bytes | The growth of the database's pages in use, without the log and the puts that were replaced in their transaction |
| RSS | Includes the mapped pages of the database |
| `long_history_time_ratio` | Reached only if the 300 consumers finish. Measure it with `--consumers 1` |

`scripts/compare.sh` gives etcd transactions of up to 4,096 keys, and a linger of 150 ms in `peak`, 25 ms in `storm` and `failover`, and 0 otherwise.
Its `failover` runs at 100,000 writes/s, since 300,000 exceed its capacity, with an election timeout of 500 ms, near rootdiff's 650 ms.
Its `catch-up` is limited to 48 GiB in all.
