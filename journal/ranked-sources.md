# Ranked sources and one dial limiter

## Problem

A client kept one relay for all shards. With two of six nodes cut off and clients that reached both sides, every relay had stale shards, the client moved from one to the
next, and doorbell p99 was 9 s. The code around it had grown by one rule per incident ([scale](scale.md), [healing](partition-healing.md), [overload](partition-overload.md),
[reconnection](reconnection.md)), and most of those rules began at 100 nodes or 128 feeds, so the tests of small clusters never ran them.

## The rule

Rank the sources. Ask the best, and ask the next only for the shards that the better ones do not confirm. Keep asking the better ones, and drop the others when they recover.

| | Client | Relay |
|---|---|---|
| Sources | Relays, then four fixed nodes | Two collectors, leader, followers, other relays |
| A source that does not help | Is closed, and the next is tried after a backoff. 3,000 clients cannot hold a stream to every relay | Stays open. There are only a few relays |
| Replaces | Moves, replacements and their trials; the reachability probe; limits by cluster size | Backup and substitute feeds; collectors from 100 nodes on |

Collectors need no threshold. Their purpose is fewer feeds, and a leader that is a relay feeds the others anyway, so only other shards get one. Up to 8 nodes that is none.

The relay's last rank is new. A relay that was cut off needed its own shards' leaders to recover, among a thousand failing feeds. Now it asks the other relays, whose
feeds carry the most shards and so are redialled first. A confirmation from that rank is not passed on: two relays would otherwise satisfy each other and both drop the replicas.

## The dial limiter

| Option | Verdict |
|---|---|
| Slots for dials in progress, as before | A failing dial holds one for 400 ms, so important feeds needed a budget of their own, and others a third |
| A fixed rate | A client needs 10 dials a second and a relay 200. After healing, 400 waiting addresses would take 2 s |
| One success releases all, as the client's pacer did | A relay would start a thousand handshakes at once |
| **A rate that follows the queue, order by weight times wait, and two more dials per success** | Chosen |

The package tests of the old mechanisms pass with their limits unchanged: 300 nodes, a relay that is short of CPU, half of the collectors unreachable, and under 900 dials in 4 s.

## Counts

| | Removed | Added |
|---|---|---|
| Mechanisms | 9: redial pacer, two dial budgets, client backoff by size, reachability probe, relay trials, backup feeds, substitute feeds, the founder's handover | 3: dial limiter, client planner, relay ranking |
| Time constants | 20 | 13 |
| Size thresholds | 4: 100 nodes for relays and clients, 100 for roles, 32 for delegates, 128 feeds | 0 |

## Heartbeat parents

The metadata leader named each node's delegate, and a node whose delegate failed searched on a random timer that grew with the cluster ([placement](placement.md#feedback-loops-under-overload)). Parents are now a ranked list that each node
derives from the state. By the plain rule a slow leader would make every parent late, and bring all nodes to the voters. So an answer from a forwarder ends a child's list, and only the three forwarders of a block search.
Attempts share one backoff, since a node that is cut off would otherwise dial ten addresses in every interval.

In the tests' model, with 64 nodes and the intervals of 1,000, three runs each:

| Fault | Connections to the voters | The tests' limit, unchanged |
|---|--:|--:|
| Saturated voters | 43–45 | 64 |
| A leader that serves nothing for 40 s | 92–93 | 640 |

**Wrong guess:** that relays, which call the leader directly, are back within 5 s of its recovery. The backoff of a large cluster is 4 s, and three tests lost relays. The grace after a leader's failure therefore still grows with the cluster, to 19.5 s (35 s before).

## One detector and one limiter

Raft links, feeds and clients now share `rpc.SilenceDetector`, and a node's links, feeds and pools share one dial limiter. Only a redial's success releases others: a feed's first dial succeeds before its handshake has cost anything.

Two parts remain. A Raft link's attempts still overlap, because its tests require traffic within 250 ms of healing and a dial fails only after 400 ms. Its first retries bypass the limiter, since they detect a killed process within milliseconds.
The late handshake stays inside the one dialer. A redial with overlapping attempts and a long timeout could replace it, but callers would lose the early failure by which they choose another node.

These two steps added about 100 lines of product code, where a reduction was expected. No threshold on the number of nodes remains, except the number of metadata voters. Heartbeat intervals grow in proportion to the members.
A client still keeps 16 idle streams, and a pool 16 idle connections, before it closes any: without that, a client with a request every few seconds would pay a handshake for each.

## Results

`TestScenarioClientsReachBothSidesOfAPartition` covers the split of six nodes. `TestLargeClusterConvergesAfterPartition` ran with 1,000 nodes, 512 shards and 1,500 subscribers on
32 threads, alternating with the first release. Each figure is the time from healing until the slowest had every root, over outages of 1.6 and 7 s. The new builds include all other changes
since that release.

| Host | Build | Watchers, s | Diff readers, s | CPU time, s |
|---|---|--:|--:|--:|
| Quiet | First release | 0.59, 0.52, 0.59 | 0.68, 0.55, 0.82 | 521, 442, 420 |
| | Final | 0.66, 0.46, 0.57 | 0.78, 0.78, 0.97 | 509, 504, 479 |
| Starved: 350 to 920 s of waiting for the host's CPUs per run | First release | at least 1.86, 0.99, 1.82 | **2.16**, 1.08, 1.55 | 880, 725, 689 |
| | First version | 1.34, **3.23**, **2.50** | **2.04**, **2.90**, **2.38** | 638, 896, 840 |

The first version was worse on the starved host, and two changes followed, both inferred from the code. [Pushes now probe their node](pushed-diffs.md#faults-found-on-the-way).
And it hedged within 0.5 s whenever a shard was stale, so after a short outage 1,500 clients dialled just as the relays recovered. The old code had avoided that with a timeout that grew
as fewer shards were stale, and dropping it was a mistake. A hedge now waits 4 to 8 s unless another relay hosts many of the stale shards, or most shards are stale.
**The final build has not run on a starved host.**

With ranked parents and the shared limiter, one run on a quiet host had outages of 10, 1.6, 3.3 and 7 s. The slowest watcher took 0.47, 1.07, 0.40 and 0.40 s, and the slowest diff reader 0.79, 1.23, 0.88 and 1.09 s.

## Costs

- Clusters of 9 to 99 nodes gain a hop for shards whose leader is no relay.
- A page that a lagging replica refuses is asked there once more before another is dialled, at every size: 200 ms later in a small cluster, and two retries fewer in a large one.
- A killed relay stays in the list for 5 s in small clusters too. Clients skip it at once.
- The founder of a large cluster keeps leading the metadata group. The handover had [saved it about 6 MB](scale.md#the-metadata-leaders-memory).

## A search that passes hung parents

With the forwarders, the leader and another voter hung, a node of a 1,000-node cluster missed the new leader for over 20 s in 18 simulations of 192. Its attempts went round all late parents, up to 4 s apart,
and the new leader had already had its turn before the election. Asking an answering forwarder with every attempt changed nothing: 18 of 192 again. Now any answering parent is asked with every attempt,
and a newly named leader is the next one. No simulation of 400 missed.
