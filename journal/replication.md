# Running hundreds of Raft groups on a node

## Problem

At full load a node holds about 300 replicas and leads 100. `experiments/multiraft` measured 26–42 µs of CPU per unbatched
proposal with no I/O, which alone exceeds the budget per write. Failover must take well under a second, without elections
whenever the machine is busy. The code also had to run in a deterministic simulation.

All real-cluster figures below are single runs of `rootdiff bench` on a 32-core machine that other work was overloading
(load average 30–120). They rank options roughly and are no performance claims.

## Workers

Groups are partitioned among event loops. One round of a loop yields one packet per peer and one log batch, and replicas
need no locks. State machines run on a separate pool.

`bench peak --consumers 20`, 300,000 writes/s, 4 s, load average near 100:

| Workers | Server cores | Write p50 / p99 (ms) |
|--:|--:|--:|
| 1 | 14.3 | 22.0 / 81.9 |
| 2 | 16.6 | 14.8 / 30.7 |
| 4 | 18.0 | 15.7 / 42.5 |

Each worker sends its own packets, so more workers cost more. I chose two, and one on up to 8 cores. These runs also counted
11–14 leader changes among 512 groups, with no write gap above 108 ms. I did not find their cause.

Received entries alias the packet. Sent entries are copied into the worker's packet and again by the transport. I kept that
copy because one contiguous packet is simpler, and did not measure it separately.

## Batch window

The first rule charged 100 µs per proposal against the node's time, and delayed the next round by the sum. It needs no
measurement of the load: below the budget a round is one proposal, and above it rounds grow until every busy group is in each.

**The price was a wrong guess.** It came from the experiment without I/O. At 15,000 writes/s the cluster stayed below the
budget, made one proposal per write, and used 15 cores. A profile showed that the cost is per round: 23% system calls, 22% Go's
scheduler, and only 4% `raft.Step`.

`bench peak --scale 0.05 --consumers 20`, same conditions:

| Workers | Charge per round + per proposal | Server cores | Write p50 / p99 (ms) |
|--:|---|--:|--:|
| 4 | 0 + 100 µs | 8.6 | 12.2 / 45.6 |
| 1 | 1 ms + 100 µs | 8.2 | 13.8 / 56.3 |
| 1 | 1 ms + 300 µs | 9.5 | 8.4 / 28.7 |
| 4 | 250 µs + 300 µs | 12.7 | 5.3 / 17.7 |

This table decides nothing. The other work faded from row to row, and a starved process batches by accident. I chose 1 ms per
round and 250 µs per proposal from the profile. It is close to the best row of the first table, and bounds a hot shard to
about 700 rounds a second. With it, the run with 150 consumers took 8.5 cores, against 15.8 with the second row's settings, but
the machine's other load differed again. **The constants should be measured again on an otherwise idle machine.** The known cost
is that a few hundred closed-loop clients on many shards get the 10 ms window, and lose throughput to it.

Windows of 5 and 10 ms end on a wall-clock grid, so that workers and nodes share fsyncs. An append that carries only the commit
index is skipped while more entries are in flight or the grid is in use. Neither gain was measured by itself.

## Elections

etcd raft draws its timeouts from `crypto/rand`, so followers are never ticked and `election.go` owns the timer. That allows
ranked campaigns, backoff only for real votes, and counting ticks that ran instead of elapsed time.

| Fault | Longest write gap, 20 simulated runs | `bench failover --scale 0.1` |
|---|--:|--:|
| Kill | 220 ms | 92, 282, 361 ms; 727 ms in one run through TCP proxies |
| Pause | 670 ms | 729 ms |
| Partition | 670 ms | 706 ms |
| Stalled disk | 1,570 ms | Not run |

Fault-free phases of the same runs had gaps of 115–343 ms. The 727 ms matches the ordinary timeout, so the peers probably saw no
refused connection. An earlier run, before the first two fixes below and at load average 120, had 786 ms after a kill and
1,892 ms after a pause.

## Freshness without comparing clocks

A follower may deliver a root only if it was recently current. The age of the last heartbeat is not enough: a paused follower
reads old heartbeats from its socket. Instead the follower puts its own time in a reply. The leader returns that time once a
quorum has answered a later heartbeat. Delay can only make the result older, and it is under 450 ms old in the simulation.

## Damaged replicas keep voting

Deleting a damaged replica at once is simpler, but with one other node down it stops the shard, and its files may be the last
copy. Its log is intact, so it votes and stores entries until the others can commit without it.

## Idle cost

`bench quiet` showed 0.56–0.58 cores for five idle nodes with 512 shards. In a profile of 0.36 cores, the workers had 13%, the
doorbell feeds 14%, and Go's scheduler 31%. In a 100-node cluster, a node with one follower used 1.4% of a core, against 0.13% with none.
Sleeping through every second tick, and quiescing idle groups, are untried.

## Failures

| Found by | Failure | Cause and fix |
|---|---|---|
| `bench peak` | Nodes died with `requested entry at index is unavailable`, or a panic in `Propose` | The log copies old entries forward by appending them again. Readers saw the moment at which the first copy had discarded the rest. A group's records now apply under one lock. The simulation has one goroutine and could not see it |
| `TestFailoverGap` | 1.21 s after a kill | The dead leader's last append arrived after the refusal and renewed its lease. The refusal is now remembered for 500 ms |
| The same trace | A split vote despite PreVote | Two equal logs granted each other's pre-vote. The higher replica ID now concedes |
| Simulation | No commit, for good, after two followers crashed during a restore | Both were damaged and behind the leader's log, so neither could acknowledge its own removal. They now get a snapshot without state |
| The fault checker | Latest roots took up to 2.29 s after a restart of all nodes | Restarted replicas waited a whole election timeout for a leader that did not exist. They now pre-vote after one tick |
| Node logs | Joining nodes created and deleted a replica twice | Adding one fresh replica invalidates all others. The leader now asks one node at a time |
| Reading Raft's source | With asynchronous writes, a candidate can win before its own term is durable | Vote replies wait for that write |
| Reading Raft's source | A sole voter answers ReadIndex before its first entry is committed | Such reads wait |

After these fixes, 5,000 schedules pass.

## A power loss that one seed did not reproduce

The simulation cut the power with Pebble's `MemFS.CrashClone`, which draws its random numbers in the iteration order of a map. That did not matter while a log had one unsynced
file. With a second, one seed gave several results. `cloneAfterPowerLoss` visits the files in sorted order and keeps 4 KiB blocks at random, as before. Unlike `CrashClone`,
it does not model a file that was recreated without a sync of its directory.

## The resulting batching rules

The figures are those of commit `8e7ec58`.

An idle node proposes a write at once. Under load it collects each shard's writes into one log entry per batch window.
The window grows with the number of busy shards, up to 20 ms, and with queueing, up to 80 ms. While it is 5 ms or more:

| Who | Does what |
|---|---|
| The Go client | Sends one message per node and window, at the time that the node names, and gets one answer |
| A get | Is confirmed by its shard's next entry if one is queued, and otherwise waits up to a quarter of the window |
| A follower | Applies entries together at each publish point, or at once for a read, behind the leaders' entries |
| A leader | Sends no Raft heartbeat to a follower that acknowledges its entries |

A single hot shard proposes about every 1.5 ms and does not wait for the previous entry. A shard with more than 1 MiB of queued writes proposes
several entries in one window. A leader takes no more writes from a shard that has 4 MiB or 256 entries unapplied.

Followers learn of a commit at once on a quiet node. On a busy one they do so for a publish point, and otherwise within 100 ms.
