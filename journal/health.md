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

A node that has given its work away looks fast, if the resource is one that only leaders and readers use. Hence the growing hold, which is [kept for each resource](promise-check.md#failure-1). If that resource is slow on
every node, the work would then go round: so a node keeps reporting what the work took, and its successor finds itself no slower.

**Found by an existing test.** When all nodes pause for 2 s at a time, they rarely run together, and one compared its delay with a summary from before the pauses.
A peer now counts only if it was heard in the last second.

**Found by the check.** A Raft worker that was blocked in a read of the log handled no reports, so its node had no peers and called itself healthy. Reports are now handled where they arrive.

A metadata leader that could open no file handed over its Raft leadership, but its controller ended only behind the stalled applies. It went on recording heartbeats, so its
successor never learned the verdict, and it stayed a relay. Heartbeats now follow Raft's status.

The thresholds on single events remain beside the verdict, because they act within a second and the verdict takes four. That for a stalled write fell from 1.5 s to 0.7 s,
after `bench failover` had a write gap of 2.4 s with a slow disk: its syncs queue behind each other, and took 0.3 to over 1 s.

## A saturated cluster

A bulk load on 192 machines caused 507 verdicts in nine minutes, 124–137 a minute at its height, with up to 38 nodes unhealthy at once. All but two were for Apply and Log, mostly at 4 to 10 times the peers' delay.
**Wrong guess:** that they came from the reconnect storm, which collapsed later in that run. It had four.

| Cause | Change |
|---|---|
| Near saturation a queue's delay grows as 1/(1 − utilization), so equal machines differ severalfold | A multiple of 12 for the queues. A factor that grows with the peers' delay gives about the same limits, and was not built |
| Any slow peer ended a node's hold, so among ten peers the holds hardly lasted, and nodes relapsed | A third of the peers must be unhealthy. That is also the bound: an unhealthy node is far slower than half of its peers, or fewer than a third of them are unhealthy |

A longer memory in the peers' reports was rejected, since one stall of the whole cluster would then hide a fault for that long. `TestSaturatedClusterMovesLittle` has 192 monitors and log-normal noise, fitted to the old rule's figures:

| Noise: deviation per node; over time | Old: verdicts a minute; most at once | New |
|---|--:|--:|
| 0.4; 0.8 | 62; 22 | 1; 2 |
| 0.4; 1.0 | 110; 28 | 6; 3 |
| **0.5; 1.05** | 142; 31 | 12; 6 |

The model has no feedback from the moved work, and the load has not been repeated on machines.

## Disconnected subscribers

Once, in `peak` on a saturated machine, nodes ended 1,226 watch streams of consumers that read. That run's logs are lost. The cause is inferred: no send blocked for 5 s, since doorbell p99.9 was 590 ms, and the
count is that of two relays. A withdrawing node closed its clients' connections to free their requests, and the watch streams with them. It now ends only the `Exchange` streams.
A client leaves a former relay within a second, and only once the next one delivers. One attempt to provoke the verdict with the old build, at a third of the scale, failed.

## A relay role that outlasted 10 s

| Seeds | Cause, from the code and the status | Change |
|---|---|---|
| 2110, 3039 | The node fell silent just before it would have reported its verdict. 5 s of silence and a round followed | A relay loses its role after 3 s of silence, unless most nodes are late |
| 3026, 3138 | Probably a metadata leader whose Raft worker was blocked. Its status still said leader, so it went on taking heartbeats | It stops when its last quorum confirmation is 1.75 s old |
| 3035 | After a long pause the node ended its period before it had read any report. Without peers it was not slow, and the pause had used up its hold | Without peers, a verdict stands while a delay exceeds its floor |

The convergence of 2.08 s in seed 3027 is not explained. Its logs show all links open 0.15 s after the healing. In the simulation that fault heals within 0.47 s in 360 runs, and within 0.93 s with syncs of 100 ms.
On a host with six times more runnable threads than cores, one of 8 such faults took 2.40 s. That run showed false verdicts beside restarted peers, which had no figures yet, so a floor of 250 ms now applies then.
The verdict had ended before that healing, so it is probably not the cause. A second run's slowest was 1.05 s.

On that host a stuttering node lost its relay role up to 9.1 s after the fault began, so a reported verdict now starts the controller's round at once.

## Yielding before the verdict

A node that runs a fifth of the time falls 3 s behind in the 4 s of a verdict, which was the write gap. Shorter periods would turn one slow garbage collection into a verdict. Instead a leader yields at its second pause of 250 ms,
or when a write is 450 ms old, to a peer that has had no such stall in 5 s. The first version moved a leader when all nodes paused twice, on a reply from before the pauses; an existing test found that.

| Simulation: time until another node leads | Before | After |
|---|--:|--:|
| Paused 400 ms of every 500 | 3.91 s | 0.91 s |
| Paused 500 ms of every 520 | 4.15 s | 1.03–1.55 s |

The second version moved leaders 22 times in two minutes of `peak` on a host with six times more runnable threads than cores, where nodes stall at different times. A stall must now also exceed the verdict's limit.
The cost: on such a host a node that really stutters waits for its verdict. A run at full scale, before and after, timed out on a starved host for both builds.

## Resources and blocking calls

| Resource or call | Stall | Exhaustion | Injected by |
|---|---|---|---|
| CPU, memory, a paused process | Process | Process | Simulation; `check`: `stutter` |
| Log write, fsync, marker | Log | The disk-full handover, and Log | Simulation; `check`: `frozen_disk`, `slow_sync`, `disk_full` |
| Reads of the log by a Raft worker | Process, Files | | `check`: `stalled_reads` |
| Reads of history, opens, listings | Files | Files: an open waits for a descriptor | Simulation; `check`: `stalled_reads`, `no_descriptors` |
| Writes, syncs, renames and removals of history files | Writes. A leader refuses writes before a flush delays an apply, so Apply missed this | The disk-full handover | `check`: `stalled_flushes`, `disk_full` |
| The apply pool, locks | Apply, once they delay an entry | The same | Simulation |
| Peer links | Network | Network, as queues fill | Simulation: retransmissions, one-way; `bench failover`: packet loss |
| Client connections | Eviction by the memory budget | Connections; each port has a share of the descriptors | `test/stalls`; the monitor's unit test |
| Memory for clients | Eviction | `overloaded` | `test/stalls` |
| Log output | Lines are queued | Lines are dropped | Unit test |
| `statfs` | Its own goroutine; no verdict | | `check`: `stalled_statfs` |
| Certificate files | The same | | `test/security` |
| The metadata leader's Raft worker | Its heartbeats move | | `placement`'s tests |
| Name resolution | A dial's goroutine and timeout | | Not injected |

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

## The resulting thresholds

The figures are those of commit `8e7ec58`.

Each node measures the longest delay of seven resources in every second, counting calls that have not returned, and exchanges the figures with its
shard peers in their heartbeats. It is **unhealthy** if, in four of the last five seconds, one exceeded its floor plus a multiple of the median peer's.
So a single stall, a uniformly slow cluster and a node without peers give no verdict.

| Resource | Includes | Floor | Multiple |
|---|---|--:|--:|
| Process | Pauses, and a lack of CPU or memory; a Raft worker that is blocked | 100 ms | 3 |
| Files | Opening and reading any file; waiting for a free descriptor | 250 ms | 3 |
| Log | Writing and syncing the log and its marker; waiting for disk space | 30 ms | 12 |
| Apply | Locks, tree reads, and flushes that are too far behind | 250 ms | 12 |
| Network | The round trip above its minimum to most peers: loss, congestion, one-way links. Also the time for which entries to this node, or the handshake of their connection, wait for a retransmission, as reported by most of the leaders that it follows, and at least two. Each must have another link that carries large messages without a stall, or hear another peer and have no other stalled link | 50 ms | 3 |
| Writes | Writing, syncing, renaming and removing any file, as in a flush. A node syncs one byte of the file `PROBE` every 5 s, which covers an idle disk, and exits if that gives `EROFS` or `EIO` | 900 ms | 12 |
| Connections | Refusing gRPC connections at their limit | None | 3 |

While no peer has a figure for a resource, its floor is at least 250 ms. A pause lengthens any call, so a delay must also exceed the floor plus the Process delay that the node and its median peer both report. Log, Apply and Writes are queues, whose delays differ severalfold between equal machines near saturation.

An unhealthy node hands its leaderships to healthy voters, without the metadata group, and refuses requests for shards that it does not lead. Once it
leads none, Go clients treat it as down. It loses its relay role, and its subscribers move without a gap. It keeps its replicas and votes, and fails `/readyz` and `status --check`. It returns 2 s after it
was last slow. That time grows fourfold with each further verdict on the same resource, to 32 s, and ends early if a third of its peers are unhealthy too.
It grows to 5 minutes if the handover may have hidden the fault: the resource is Process, Files, Network or Connections, and was slow for under 3 s after the verdict.

Optional work cannot block replication. Log lines are dropped while their output is stalled, certificates reload on their own goroutine, and neither
port nor the history files can take all descriptors.
