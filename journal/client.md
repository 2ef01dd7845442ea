# The Go client: sessions, failure detection and Follow

The client must pipeline writes without applying one twice, say truthfully whether a failed write was applied, leave a dead node in under a
second, and be cheap enough that 3,000 of them fit in one process. The alternatives below were rejected by reasoning unless they have numbers.

## Writes that fail in a pipeline

A shard refuses sequence gaps, so a write that the caller gives up on leaves a hole that blocks everything behind it.

| Option | Result |
|---|---|
| Retry the abandoned write until it is answered | It can be applied long after its caller got a timeout, over another client's newer value. |
| Open a new session after every timeout | A delayed attempt in the old session can overtake a later write to the same key. Under overload every client also adds sessions to a bounded table. |
| **Reuse or fence the sequence number** | Chosen. |

After any failure the writer waits until every attempt in flight has ended, and then looks at the oldest batch. Batches that were certainly refused
give their sequence numbers back, so expired transactions can be removed and reported as not applied. A batch that may have been applied is sent
again unchanged. If nobody waits for it any longer, its content becomes a check that changes nothing: either the old attempt or this fence takes the
sequence number, and no old attempt can apply afterwards. A new session is needed only after `session_expired`, or when a permanent refusal meets an
uncertain attempt.

The client cannot know a token's prefixes, so one forbidden key can get a whole batch refused. Such a batch is split and each transaction retried alone.

A shed write-back would block the outside writes behind it in the same session, which matters for the gateway's shared client. A second session for all
write-backs would break issue order, so only synchronous write-backs use it, and only while no asynchronous write is pending.

Five faults were injected into the client's code to check the tests. Three were caught. One showed a missing test
(`TestUncertainWriteBehindRefusalMovesToNewSession`), and one showed a redundant statement, which was removed.

## Batching

A shard's batch stays open until its node's next message is built. With 32 or more transactions in flight, messages are a quarter of the write
latency apart, at most 5 ms; below that nothing waits. Holding each shard until its previous batch is answered would give larger batches but add up
to a whole round trip. It was not built, and is the next thing to try if the cost per `ShardWrite` matters.

`go test ./client -run xxx -bench PutAsync -cpu 4`: one goroutine, 250-byte values, a fake node in the same process that answers at once. The
machine (32 cores, AMD EPYC) had a load average near 50, so these are upper bounds. Six runs each:

| Shards | Wall time per write | Writes per message |
|--:|--:|--:|
| 1 | 0.38–0.44 µs | 2,600–2,980 |
| 512 | 1.03–1.36 µs | 1,140–1,380 |

512 shards miss the goal of well under 1 µs. A batch there holds two or three writes, and the profile is led by `memmove` and `shardWriter.add`,
probably because each batch's cache lines move between the writing, sending and receiving cores.

## Failure detection

Silence is counted in ticks of one 100 ms timer per client, not in elapsed time, so a pause of the client process counts as one tick. A node that fell
silent gets no request until it answers a probe. Otherwise the other replicas, which name the paused leader until the election ends, would send the
writer back to it for a second timeout. A connection that is still in its handshake is never reset, since that adds load to a node that thousands of
clients are dialling.

Three node processes, 9 shards, 30 synchronous writers and 4 followers; each node failed once per fault, on the same loaded machine. No write failed.

| Fault | Longest write | Longest gap between a shard's batches |
|---|--:|--:|
| SIGKILL | 155, 189, 299 ms | 160, 161, 252 ms |
| SIGKILL behind TCP proxies | 653, 653, 655 ms | 637, 647, 654 ms |
| SIGSTOP behind TCP proxies | 619, 667, 695 ms | 651, 673, 710 ms |
| Isolation by TCP proxies | 658, 685, 695 ms | 692, 705, 706 ms |

Behind a proxy a kill takes as long as a pause. The likely cause is that the proxy still accepts connections, so the peers wait for the election timeout.

## Doorbells

One stream per client feeds a table of the latest roots. A subscription is one byte per shard: clean, or the minimum undelivered depth. The client sends
no known doorbells when it reconnects, because they are as large as the first frame that they would save. The relay therefore takes none, and the client drops the roots that it already has.

Applying a frame of 512 doorbells and collecting them for one `Watch` allocates nothing and takes 9.7–16.5 µs (`BenchmarkFrame`, same machine), against
a goal of a few. A guess that whole-struct copies stalled store forwarding was not confirmed: copying by field took 16.0, 16.3 and 9.1 µs, alternating with
9.7, 12.2 and 16.3 µs for the original, so it was not kept.

## Follow

The first diff of each shard asks for the current root instead of waiting for a doorbell. That refuses a bad cursor on an idle shard, and lets catch-up
proceed without a relay. Pages start at the shard's first follower, so identical requests share one cache and stay off the leader.

Requested pages reserve their size from 8 MiB. A read that retried in place would keep its reservation, and 128 unavailable shards would stop all
others, so it fails after one pass over the replicas and joins the end of the queue.

Cursors are reloaded only while no handler runs. A reload that overlapped a handler could return a cursor from before its commit, and repeat the batch.

`AllowResnapshot` is off by default. A handler that ignores the snapshot signals would keep deleted keys without any sign, which is worse than stopping.

## The resulting timeouts

| Event | Reaction |
|---|---|
| A connection breaks | The next replica or relay is tried at once. |
| A node with unanswered requests is silent for 0.7 s | The connection is closed, and the node is avoided until it answers a probe. The limit doubles, up to 5.6 s, while the node answers no request. On Linux, a connection that still receives bytes is not silent. |
| A node leaves a write unanswered for 5 s | The write is sent again. On Linux, the time counts from the end of its upload. |
| A relay is silent for 0.9 s | The next relay in the client's ranking is used. Each silent relay within 15 s lengthens the limit for the next: up to 1.8 s on a working stream, and 7.2 s on a new connection. After 0.9 s without a first frame another relay is asked as well, up to a majority of them, and the limit is multiplied by the number of such attempts. |
| A relay's frames arrive over 1 s late for 0.5 s | The connection is closed, and the next relay is used. A frame confirms its shards for 1.5 s from when the relay built it, also across a pause of the client. |
| A relay reports stale shards | Another relay is asked for those shards: within 0.5 s if it hosts many of them or most shards are stale, and otherwise after 4 to 8 s. Each shard comes from the best-ranked relay that confirms it, so a client that reaches both sides of a partition has all. While none confirms them, the streams of the first kind stay open, the next relay is asked 0.2 s later, and other nodes every 4 to 8 s. |
| The socket of a silent stream has unread bytes | The process is short of CPU, so the silence is counted from zero. This needs the default dialer. |
| A replica lacks a delivered root for 250 ms | It refuses the page, and the shard's pages come from another replica for 5 s. If that needs a new connection, the first is asked once more. |
| The cluster adds a relay, or a failed one returns | The clients that hash to it move there within about 7 s, or later after failed attempts. Each reads the old relay until the new one has confirmed every shard, so no doorbell is late. |
| A replica's [pushes](../docs/architecture.md#a-push) stay 0.5 s behind the doorbells | The shard is read in pages, from the next replica. |
| A connection is unused | One without a stream closes after 2 s. A client with more than 16 streams closes idle ones after 3 s, or 60 s if their last request was a write, or a page request to the first replica tried. |

A write to a congested node fails unsent 650 to 900 ms before its deadline, or after a third of its timeout if that is later. The write buffer has 64 MiB, 16 MiB per shard, and a further
32 MiB for shards with short queues, so that unavailable shards do not block small writes to the others. On Linux the client works with round trips of up to 3 s.
A root that has waited for longer than the retention margin, as in a paused process, is delivered only once a relay confirms it.
