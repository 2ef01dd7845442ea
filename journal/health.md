# Half-dead nodes

## Problem

A node kept leading, with `/readyz` and `status --check` content, while its reads of segment files stalled, while it was paused for 500 ms of every 520, and
while its disk was frozen for 1.2 s of every 1.4. Each existing rule was a threshold on one event: 650 ms of silence, or a write that is 1.5 s old. A fault just below it lasted forever.

## Options

| Question | Options | Choice |
|---|---|---|
| Who judges | The metadata leader has all reports, but failover must work without it. Followers could depose a slow leader, but see only its heartbeats | Each node judges itself, against figures from its peers |
| Channel | A probe service needs connections and wake-ups of its own, and measures another path than Raft's | Reports in the packets of the heartbeats |
| Statistic | A mean hides 5% packet loss. A maximum makes one garbage collection a verdict | The longest delay per second, in four seconds of five |
| One score or several | In one score, a resource that is slow everywhere hides another that is slow here | One per resource |
| Moving readers | Reordering the shard map moves the pages to the same node, since they start at the second replica. A flag in the topology needs new clients | The node fails the probe that clients already send to a node that is down |

These were decided by reasoning; only the choices were built.

A node that has given its work away looks fast, if the resource is one that only leaders and readers use. Hence the growing hold. If that resource is slow on
every node, the work would then go round: so a node keeps reporting what the work took, and its successor finds itself no slower.

**Found by an existing test.** When all nodes pause for 2 s at a time, they rarely run together, and one compared its delay with a summary from before the pauses.
A peer now counts only if it was heard in the last second.

**Found by the check.** A Raft worker that was blocked in a read of the log handled no reports, so its node had no peers and called itself healthy. Reports are now handled where they arrive.

A metadata leader that could open no file handed over its Raft leadership, but its controller ended only behind the stalled applies. It went on recording heartbeats, so its
successor never learned the verdict, and it stayed a relay. Heartbeats now follow Raft's status.

The thresholds on single events remain beside the verdict, because they act within a second and the verdict takes four. That for a stalled write fell from 1.5 s to 0.7 s,
after `bench failover` had a write gap of 2.4 s with a slow disk: its syncs queue behind each other, and took 0.3 to over 1 s.

## Resources and blocking calls

| Resource or call | Stall | Exhaustion | Injected by |
|---|---|---|---|
| CPU, memory, a paused process | Process | Process | Simulation; `check`: `stutter` |
| Log write, fsync, marker | Log | The disk-full handover, and Log | Simulation; `check`: `frozen_disk`, `slow_sync`, `disk_full` |
| Reads of the log by a Raft worker | Process, Files | | `check`: `stalled_reads` |
| Reads of history, opens, listings | Files | Files: an open waits for a descriptor | Simulation; `check`: `stalled_reads`, `no_descriptors` |
| Flushes, merges, the apply pool, locks | Apply, once they delay an entry | The same | Simulation |
| Peer links | Network | Network, as queues fill | Simulation: retransmissions, one-way; `bench failover`: packet loss |
| Client connections | Eviction by the memory budget | Connections; each port has a share of the descriptors | `test/stalls`; the monitor's unit test |
| Memory for clients | Eviction | `overloaded` | `test/stalls` |
| Log output | Lines are queued | Lines are dropped | Unit test |
| `statfs`, certificate files, name resolution | Their own goroutines; no verdict | | Not injected |

A node without replicas has no peers, and is never unhealthy. Clients leave such a relay by its stale shards.

## Measurements

In the simulation, with 3 and 7 nodes, the verdict and the handover take 3.6 to 4.7 s for each of seven faults, and no peer is blamed. The same faults on all nodes cause no verdict
and no election.


`bench failover` at 300,000 writes/s with 3 million records, one run on 32 cores of a noisy host, before the last two changes above. The steady write p99 was 199 ms.

| Fault | Longest write gap, ms | Write p99 after 9 s, ms |
|---|--:|--:|
| Kill; pause; isolation | 242; 764; 802 | |
| Paused 80% of the time | 2,855 | 471 |
| Slow disk | 2,424 | 262 |
| 5% packet loss | 566 | 283 |

A node with a fifth of its CPU cannot carry its load in the four seconds before the verdict, so its queues grow. At a tenth of the scale, the three gaps were 464, 891 and 316 ms, and the
tails 42, 77 and 56 ms against a steady 38.
