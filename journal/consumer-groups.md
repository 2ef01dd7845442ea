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

Each assignment stops the follower, after its handlers have returned, and starts another. Changing the shards of a running follower would save one root read per kept shard,
and add states to the client's most intricate type. A takeover is dominated by the lease, so it was not built.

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

## Figures

`go test -tags cluster -run '^$' -bench Groups ./test/operations`: 5 nodes, 512 idle shards and 3,000 members with a client each, on one 32-core machine. A group has settled
when every member has its share and has caught up on it. The first two runs were on a machine of their own, whose host was contended; a third there ran out of time before
this step. The last is the worse of two iterations on a shared machine.

| Groups | All killed and restarted at once | One member of each killed |
|---|---|---|
| 1 of 3,000 | 2.5, 2.5, 2.6 s | 2.1, 1.9, 2.1 s |
| 100 of 30 | 10.2, 5.5, 6.4 s | 2.6, 2.6, 2.6 s |

Two seconds of each rejoin are the old members' leases. With 100 groups the rest includes 15,000 connections and 51,200 first reads; it was not profiled.

Whether groups cost capacity in `peak` is not settled. At 300,000 writes/s, 2 million records and 12 s, alternating three times, the nodes spent 48, 51 and 50 µs per write with
groups and 55, 49 and 48 with partitions. Apply p99 was 39, 3.5 and 3.4 s against 1.3, 0.8 and 1.8 s, and only one of the six runs passed. The host withheld several times more CPU
during the runs with groups, and each of them directly followed another `peak`. Four runs at 200,000 writes/s on a shared machine gave the opposite order, 0.4 and 0.8 s against
1.9 and 4.6 s for the indexers. The suspicion was that late heartbeats end leases and the reassignments add load. In three runs that counted them, there were 0, 2 and 0 after the start.
