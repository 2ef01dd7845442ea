# The latest root after a partition of a large cluster

## Problem

On 25 machines, 200 of 1,000 nodes were cut off for 10 s, and the last subscriber had its latest roots 2.33 s after healing. The promise is 2 s.
Three nodes kept it after five minutes of dropped packets, so the fault had to be in the rules that start at 100 nodes.

## The delays, from the code

TCP retransmits 0.2, 0.6, 1.4, 3.0, 6.2 and 12.6 s after the first lost packet. A connection that is kept for T seconds of silence can therefore stay silent for about T/2 after healing.
The table has timers only, without CPU time or round trips.

| Step | Before | Now |
|---|--:|--:|
| Raft: next dial (0.2 s), next pre-vote (0.35 s) | 0.55 s | 0.55 s |
| Raft: then the first append, on a bulk connection that had no probe outstanding | 0.5 s; up to 38 s with a raised timeout | 0 |
| Feed: connect timeout and retry delay | 0.7 s | 0.4 s |
| Feed or watch stream that TCP resumes after an outage of 0.65 s | 0.8 s | 0.8 s |
| Client without a relay: connect timeout and backoff | 0.8 s | 0.4 s |
| Client that left a stale relay for a silent one, after earlier changes had raised its limit | **up to 9.4 s** | 0 |
| Client whose relay falls silent, with a raised limit | 1.7 s | 0.8 s |
| Collector's frame (0.1 s) and subscriber's tick (0.23 s) | 0.33 s | 0.33 s |

Raft, feeds and clients recover concurrently, and the last row follows the slowest: 1.13 s in all. Three cases with a second fault take about 1.5 s: a relay that lags and has raised its feed
timeout, a collector that stays dead when a large partition heals, and a client whose relay was silent but reachable in the 15 s before.

## Reproduction

`TestLargeClusterConvergesAfterPartition` cuts a random fifth of the nodes and subscribers off with `nft`. Both sides take writes, and every subscriber watches all shards.

A trace of relay changes showed the cause. All four late clients that I examined had the same history:

1. Some shards were out of reach, so every relay reported stale shards, and each client kept changing its relay.
2. Each change raised its silence limit by 0.9 s. That rule ended [the collapse under overload](scale.md).
3. The client closed a working stream, and opened the next on a connection that it still had to a node on the other side.
4. The other subscribers had the roots after 0.33 s, while this one waited out its limit.

The run on 25 machines was not traced, so this is its likely cause. Its relays probably also shared one machine; see "10,000 consumers".

## Changes

| Change | Gain by itself |
|---|---|
| A client reads a stale relay until the replacement has sent a frame | Removes the 9.4 s row |
| A raised silence limit needs a host that accepts a TCP connection, and does not apply to the first frame on a reused connection | 1.7 to 0.8 s |
| Retry intervals of feeds and clients count from the start of an attempt | 0.3 and 0.4 s |
| Feeds that only substitute for a late collector retry up to 1.2 s apart, open last, and end at once if they fail and are not needed | A relay that was cut off had 977 feeds, and used 55–75% of its thread for a second on their handshakes |
| The bulk link redials when the control link loses the peer | Removes the second row |
| A client's probe of a node waits for gRPC's redialling | Up to 0.4 s for writes and diffs |
| `--dial-from` leaves the port to `connect` | System time at its peak fell from 24 to 7–9 cores |

The gains in seconds come from the timers. The changes were measured together, except the last.

## Results

Seconds until the last of 1,500 subscribers had all roots, with 1,000 nodes on one machine of 32 cores that also ran other work. The runs are in order, and both builds have the `--dial-from` change.
[A later run](second-release-figures.md#a-partition-on-one-machine) has the command. The last column is the slowest of four consumers that also read the diffs, over all outages.

| Build | Outage of 10 s | 1.6 s | 3.3 s | 5 s | 7 s | 20 s | Diffs |
|---|--:|--:|--:|--:|--:|--:|--:|
| New | 0.74 | 0.82 | 1.05 | 1.32 | 1.24 | 0.88 | 1.57 |
| Old | **5.06** | 1.71 | 1.49 | **2.26** | **3.23** | **4.22** | **3.18** |
| New | 1.24 | **2.30** | 1.24 | **2.38** | 1.31 | 1.40 | **2.31** |
| Old | 0.96 | 1.24 | 1.40 | 1.80 | **3.30** | **6.67** | 1.69 |
| New | 1.50 | 1.06 | 1.38 | 1.34 | 1.58 | 1.41 | 1.82 |
| New, with tracing | 1.04 | 0.78 | 0.85 | 0.92 | 0.93 | 0.49 | 1.30 |

Three earlier runs of the old build had maxima of 3.47, 4.91 and 9.35 s. A whole run made 601,000–614,000 connection attempts before and 652,000–716,000 now. An idle cluster has no new timer.

**The new build's two misses are not explained.** Other processes took 9 cores during the first. In the second the median subscriber was late too, at 2.2 s, which fits a stall of the one process that
holds all subscribers, or one late shard. The traced run did not repeat either.

With 100 nodes, 14 outages of 0.7–20 s gave at most 1.19 s, and 12 of them 0.7 s or less. The same cluster took 5.4 s at the lowest priority on 6 busy cores.

## Back on 25 machines

Those changes were not enough. Each run cut 5 of 25 machines off for 10 s, at 300,000 writes/s with 3,000 consumers. UDP echoes between the machines showed that packets passed 0.2–0.4 s before `--heal-time`; the second figure adds that.

| Commit | Relays cut off | Latest root after `--heal-time` | After healing | Worst apply p99 in the next 5 s |
|---|---|--:|--:|--:|
| 0a5598a | Not recorded | **3.04 s** | **3.4 s** | 795 ms |
| 0a5598a | Not recorded | **3.67 s** | **4.0 s** | 786 ms |
| 0a5598a, with the relays' metrics sampled | None, by chance | 0.52 s | 0.9 s | 836 ms |
| ec9a5a2, the same | 3 of 8 | 0.55 s | 0.8 s | **1,278 ms** |

All 10,960 copies were exact in each run, and no write failed. The analysis is model-labelled.

In each of the two misses, one node from the cut side stopped answering its Raft peers until 2.1 and 2.9 s after healing. The first was a relay, and the second probably was.
A replacement relay only had to send one frame, so a client could leave a relay that lacked a tenth of the shards for one that lacked nearly all. Its raised stale timeout then kept it there. The clients were not traced, so this is inferred.

ec9a5a2 made two changes, which were measured together:

- A replacement is read beside the current relay for 1 s, and passes only if it has no more stale shards.
- A relay that cannot reach half of its collectors makes one in 8 of its substitute redials: under 900 dials in 4 s instead of 2,067, in the package test.

**A relay that was cut off still recovers slowly.** In the last run the three did not answer `/metrics` for 0.9–1.6 s after healing, and listed stale shards until 2.4–2.7 s. The other five had none after 0.7–1.4 s.
My guess was a saturated thread, but they averaged under half a core in that time. The cause is not known, nor is that of the 1,278 ms, which one load process of 8 saw.
Dial budgets have since replaced both retry throttles; see [reconnection.md](reconnection.md).

| ec9a5a2 on one machine | Outage of 10 s | 1.6 s | 3.3 s | 5 s | 7 s | 20 s | Diffs |
|---|--:|--:|--:|--:|--:|--:|--:|
| Beside a linter, builds and tests | 1.16 | **2.00** | **3.10** | **2.70** | 1.41 | 0.73 | **2.62** |
| No other work | 0.88 | 1.01 | 1.13 | 0.89 | 0.73 | 0.61 | 1.35 |

Metadata voters were spread over zones but not yet [over hosts](placement.md#failures). In two of the runs on 25 machines, whose zones span all machines, one machine had 3 of the 5.

## CPU starvation

A promise check of 29aa8c0 missed once with 1,000 nodes: 3.69 s after an outage of 1.6 s, with a median of 3.4 s. I suspected one shard with repeated split votes.
A traced copy of the test then ran 55 outages (10, 1.6, 1.6, 1.3 and 2 s, 11 times), and logged each late shard beside `vmstat`.

| The machine in the 2 s after healing | Outages | Slowest subscriber or diff reader of each |
|---|--:|--:|
| Steal time under 10%, no other work | 37 | 0.52–1.27 s |
| Steal time 19–35% | 4 | 1.45, 1.58, 1.98, **2.17** s |
| By accident beside a second cluster under `peak` | 14 | **3.1–10.8 s** in the first 10, then 0.55–1.71 s |

The guess was not borne out: the slow outages had up to 407 late shards, and most of those logged had kept their term. The failed check had 27–32% of steal time, so starvation is its likely cause,
though that outage was not traced. Nothing was changed then. A later reproduction [found two faults](partition-overload.md).

## Wrong guesses and rejected options

- **The first test measured itself.** It kept every doorbell, and gave medians of 2.1–2.7 s after outages of 1.5 s. I suspected the bulk link. With only the last doorbell kept, they were 0.4–0.8 s.
- **Other work on the machine** seemed to explain 2.7, 4.2 and 7.5 s with the first six changes. The cluster's own system time did, and the old build had it too. The test's nodes use `--dial-from`, and `bind` took their ports from the one range that all 1,000 share.
- **Lower silence limits** would bring the collapse back. Not built.
- **`TCP_RTO_MAX_MS`** needs Linux 6.15, and **`TCP_USER_TIMEOUT`** helps only the sending side. Not built. A plain gRPC or HTTP subscriber whose own connection is cut must still reconnect when its heartbeats stop.

## Positions of plain subscribers

A relay sends the current roots to every new stream, and the Go client drops those that it has. `Store.Watch` and `/v1/watch` run on that client, so cursors and relay changes are safe there.
One case was not: `EventSource` reconnected a watch of several shards with the cursors in its URL, and got the same positions again, or lower ones from a node that lagged. That reconnect is now refused, as for a follow.
An event ID with every shard's position would take kilobytes per event.

## 10,000 consumers

The run with an apply p99 of 27 s had retransmission timeouts on three of 25 machines. The planner chose the least loaded nodes as relays, and ties went to the lowest IDs. Those belong to the machines that joined first.
A local cluster of 1,000 nodes had the relays 14, 15, 16, 18, 19, 22, 23 and 26. With 40 consecutive IDs per machine, `TestRelaysSpreadOverHosts` gives:

| Subscribers | Relays per machine, before | Now |
|--:|---|---|
| 3,000 | 8 on one | 1 on each of 8 |
| 10,000 | 19, 5 and 1 | 1 on each of 25 |

A relay with 400 subscribers of all shards sends 27 KB to each every 230 ms, or 47 MB/s. Nineteen would need 890 MB/s, twice what a machine's tunnel carried in other runs.
Relays are now spread over the hosts of the advertised addresses first, and over zones second. Relays that work are not moved.
The IDs of the failed run were not kept, so the cause is inferred. A repeat on other machines passed (0a5598a): apply p99 664 ms, doorbell p99.9 426 ms. It ended with 32 relays, one or two on each machine, and no machine had more than 1,533 retransmission timeouts.
