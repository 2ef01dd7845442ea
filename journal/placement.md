# Placement: one metadata group that 1,000 nodes can follow

## Problem

Something has to hold the membership and the shard map, repair lost replicas and balance load, without being on the data
path and without a cost that grows with the square of the node count. With 1,000 nodes and 512 shards the state encodes to
80,295 bytes. Sending it to every node at each step of a repair is 80 MB on the network and 1,000 file rewrites per step.

All figures are from one shared 32-core AMD EPYC machine, with empty shards and no clients unless stated. Each is from a single run.
Options without figures were rejected by reasoning and not built.

## Distributing the state

| Option | Cost of one replica move, 1,000 nodes | Verdict |
|---|---|---|
| Full state to each node | 80,295 B and a file rewrite per node | Rejected on that size |
| Every node a Raft learner | Raft heartbeats to 1,000 peers, and an fsync per node and entry | Rejected |
| Gossip | Needs its own membership and convergence logic, and the leader still needs each node's report | Rejected |
| A log of deltas on the leader | Small, but needs a bound and a second path for nodes behind it | Rejected |
| **A version on each record** | **60 B per node; 4 nodes rewrite their file at once** | Chosen |

A delta is the state without the records at or below a version, so a join, a node that was away for a month and a one-step
update take the same path. It is also the Raft entry: the leader computes each change and the state machine only merges
records. The planner therefore need not be deterministic across releases. The price is a tombstone for each removed node.

The heartbeat is a unary call that the leader holds for a second or until the state changes. That gives prompt updates
and notices a killed process at once, with no stream to manage. Joins queue up and share one log entry: 1,000 joins, the
placement and the bootstrap took 40 versions in all.

## What a shard weighs

The obvious weight is proportional to the write rate. In a simulation of 24 nodes and 512 shards, each shard's rate was
redrawn between 120 and 1,080 writes/s in each of 100 rounds, so the right number of moves is zero:

| Rate counted | Margin | Replica moves | Leader changes |
|---|---|---|---|
| All of it | none | 1,775 | 1,035 |
| All of it | 5% | 392 | 523 |
| Above 3 times the mean | none | 0 | 0 |
| **Above 3 times the mean** | **5%** | **0** | **0** |

The threshold does the work; a margin alone is not enough. The margin stays for shards near the threshold, which this
simulation does not cover. Its cost shows in a growth from 3 to 6 nodes: 747 moves end at 263 and 249 replicas per node,
against 768 moves and 256 each without it.

Rates are computed on every replica rather than on the metadata leader. A new leader would otherwise start from zero,
see no hot shard, and undo its predecessor's moves.

A planning round for 1,000 nodes and 512 shards takes 2.1 ms (`BenchmarkIdleRound`; 1.3 ms when first written), so the planner keeps no state between rounds.

## Founding a cluster

Bootstrapping three or five voters at once needs an agreement protocol before there is a Raft group. Instead the node that
receives `cluster init` founds a group of one, and the controller grows it by the ordinary replica move. `cluster init`
returns only after that, because a caller may kill a node straight away. The founder bootstraps only while its saved state
is still version 1, and the initial shard replicas are tied to a disk ID and erased from the state once created. A wiped or restored
disk thus has nothing to bootstrap.

Founding needs an answer from every `--join` node, not from a majority: a wiped node whose peers are down cannot tell a
new cluster from an old one.

## Measured on real processes

| Run | Result |
|---|---|
| 3 nodes, 512 shards: `cluster init` | 1.0 s |
| Growth from 3 to 6 nodes | About 36 s for 747 moves |
| Removal of one of those 6 | 17.5 s for 249 moves |
| 1,000 nodes in 10 zones (`GOMAXPROCS=2`), first process to ready | 22.4 s, of which 9.7 s to start the processes |
| The same, idle memory | Median 31 MB; metadata leader 307 MB, with about 40 MB of live heap, 18 MB of it gRPC buffers |
| The same, idle CPU | Metadata leader 0.24 cores; 16.9 cores in all |
| The same, `status`; `token create` until every node has it | 0.24 s; 0.23 s |
| The same, one zone killed, with the metadata leader in it; 5 s grace | 153 replicas restored 13 s after the kill |
| 64 shards under `bench peak --scale 0.02` (6,000 writes/s): growth from 3 to 6 nodes, then removal of the metadata leader | No violation and no failed write; write p99 5.6 ms, maximum 141 ms. The bench reported failure for 21 consumer disconnects; the removed node was a relay, and its process exits |

The idle total looked like the heartbeat's fault. A run of 100 nodes showed that it is not: a node without replicas used 0.13% of a
core in all, one with a single follower replica 1.4%, and one with a single leader 2.2%. The cost comes with hosting a Raft group.

## Feedback loops under overload

[Ranked parents](ranked-sources.md#heartbeat-parents) have since replaced the delegates and searches of this section.

With 1,000 nodes and 1,500 subscribers on 16 cores, a 10 s partition of a fifth of the nodes left the five voters saturated for minutes. The cluster accepted 2,000 to 3,000
connections a second, and the relays were replaced again and again although none had been cut off. There were two loops:

- When the leader was late, every node left its delegate within 2.5 s. Each timeout and each "not the leader" closed a connection, so the voters' load grew with their latency.
- A timeout cancels the call that the leader holds, exactly as a killed process does. One late answer thus made a node down at once, without the 5 s of silence, and a relay that was down was replaced in the next round.

| Option | Verdict |
|---|---|
| Longer timeouts in large clusters | Not built: every failover of a silent leader gets slower, and the loop only starts at a higher latency |
| The leader refuses excess heartbeats | Not built: it has paid for the connection by then |
| A node tries the next nodes of its block before the leader | Not built: each timeout still costs a connection, and a delegate that alone is cut off from the leader still needs the search |
| The leader calls a silent relay before replacing it | Not built: a slow leader's call times out too |
| No repair until a node has had time for two searches | Dropped before measuring: it would turn a repair grace of 15 s into 35 s. The search interval shrinks with the grace instead |
| The forwarder of a batch always counts as a live delegate | Built and removed, with no gain beyond the noise: a delegate whose own heartbeat fails forwards nothing |
| **Searches paced by cluster size, connections kept, and silence judged with the leader's own state** | Chosen |

The figures are ranges of three runs of the scenarios in `overload_test.go`, in virtual time, with `runningNodeCount` raised to 288 and the intervals of 1,000 nodes. They come from a model, not from processes.
In *Saturated*, a voter serves 192 requests a second, a connection costs four requests, and the counts cover the 20 s after a latency spike of 5 s. In *Slow leader*, it serves nothing for 40 s, with a repair grace of 30 s.

| Code | Saturated: connections to voters | All dials | Requests to voters | Relays replaced | Slow leader: connections to voters | All dials | Relays replaced |
|---|--:|--:|--:|--:|--:|--:|--:|
| Before | 2,627–2,830 | 2,881–2,961 | 1,405–1,484 | 3–4 | 4,954–5,270 | 5,348–5,615 | 3–4 |
| **All changes** | **73–83** | **159–167** | **1,051–1,092** | **0** | **1,465–1,483** | **1,482–1,537** | **0** |
| Without paced searches | 276–307 | 513–565 | 1,720–1,769 | 0 | 3,111–3,124 | 3,249–3,259 | 0 |
| Without kept connections | 97–114 | 710–783 | 977–1,039 | 0 | 1,638–1,661 | 8,472–8,521 | 0 |
| Without either | 2,517–2,553 | 2,607–2,642 | 1,218–1,232 | 0 | 5,220–5,235 | 5,362–5,373 | 0 |
| Batch window of 50 ms instead of 250 ms | 59–79 | 94–148 | 1,654–1,813 | 0 | 1,435–1,461 | 1,447–1,507 | 0 |
| The leader holds the first heartbeat after a search | 120–124 | 188–208 | 1,005–1,084 | 0 | 1,441–1,460 | 1,512–1,532 | 0 |
| The old controller | 74–91 | 167–210 | 920–1,009 | 5–8 | 1,453–1,475 | 1,465–1,486 | 7–8 |
| The repair grace runs on a slow leader | 62–98 | 134–182 | 1,071–1,105 | 0 | 1,431–1,464 | 1,444–1,492 | 7 |

The old code stayed saturated until the model's service cost was removed; the new one had recovered by then. Dropping the heartbeats that their senders had abandoned
shortened the return to delegates after *Slow leader* from 13–47 s to 11–14 s (before: 10–18 s).

| Other faults, 20 s each | Before | After |
|---|--:|--:|
| Three voters killed: connections to the other two | 1,458–1,986 | 434–496 |
| A fifth of the nodes cut off: their dials | 878–889 | 410–432 |
| The same: from healing until all are live and with delegates (**worse**) | 2.3–3.0 s | 7.5–8.7 s |
| The leader and every delegate cut off: connections to voters (**worse**, cause not established) | 310–317 | 482–493 |
| The same: all dials (**worse**) | 709–712 | 1,325–1,371 |

The recovery after healing first took 14–20 s, until a node also redialled an unreachable delegate between two searches.
At first any timeout ended a search. A model-labelled review showed that a hung delegate and two hung voters then kept healthy nodes silent for up to 51 s. A node whose delegate does not answer now continues with the next voter.
The tables precede that change. With it, the voters got 66–98 connections in *Saturated* and 1,452–1,464 in *Slow leader*.

On real processes, also before it, `bench large-cluster --scale 0.3` ran twice per version on 11 cores of a heavily loaded machine, the second time with 200 consumers. All four runs failed the latency bounds.
The cluster was ready in 5.0 and 5.6 s (before: 4.6 and 4.8 s), and the zone was repaired in 24 and 17.9 s (before: one run timed out in that phase, and 20.6 s).

## Failures

- **A dead node blocked a drain for ever.** The number of metadata voters followed the number of active nodes, dead ones
  included. With four live nodes and a dead one, the group stayed at five, and a draining voter had no replacement.
  `TestNodeWithOutdatedVotersFindsLeader` found it. Dead nodes now shrink the group to three, but never to one.
- **A request just after the metadata leader died failed instead of waiting for the election**, since a refused connection could not be told from one that
  broke after the request was sent. Found by reading the code. A node now forwards only on an established connection and otherwise waits.
- **Removing a dead node waited for the repair grace.** A move that was planned just after the crash kept the dead voter, and a move ends only when every
  desired voter is current. The planner now evicts a draining node that is down also during a move. With a node killed during a growth from 3 to 5 nodes
  and 64 shards, `node remove` took 3.6 s, against 58.8 s. A metadata voter with no replacement blocked the change even after the grace; it is now dropped if the group may shrink.
- **One machine could hold three of the five metadata voters.** Voters now go to the least used zone, as shard replicas do, and then to the least used host, as relays do.
  With 9 nodes on 3 loopback addresses they end at 2, 2 and 1, against 3, 2 and 0, and the group survives the first address's loss. Hosts before zones was rejected, since it can put a quorum in one zone.
- **An administrative change could fail with `unavailable` and yet apply**, if the connection broke between the command line and a node, or between that node and the leader.
  One interceptor on both connections now reports `outcome_unknown` if gRPC had opened the stream. Request IDs were rejected: repeating the response of `token create` would need the secret to be stored.
- **The race detector crashed** (SIGSEGV in its stack depot) in tests that use `testing/synctest`. Go 1.26 runs all timers of a bubble with one race
  context; with one thread the crash has not recurred. The race build of the tests sets `GOMAXPROCS` to 1.

## Known limits

- A shard leader that is cut off from the metadata group starts no new move until it is back in contact.
- The token gossip of a node without a leader is not paced. It spreads evenly over all nodes.
- Balance ignores shard sizes and differences between machines.
- The limit on moves counts moves, not bytes.

## The resulting limits of balancing and heartbeats

The figures are those of commit `8e7ec58`.

A relay loses its role when it reports itself unhealthy, or after 3 s of silence. A slow or new leader can silence a healthy node, so
a relay or a move's target keeps its role until 3.5 s plus four retry intervals (19.5 s at 1,000 nodes) after the election, and after half the nodes were last silent.
A target whose heartbeats are forwarded may be silent for 5.25 s longer. The repair grace starts again whenever the leader misses both its own heartbeat and those of half the nodes.

A shard's weight is 1, plus whatever its write rate exceeds three times the mean by, in units of the mean. Leaders follow the rate of
the last 10 seconds or so. Replicas follow the lowest rate of the last five minutes, against the peak of the current mean, which falls only over minutes, so neither a burst nor the end of a bulk load copies data. Balance ignores the
size of disks, except that a node with less than 5% free, or less than twice its disk reserve, receives no replicas.

At most 64 moves run at once, and at most 8 toward one node. Drains get three quarters of that, and moves for zones, hosts and balance half, so repairs always have room. At most 16 leaders
change per round for balance.

Each node keeps one heartbeat call open. It sends a report about once a second and receives only the records that changed. A node
rewrites its copy on disk at once if a change concerns it, and otherwise within 30 seconds.

The call goes to a ranked list of **parents**. The next is asked too while all before it have failed, or have had no heartbeat recorded for 1.75 s. It is dropped when a better one recovers.

| Rank | Parent | Skipped by |
|---|---|---|
| 1–3 | The **forwarders**: the first three nodes of the node's block of 32 IDs that are neither metadata voters nor relays. They pass the reports on in batches | Voters, relays, and nodes that have forwarded a request in the last 5 s |
| Then | The leader, the other voters, one other member, the `--join` nodes | A node with three forwarders, while one of them answers. So a slow leader gets no new connections |

Calls to parents that have not confirmed share one backoff. Its limit, the **retry interval**, is 4 ms per node, from 0.2 to 4 s. A connection that is merely late stays open until it has been silent for 5 s.
