# Pushed diffs

## Problem

A consumer that has caught up paid for a doorbell, a request, a read and a response in every tick, for every shard that it follows. `peak` made over 100,000 such
diffs a second. In a profile of the five nodes at 300,000 writes/s, serving them took 1.3 cores on the streams' goroutines and 0.5 in the workers, and the load's
clients spent 0.45 cores on sending the requests. Each diff also waited for a second round trip, and for a follower that had yet to publish the doorbell's root.

## Options

| Option | Verdict |
|---|---|
| Changes ride in the relay's frames | Not built. Every relay would receive every change: 90 MB/s each at peak, whatever the cluster's size |
| A page request that waits for a change | Not built. It still costs a request per diff |
| One stream per node for doorbells and pushes | Not built. With 5 nodes it would merge about 21,000 of 64,000 messages a second, an estimated 0.5 cores. But each cohort of the relay's tick would read its own diffs, an estimated 0.4 cores, and a slow read of old values would delay doorbells. With 70 nodes and 8 relays nothing merges |
| Push from the leader | Not built. It would save the round by which a busy follower learns of a commit, 20 to 80 ms. But thousands of followers of one hot shard would then load the node that commits it |
| **A separate stream, from the replica that serves the pages** | Chosen |

## Design decisions

- **One read per shard and tick, for the union of the prefixes.** Changes are in key order, so a subscription's part is a few byte ranges, found by binary search. A lone
  display reads only its prefix, and an unfiltered subscriber makes the read complete, with no threshold between the two.
- **Every unusual case ends the subscription.** The node has no retry, no queue of roots and no `resnapshot`. Pushes cannot be merged without old values, so a slow consumer
  must leave them to get a net diff. A shard subscribes only after a one-page diff during which no newer doorbell arrived, which a slow consumer never achieves.
- **No heartbeats.** They would double the messages of an idle cluster. The doorbells tell the client what a push stream owes.
- **An empty push waits up to 250 ms.** A display's prefix matches nothing in most ticks at low rates, and each batch costs the consumer a transaction.
- **The tick follows the number of pushes, not of streams.** A gateway has one stream per node, but sends an HTTP message for each push.

## Results

`bench peak --records 3000000 --duration 15s --rate 300000` with profiling, 5 nodes and the load on one machine of 32 threads, three alternating runs of the commits
before and after. The machine was saturated in all six, so the saved CPU time went into shorter intervals, and the totals are the same.

| | Pages | Pushes |
|---|--:|--:|
| Apply p99 of the worst shard, ms | 1,704, 1,131, 713 | 786, 614, 557 |
| Apply p50 of the displays, ms | 397, 287, 252 | 240, 219, 205 |
| Write p99, ms | 1,024, 426, 256 | 260, 186, 135 |
| Doorbell p99.9, ms | 860, 573, 426 | 582, 463, 455 |
| Runs that passed | 1 | 3 |
| Nodes, cores | 17.1, 17.3, 17.3 | 17.2, 17.0, 17.3 |
| Of which reading and dispatching live diffs | 1.8 | 1.55 |
| Of which all other work of `Exchange` streams | 1.15 | 0.8 |
| Load, cores | 10.4, 10.6, 10.2 | 10.1, 10.4, 10.4 |

**Wrong guess: the reads were the fixed cost.** The number of reads fell about tenfold, but their time by a seventh. In a later profile 57% of it was `loadBlock`: the billing
fleet's old values, one `pread` and one decompressed block per change. That follows the writes, not the consumers. What remains per message is the system call, for 3,000
doorbell frames and about as many pushes per tick.

## Faults found on the way

- **HTTP displays were 85 ms behind Go displays** (apply p50 315 against 231 ms, one run on a busy machine). The gateway paces a stream with a token bucket, and charged
  heartbeats to it. Pushes arrive at exactly the bucket's rate, so it stayed empty and each batch waited up to a tick. Heartbeats are now free.
- **Followers converged about 0.8 s later after a 7 s partition of 1,000 nodes** (1.9 to 2.9 s against 1.1 to 2.1 s, on a starved machine). The cause is inferred from the code. A follower that pulled
  had requests outstanding when the partition began, so it replaced the connection during the outage. One with pushes had none, but its cancellation left unacknowledged bytes
  on the connection, which was in TCP's backoff at healing. A subscription that ends as late or stale now probes its node with an empty diff.

## When a follower returns to pages

The figures are those of commit `8e7ec58`.

| The node finds | The client finds |
|---|---|
| A diff above 256 KiB, or a read error | Four pushes of a shard waiting for the handler |
| No quorum confirmation for 1.4 s | A subscription that stays 0.5 s behind a doorbell |
| A message that was not sent within 0.5 s | A stale shard, or a minute without a push |
