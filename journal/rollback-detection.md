# Detecting that the cluster has gone back in time

## Problem

All nodes were restored from disk images of one instant. The shard went from (5, 220) to (3, 4), and `status` was healthy. A running `watch` and
`follow` kept the lost state, delivered no new write and listed no stale shard (stress-4). No node can detect this restore, so the clients must.

The cause is one rule that three layers share: **keep the highest position, and let any source confirm it.** The relay's table, the client's hub
and each follower all do that. Writing the test showed a fourth victim: the client's session was ahead of the shard's, so every later write to that
shard was refused as a sequence gap until its deadline.

## Options

| Option | Result |
|---|---|
| Take any lower root, and let subscribers verify it | Lower roots are normal while a client reads two relays. Each would cost a linearizable read per subscriber. Not built |
| A root read by the hub when only lagging relays confirm a shard | Exact, but it adds up to 512 reads per client at a change of relay, just when relays are overloaded. Not built |
| Treat a lagging source as not confirming | On busy shards each of two sources is behind half the time, so the planner would alternate. Not built |
| End all subscriptions, as for another cluster ID | `AllowResnapshot` could not continue, and intact shards would be read again. Not built |
| **Compare times that both layers already have** | Chosen |

## Decision

A confirmation says that a root was current at a time. A root that arrived before that time was committed before it. If the confirmed root does not
cover it (`Root.Covers`), the two statements contradict each other, and the shard has lost a root. This costs no message on a healthy cluster.

- A relay knows each confirmation's time, and replaces its root in the same step.
- A client knows only that the confirmation is at most `staleLag` old. It forgets the root, and restarts its streams to get every root again.
- A watcher verifies a root that the hub's does not cover, as it did for a cursor. A follower asks for a diff to the current root, and the shard decides.
- A false alarm costs one read, because only the shard answers `resnapshot`.
- A shard that is asked to continue a session beyond its last sequence, with that sequence acknowledged, answers `session_expired`.

A wrong guess: fixing the hub is not enough. A push or a first page takes a follower ahead of the hub. If the image is from between the two, no
doorbell ever goes back. So a follower that stays ahead for `staleLag` asks the shard.

## What remains

If the restored shard passes the lost position before a watcher reconnects, the watcher gets an ordinary doorbell. Its prior root is lost, and the diff
from it gets `resnapshot`. A consumer that was stopped during the restore finds out from its stored cursor. A cursor that the cluster stores goes back with the cluster.
