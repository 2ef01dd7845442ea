# Stored cursors: exclusive leases, and takeover for a fenced sink

Options without figures were rejected by reasoning and not built.

## Problem

A group whose cursors the cluster stores passed a silent member's shards on after 2 s. That member could apply its last batch after its successor, and
a rewind repaired the copy only if the member lived to report it (K1). Each further case added state: former leases, open leases, final receipts, a
horizon for rewinds. Four more bugs came from that state (connectors-12, 13 and 14, hold-2).

No coordinator can stop a paused process from writing to another system. Either nobody else gets the shard, or that system refuses the write.

## Options

| Option | Verdict |
|---|---|
| Rewind after every takeover, again and again | No delay is long enough for a paused process |
| Give every batch a version, and keep the takeover | A sink that ignores the version would be worse off than with rewinds |
| Never take over | Event consumers, for which a late batch is only a repeat, would lose their failover |
| **Exclusive by default, takeover for a sink that declares a fence** | Chosen |

The default trades availability for a right copy, so the wait is loud: other members, `consumer list`, `status` and an alert print the command that ends it.
`status --check` still passes, because a consumer's fault should not stop a rolling restart of the nodes.

## A lease that does not expire

With a timeout, any mistake healed in 2 s. Without one, each lease that is granted to nobody needs an operator. Most of the work was finding those.

| Case | Rule |
|---|---|
| The answer with a grant is lost | A heartbeat has the number of answers that its process has adopted. With the grant's number the lease is sent again, and with a higher one it is free |
| A heartbeat waits in one node's batch while the last one overtakes it through another | The coordinator remembers ended processes. A new coordinator does not, so that rare case waits, loudly |
| A delayed join of a killed process would replace its successor | A join must name the process that it replaces, which takes one more round trip |
| `Close` ended the last heartbeat | `Close` waits up to 1 s for members |
| A stopping node closed its listeners before its streams had left | It ends them first. A test that restarted each node in turn hung before that |
| A stream that closes always has batches in flight | The consumer can declare its departure with the read right, instead of asking an operator |
| A proxy renews the membership of a paused consumer | After 5 minutes without a confirmation it is reported like a dead one, and can be removed |

Shards that wait are left out of the balance, so a restarted member gets its own shards back and no others move.

`member` already meant "has its own cursors" over gRPC and HTTP, and such a member's first request has no cursor either. So a generated ID has a form that
implies stored cursors, and a chosen ID needs `store_cursors`. Members with their own cursors can no longer share a group with the other kinds, since
they would take exclusive shards.

## The root of a snapshot

A fenced sink needs every change after the stored cursor, so a snapshot's root must be stored before its first batch, and successors must use it.

| Option | Verdict |
|---|---|
| Commit it just before the handler call | One commit per shard in series. At 20 ms for the node's batch alone, that is over 10 s for 512 shards |
| Let the coordinator choose it | It knows generations, not roots |
| Let a successor choose a new root | Right only if the sink has a minimum version. Without one, 24 of 200 model runs ended with a wrong copy |
| **Commit it before the first request, for all shards concurrently** | Chosen, for both kinds of group |

A new HTTP member was caught up on 512 empty shards after 0.60–0.71 s, against 0.54–0.57 s at 8e7ec58 (three alternating runs of three groups, on four busy cores).

Two wrong guesses, each found by an existing test. A committed root is not usable twice: after a handler error the consumer may have confirmed the first
snapshot, so the second must commit the root again. And the root looked like a confirmed cursor, so a group that had applied nothing had no lag.

## How well the model finds faults

`TestCopyEndsEqualToTheRoot` loses, delays and reorders requests, and replaces coordinators. Its first version let members expire so often that few read
anything, and it missed the successor's new root. With pauses in place of large clock steps, 200 seeds for each kind of group gave:

| Planted fault | Failed runs |
|---|--:|
| An exclusive lease passes on when its member expires | 46 |
| A successor snapshots a new root | 24 |
| An ended lease does not wait for its confirmation | 2 |
| A delayed heartbeat frees a lease that was granted after it | 1 |

It now runs 600 seeds.

## What remains

- A fenced group reads pages, since pushes lack reverted keys. That cost was not measured.
- If all disks go back in time, the stored cursors and versions go with them. A running member notices while the shard is below what it has delivered. A stopped one cannot.
