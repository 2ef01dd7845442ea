# Idempotency keys at the full write rate

## Problem

A shard kept its keys in a map that every flush stored, and refused the 100,001st for ten minutes: about 85,000 writes/s for a cluster. The refusal
did not use up the batch's sequence number, so the writes behind it in the gateway's session waited until their deadline. Each key also took a batch
of its own, and a session has 32 batches in flight, so five gateways at 20 ms could not have sent a shard more than 8,000 a second.

Ten minutes at 300,000 writes/s are 540 million records over three replicas, and 24 million on a shard that takes 40,000 a second.

## Options

Only the last was built. The others were rejected by this arithmetic.

| Option | Cost |
|---|---|
| Compact records in memory | 32 bytes each: 17 GB in the cluster. A flush of the hot shard would store 770 MB |
| Forget the oldest keys early | The hot shard's lifetime would be 2.5 s, and a later retry would apply twice without a sign |
| Only a Bloom filter for the older keys, and `outcome_unknown` on a hit | A new key is refused at the filter's error rate, and the filters still have to be stored incrementally |
| One Pebble database per node | Its durability would have to follow each shard's flush, and expiry would be a delete per key |
| **Sorted runs per shard, with filters as a cache** | Chosen |

The newest 4,096 records stay in the shard's state, so a flush never waits for a run, and a run is durable before any state names it. Filters have a budget per
node. Without one a lookup reads a block, so memory is bounded and no key is ever refused. From format version 2 on, a key is part of its transaction and
keyed writes share batches. A repeat must return its first position, so a result lists the transactions whose position is not the batch's.

## Measurements

`go test ./internal/storage/idempotency -run xxx -bench HotShard -benchtime 36000000x` is 15 minutes of a shard at 40,000 keys a second. On an overloaded
32-core EPYC (one run) it took 4.0 µs of CPU per key, merges and the kernel included, and ended with 16 runs and 38 MiB of indexes.

`bench hot-shard --consumers 30 --duration 20s`, with a client changed to give every write a new key, held 40,000 writes/s on the same overloaded machine (one run): write p50 9.5 ms, p99 31 ms, no failure, and a
ceiling of 194,000 writes/s. That is 1.7 million keys; only the package's benchmark reaches the steady state of ten minutes. In `peak` at 300,000/s, keys on every write made no difference that exceeded
the noise (15.6–16.9 cores against 12.9–19.1 for the other variants, on a contended host where all were overloaded).

## The fence

A write whose caller has given up is settled by a fence with its sequence number ([client.md](client.md)). The fence was a `check`, which needs `read`, and after its refusal the
client opened a new session, behind which the delayed write could still apply. Making only that `check` legal would have left the same hole for every other refusal,
such as a node that does not know a token yet. So:

- The fence is a delete of an absent key, which needs `write` on released nodes too. It takes the key of the write that waits for it, not of the abandoned one,
  which may be outside the token's prefixes.
- No refusal ends a session. The waiting write fails instead.
- The session for write-backs and the main one wait for each other's fences. Blocking `PutAsync` until the other session was settled would have been less code, but one unavailable
  shard would then have stopped the caller.
- A `check` without a condition needs only `write`, which protects released clients.

## Disk and memory per key

The figures are those of commit `8e7ec58`.

A key costs about 44 bytes of disk (twice that with a copy) and 1.6 bytes of memory per replica, for 10 to 14 minutes. The indexes of a node take at most a
tenth of `--memory-limit`; beyond that a write reads one block of each run that has none in memory. Once the records that are in no run take another tenth, a replica writes them to a run at 512 records instead of 4,096. Every read and the scrub verify the checksums, and a damaged run is replaced.
