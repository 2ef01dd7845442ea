# A standby site

Options without figures were rejected by reasoning and not built. "Local" is `benchmarks/siteloss`: 3 + 3 nodes, 512 small shards, 4,500 writes/s and 80 ms through proxies, all on 4 busy cores. Each figure is one run.

## Problem

The loss of a data centre lost everything since the last backup, and every cursor. The targets, at 300,000 writes/s and 80 ms: at most 2 s of writes lost, service within 60 s, no resnapshot for a consumer that is not ahead, and a link that never slows the primary.

| Option | Verdict |
|---|---|
| Voters in both sites | Every commit waits 80 ms, and two sites have no majority after the loss of the larger |
| A second cluster that follows the first | It has other positions and no old roots, so no cursor survives. It is also a second replication path |
| **One learner per group in the other site** | Chosen. It has the same log, roots and history, and [quorum recovery](quorum-recovery.md) needed no change to its fence or force |

## On real machines

6 + 6 nodes of 8 cores, plaintext, 80 ms, `bench peak` at 300,000/s with 20 million records and 3,000 consumers in a third site. One run.

| Figure | Result |
|---|--:|
| Lag | 0.4–0.5 s |
| Primary: cores; write p99 and apply p99 on one of four workers | 14–18; 0.2 s and 0.42 s |
| Lost after the primary site was cut off | at most 131 ms (108 probes) |
| `cluster recover`; all shards serving after the cut | 4.3 s; 4.8 s |
| Three copies again | 21 s later |
| Resnapshots of 512: own cursors; `StandbyOnly` with own and with stored cursors | 10; 0 and 0 |

All three copies were exact. The benchmark ended at the recovery, because its consumers were ahead, so the rebuild ran under the probes' 5,000/s only. Of the 4.3 s, 2 are the survey's timeout for the lost nodes.
The lag overstates the loss: it includes two heartbeats and a round trip, which prove it without comparing clocks.

## The link and the fast path

The [fast path](raft-fast-path.md) ended whenever any follower was 32 entries or 1 MiB behind. A standby on a slow link is that for hours.

| Proposals on the slow path, in the Raft simulation | Before | Deferred |
|---|--:|--:|
| 80 ms, one entry per 20 ms | 0 of 300 | 0 |
| 80 ms, 670 entries/s | 3,972 of 4,001 | 1 |
| A round trip of 1 s | 268 of 300 | 0 |
| Too little throughput | 255 of 300 | 1 |
| A silent cut | 250 of 300 | 1 |

A **deferred** peer does not stream. Its acknowledgements are only recorded, its response to a heartbeat causes a replay, and the replay's appends to it are sent instead of discarded. That is 10 to 20 replays a second, and Raft keeps the flow control, the probing and the snapshots.

- Replaying on each acknowledgement would be self-clocking: every replay sends a message, whose acknowledgement causes the next.
- A sender of its own for standby peers would avoid all replays, but is a second replication path.

With 20,000 writes/s and the link policed to 1 Mbit/s for 60 s, write p99 was 20–58 ms against 40–52 before, and 41 of 186,000 proposals took the slow path. **The catch-up afterwards did cost the primary:** p99 was 307 ms for 5 s, on cores that both sites shared.
The last replicas were current only 24 s after the healing. I suspect TCP's backoff, and did not confirm it.

Nothing else of the primary waits for the link either. A standby pins no log beyond the 4 GiB, has its own snapshot slots, is no source for the primary's repairs, gets no health probes, and counts in no majority of nodes.

## Switchover

| Option | Verdict |
|---|---|
| Ordinary moves, one vote at a time (the design) | Clients are routed to learners, and a shard spans both sites for two whole copies |
| Build all replicas of all shards, and then exchange once | The link carries every write three times until the last shard is ready |
| **Per shard: build all replicas as standby replicas, then exchange the two lists** | Chosen. One joint configuration moves the votes, and a reversal or a loss at any point is the same rule with other site names |

| Local switchover | Seconds |
|---|--:|
| Six copies per node at a time | 199 |
| A small replica counts as an eighth of a copy | 162 |
| A new replica asks the other site only if its own has no offer | 76 |

**Wrong guess: the planner's limit was the bottleneck.** Raising it cut the first build of the standby from 32 s to 6, but the switchover waited for the repairs of partial history: four at a time, each asking three distant peers in turn.
Balancing during a switchover copied 9% more replicas in the planner's model, since the loads are not final. It now waits. The longest write in the last run took 1.3 s, and one in the second took 5.4 s, which was not explained.

## Consumers that are never ahead

The leader's heartbeat carries the highest committed index that a member in another site has stored, and any replica holds a page until that covers its target. It counts by site and not by role, so it stays true through a switchover.
Locally the median delay from acknowledgement to handler was 161 ms against 40.

- **The wait starts when a shard's first standby replica is complete.** From `cluster set` on, a failback would have stopped billing for a whole copy over the link.
- After one timeout a replica refuses at once, until the index advances. Held pages of one dead standby node would otherwise fill the follower's window.
- A retry keeps its target. With a lag above the timeout, the latest root would never be covered.
- A shard refuses stored cursors across a recovery. It exempts these readers only if the recovery has recorded that one site lost nothing, and a group cannot turn the option on to get past that refusal.

Without the wait, all three kinds of standby-only follower took snapshots in 4 of 4 seeds.

## Bugs that the tests found

| Found by | Bug | Fix |
|---|---|---|
| Reading; 4 of 4 seeds fail without the fix | A follower whose cursor had survived got `resnapshot`, because its last doorbell named a lost root | It asks for the current root first |
| The simulation | A follower went back to a lost root after the lost nodes returned. Clients kept the streams of nodes that the topology omits, and a fallback replica could name one | They close them |
| `check --sites` | A lost site that started again had its own quorums, and acknowledged a write 0.3 s before it learned of the fence. The start's 300 ms for `--join` nodes does not cover TLS over 80 ms | A site without a metadata leader waits up to 2 s for the other one |

## Tests

Five simulation tests cover two losses with a failback, a cut and a slow link with reboots, reversed switchovers, a loss during one with concurrent commands and a power loss, and a lost quorum of the primary site. Each passed 20 seeds.
The checker's site faults lose no write, so every promise must hold across them. With all other faults mixed in, 8 of 12 seeds passed, and 4 expected a stuttering standby node to become unhealthy. The checker now degrades only primary nodes.

## What remains

- A standby site that is cut off cannot learn that it was removed, so the operator must [tell a recovery there](bugs/site-4-dropped-option-stays-in-the-standby.md#three-more-paths-to-a-stale-record).
- For about one round trip after a shard's first standby replica is complete, a root that was read without the wait may be in one site only.
- A dead standby node stalls the standby-only readers of its shards until the repair grace ends, or it is removed. A second standby replica would avoid that, at twice the traffic.
- No peer judges a standby node's health. A slow one shows only as lag.
- The force reopens each store, so it costs about as much as a restart. It was not measured with shards of real size, nor was a switchover.
- One pair of nodes carries at most 4 MiB per round trip, or 50 MB/s at 80 ms, and one shard 2 MiB.
