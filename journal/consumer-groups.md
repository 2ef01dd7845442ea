# Consumer groups, and what `consumer list` may claim

Options without figures were rejected by reasoning and not built.

## Problem

A fleet divided the shards with fixed partitions. When one of three members died, 171 of 512 shards stayed unread until an operator noticed.

## Where the leases live

| Option | Verdict |
|---|---|
| Lease keys in the shards | 3,000 members would write 6,000 times a second through the commit path and into the retained history, and ring doorbells |
| Lease entries in the metadata log | An fsync on five voters per batch of heartbeats, for state that is worthless after 2 s |
| Rendezvous hashing over a member list | No coordinator state, but uneven: a member's share of 512 shards among 32 varies by about a quarter. No orderly handover |
| **The metadata leader's memory, rebuilt from the members' claims** | Chosen |

Leases need no durability because they are no fence; the cursor swap is. That also makes it safe for members to keep reading without a coordinator. Each node batches
heartbeats for 20 ms, so the leader gets at most 50 calls a second per node, and plans each group once per call.

A new coordinator must not give every shard to the first member that reaches it. A heartbeat that lists shards, in a group that has been silent for a lease, shows that
the silence may have been the coordinator's own. The group then waits up to 4 s, or until every shard is claimed. This one rule covers a failover, a pause and a partition.

A group is a name with its prefixes. Keying it by name alone would let a token for one prefix take shards from another tenant's group.

## Changing a member's shards

Each assignment at first stopped the follower, after its handlers had returned, and started another. Changing the shards of a running follower seemed to save only one root read per kept shard.
That was wrong for slow handlers, so [the follower now pauses](follower-pause.md).

## gRPC and HTTP

The node follows on the member's behalf and cannot call back for cursors. Those in the request may be hours old when a shard is gained, or expired. A member with its own
cursors therefore has a fixed ID, and its stream ends when it gains a shard; the reconnect that it needs anyway brings fresh ones.

The first version renewed the lease for as long as the stream was open, so a stopped process kept its shards. TCP cannot tell it from a slow reader, since the kernel keeps
acknowledging. `keep_alive` makes the lease run from the member's own calls. It is off by default because a plain `curl` or `EventSource` would get no shard.

A lost machine kept its shards as well, until TCP gave up. The node now ends a member's stream once `TCP_INFO` shows a retransmission and no acknowledgement for 1.5 s.
`TCP_USER_TIMEOUT` would be one call, but it also ends a connection whose receive window stays closed, which is how a slow reader looks.

## Stored cursors

They ride on every fourth heartbeat and are replicated every 10 s, or in the next round after a member leaves.

The first version repeated a net diff from the stored cursor. That omits a key which was delivered and has changed back since, so a copy kept the wrong value for good.
`TestSuccessorDeliversKeysThatChangedBack` shows it for an update, an add and a delete.

| Option | Verdict |
|---|---|
| Restrict stored cursors to event keys | The first answer. It left a wrong result under the defaults of `follow --group` |
| Replicate each target before delivering it | A Raft commit in front of every batch, and a list of targets per shard in the metadata |
| A new snapshot after each crash | The whole shard for a few seconds of doubt |
| **Until it has caught up, a new owner gets every key with any version after the stored cursor** | Chosen |

Whatever was delivered came from a root after the stored cursor, and history has the versions of all those roots. So nothing is recorded, and neither the commit path nor a
stored format changes. The cost is in the first diff after each assignment: it cannot skip by comparing trees, and it includes the keys that were added and deleted. It was not measured.

### Late batches

The rewinds of this section were replaced by [exclusive leases and fenced sinks](stored-cursors.md).

That left a member which is paused with a batch, and applies it after its successor. The second version only documented it. Its two rules for returning members, a local lease
check and a forced release, also depended on state that a new coordinator lacks.

| Option | Verdict |
|---|---|
| The member compares its clock with its lease after the handler, and reports a late batch | Simple for Go. It misses a suspended machine, whose monotonic clock stops, and a node cannot do it for a gRPC or HTTP member |
| The coordinator remembers each former owner's starting cursor | Dead members never come back to clear their entries, and evicting one gives a wrong result |
| Rewind when a confirmed cursor is older than the stored one | A late batch can be newer than the stored cursor and older than what the successor has applied |
| Revoke the successor's lease to rewind it | The batches in its stream are then late in turn, and rewind again without end |
| **The confirmation is a receipt: lease ID, batch count, cursor and a safe cursor** | Chosen. What the coordinator forgets causes only a further repeat |

The costs: for these groups each grant is one metadata commit, and each batch of heartbeats one quorum round. A member that was cut off while busy causes a repeat from that time,
even if none of its batches was late. Without the batch count, an idle member would too, and one that repeats its last confirmation would rewind its successor for ever.

`TestCopyWithoutFenceEndsEqualToTheRoot` runs the real coordinator and lease table with pauses, crashes, failovers, and lost and delayed messages. `stored_cursors_converge` does it on a cluster.

## Who may use a name

Prefix rights kept tenants apart, but any reader of `deliveries/` could confirm billing's cursors, and so make it skip events or lose its hold.

| Option | Verdict |
|---|---|
| The first token that reports owns the name | A race decides, and a rotated token is locked out |
| Put every name under its token's | Rotating a token would start a new group from a snapshot, silently |
| Refuse every foreign name | Released consumers would lose their lag and alerts, or their HTTP streams |
| **A token has its own name and a list. Foreign groups are refused, and foreign reports are listed as `TOKEN/NAME`** | Chosen |

## Lag

The gateway reported as applied whatever it had handed to its socket, so a follower that was stopped for 75 s showed a lag of 0. Its lag is now unknown. A group's lag comes
from confirmed cursors, dated against the generations in the nodes' heartbeats. Reading each cursor's age from its shard would be exact, at one diff per confirmed cursor.

Dropping an offline instance once newer ones cover its shards would clean up after a change of the partition count. It would also hide a dead consumer that merely shares a name,
which was the reported fault. `consumer remove --offline` does it on request.

## Rejoining and taking over

`go test -tags cluster -run '^$' -bench Groups ./test/operations`: 5 nodes, 512 idle shards and 3,000 members with a client each, on one 32-core machine. A group has settled
when every member has its share and has caught up on it. Two seconds of each rejoin are the old members' leases.

| Groups | All killed and restarted at once | One member of each killed | Machine |
|---|---|---|---|
| 1 of 3,000, first version | 2.5, 2.5, 2.6 s | 2.1, 1.9, 2.1 s | Two runs on a contended host, one on a shared machine |
| 100 of 30, first version | 10.2, 5.5, 6.4 s | 2.6, 2.6, 2.6 s | The same |
| **100 of 30** | 3.4, 3.2, 3.3 s | 2.1, 2.1, 2.2 s | Its own, with a quiet host |

The hosts differ, so the last two rows do not isolate the changes. A profile of the rejoin has no hot spot: most of it is gRPC setting up and using 15,000 connections. What groups added:

| Cause | Change | Its own effect |
|---|---|---|
| Members arrived over seconds, and each arrival divided the shards again | A group in which nobody reads waits until the joins pause | 3.2 reads per shard on a shared machine before, 1.3 to 1.4 on the quiet one after. In the simulation, 512 grants instead of at least 848 |
| The survivors learnt of an expiry at their next heartbeat | An answer names the time at which an overdue lease ends | In the simulation a takeover needs the lease, not up to 0.5 s more |
| With receipts, each grant first replicated its group's whole record, and a timed-out answer caused a new grant | Only changed shards are replicated, all groups share a commit, and a repeated request ID gets the same leases | 100 groups did not settle in 2 minutes on a shared machine, and then in 13 s |

On 16 cores with a load average of 80, 100 groups still did not finish within about 150 s; that run was not profiled. Heartbeats that are 2 s late end leases, and no lease can tell that from death.

## What groups cost in `peak`

`bench peak --rate 200000 --records 2000000 --duration 8s`, alternating with `--partitioned-fleets` on a quiet 32-core machine. All six runs passed.

| Fleets | Nodes' CPU per write, µs | Load's CPU per write, µs | Write p99, ms | Apply p99, ms |
|---|--:|--:|--:|--:|
| Partitions | 71.9, 70.8, 72.4 | 49.9, 47.6, 50.6 | 147, 86, 81 | 549, 332, 303 |
| Groups | 72.2, 72.2, 73.6 | 47.3, 50.2, 49.6 | 170, 98, 106 | 745, 381, 406 |

Groups add about 1% to the nodes' CPU. The latencies' ranges overlap, but each run with groups was 15 to 35% slower than the one before it, and the cause is unknown. An earlier comparison at
300,000 writes/s on a contended host gave apply p99 of 39, 3.5 and 3.4 s with groups against 1.3, 0.8 and 1.8 s, and four runs on a shared machine the opposite order. The suspicion was that late
heartbeats end leases and the reassignments add load. In three runs that counted them, there were 0, 2 and 0 after the start.
