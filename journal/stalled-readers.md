# Stalled readers

## Problem

A client that requests data and never reads it was limited only by its connection's 1,024 streams. Reading the code found three holders:

- The gateway's embedded client always reads, so the page budget of [catch-up admission](catch-up-admission.md) never saw a stalled `Store` or HTTP stream.
- `SendMsg` returns once a message of any size is queued. The page budget released its bytes then, and values read through `Exchange` had no budget per node.
- grpc-go keeps a finished stream's queue until the client reads or resets it. The 2-minute send timeout did not free it, and an unread `Get` stayed for ever.

## Options

| Option | Verdict |
|---|---|
| A semaphore of streams per node | Stalled streams take every slot, which is the `diff-slot-hog` failure. Not built |
| Smaller pages under pressure, as `Exchange` has | A page holds at least one change of up to 2 MiB, so it is no bound. Kept as the first stage |
| End the streams that stalled first | Leaves gRPC's queue. Not built |
| **Close the connections that stalled first** | Frees everything, the kernel's buffer too. Other calls on that connection fail with it |

An empty buffer at the end of each encoding reports, through its pool, when gRPC has written the message. A stream counts only after 250 ms without
progress: the gateway's read-ahead is a fixed estimate of 3 or 8 MiB, and charging it for every send would disconnect healthy followers of small batches.
So the limit can be exceeded by what a node produces in 350 ms.

## Measurements

The load of `test/stalls`: one node with `--memory-limit 256MiB`, hence a limit of 64 MiB, and 200 connections with one unread request each.
Growth of the live heap after 4 s, and a healthy consumer's small diff right after the last request. One run each, on six cores shared with compilers.

| Unread request | Before, MiB | After, MiB | Small diff before: Go client, gateway, ms | After, ms |
|---|--:|--:|--:|--:|
| gRPC `Diff` | 416 | 24 | 35, 288 | 8, 8 |
| gRPC `Follow` | 599 | 25 | 5, 190 | 11, 6 |
| gRPC `Get` of 1 MiB | 202 | 65 | 1, 3 | 1, 3 |
| HTTP diff | 229 | 19 | 1, 201 | 1, 24 |
| HTTP follow | 240 | 31 | 17, 136 | 2, 70 |
| `Exchange`, 8 pages and a value | 641 | 64 | 1, 10 | 1, 10 |

The times follow the machine's load: another run of the new code had 566 ms through the gateway while the HTTP diffs were still filling their sockets,
and 2 to 32 ms in all cases once they had stalled. `Exchange` first kept 128 MiB, because the release callback retained each value beside its encoded copy.

## Open

- All gateway streams of a node are one consumer to the page scheduler, so a small diff can wait behind the pages of large ones that are being read.
- An idle stream holds no response and is not counted. Only the limits on connections and their streams bound its goroutines.

## One budget, charged before the read

The limit above counted only stalled responses, after the fact. With `--memory-limit 1GiB`, 3,000 slow uploads took a node to 2.4–3.9 GiB, and slow followers that then
disconnected to 2.4–4.7 GiB. By the code, the unanswered requests of an ended follower also kept all its pages alive, and one small page kept its whole message.

Requests now reserve before they read, and the eviction above runs only while the budget is short. Both open points are closed: a gateway's streams share the
budget and the [scheduler](admission.md) by consumer, and an idle stream is charged.

| Option | Verdict |
|---|---|
| Reserve a follow's whole read-ahead of 8 MiB | 32 followers would fill a budget of 256 MiB. A follow reserves per page |
| Reserve the largest value for each get | Gets that wait for an unavailable shard would fill it. A read that proves too large is discarded, and repeated with its size |
| Grow a reservation by waiting | Requests that each hold half deadlock. Hence the same discard |
| Charge a gRPC upload only once it has stalled | Built first. A burst of 3,072 reached 2,023 MiB, since gRPC had buffered them all by then |
| Reserve 1 MiB at the headers of each gRPC write | A client may send 1,000 headers before their messages. Only a connection's first unfinished call reserves that |

One node, one run each. The first two columns are the peak heap with 768 slow clients and a limit of 256 MiB, and the last the peak RSS with 3,072 and 1 GiB.

| Slow clients | Before, MiB | After, MiB | After, at 1 GiB |
|---|--:|--:|--:|
| HTTP uploads | 918 | 229 | 920 |
| Chunked HTTP uploads | 972 | 189 | 928 |
| HTTP followers | 326 | 220 | 1,038 |
| gRPC uploads, 3 ms apart; at 1 GiB all at once | 829 | 165 | 789 |

A message of the routed protocol is a transfer from its header to its last byte. `RecvMsg` cannot tell an idle stream from a stalled upload, and a socket's
byte count includes other streams, pings and TLS. So `rpc.GuardReceives` reads the header and the payload from gRPC's transport stream. The cost is a
dependence on three undocumented methods, which a test compares with `RecvMsg`.

The guard covers every stream on which a client sends several messages. gRPC documents no way to do it:

| Documented means | Why not |
|---|---|
| `MaxRecvMsgSize`, and the flow-control windows | They are the same for all methods of a server, and a window grows to the size of the message that is being read |
| A `stats.Handler`, a codec, an interceptor | Each sees a message only once it is complete |
| Parsing HTTP/2 frames in a wrapper of the connection | Not built. It is exact, but must also parse the node's own frames to see a stream end, cannot refuse one call alone, cannot tell a peer from a client without HPACK, and loses gRPC's pooled read buffers |

If gRPC removes a method, every such stream fails with an error that names it, and so does the test.

Not charged: such a message of up to 32 KiB, and a leader's pending writes, which have their own limit of 256 MiB.

## A small write beside stalled followers

`TestSlowClientsKeepTheNodeWithinItsMemoryLimit` failed once: with stalled HTTP followers, the node held 66.65 of 67.11 MB, and refused a small gRPC `Put`, which reserves 1 MiB before its size is known and cannot wait.
Readers' reservations stop at seven eighths, but charges for bytes that are already allocated do not. Such writes now get a sixteenth of the budget even when it is full. The test is unchanged, and a unit test covers the rule.
Keeping the readers' charges below their ceiling would be the more general fix, and was not tried.

## The resulting rules

Request bodies, unanswered writes, values, pages and unsent responses share one budget, `rootdiff_client_memory_bytes`. A request reserves
its bytes before the node reads them. Small requests and live diffs go first and have an eighth of the budget to themselves. Among the
others, the consumer that holds the least goes first. Small writes get their eighth even while unsent responses overfill the budget.
The size of a request includes 256 bytes for each operation, range or other nested message.

| Request | Reserves | If that does not fit |
|---|---|---|
| HTTP write | Its body. The operations of a batch are then added, even beyond the budget | `overloaded` after 750 ms |
| gRPC write | 1 MiB until its message has arrived (4 KiB while another on its connection has not), then its size. One that stalls on the way counts at its announced size | `overloaded`, once such writes hold a sixteenth of the budget |
| A message above 32 KiB on a Go client's stream of requests or push subscriptions | Its size, until it has arrived | Above 64 KiB, `overloaded` if such messages alone hold 7/8 of the budget. That ends the stream, and the client retries on a new one |
| HTTP headers beyond 16 KiB | 24 times their size, until they end | Beyond 37 KiB, the connection is closed |
| Any other request above 32 KiB, or such HTTP headers | Its size, until it is answered. For streams and headers, within the half for streams | `overloaded` |
| Range read | Its encoded request, then 3 MiB, plus 256 bytes and twice the bounds of each range | `overloaded` after 5 s. Above 32 KiB, at once if others wait, and their decoded requests would exceed half of the budget, or 5/8 together with the streams |
| Shard list | 4 KiB per shard | `overloaded` after 5 s |
| Get | Its value | `overloaded` after 5 s |
| Scan | 32 MiB, or 6 MiB with a `{tag}`. A value that exceeds its shard's part of that uses the eighth for reading ahead, or else is read again in its turn | `overloaded` after 5 s |
| Diff | 128 KiB, and 3 MiB if it has several pages. The pages that all long diffs request further ahead share an eighth of the budget | Waits |
| Watch, follow | 32 KiB and 384 bytes per shard, plus what its cursors hold beyond 64 bytes of prefixes, and long keys. A group member has three cursors per assigned shard. All streams get half of the budget | `overloaded` |
| Follow | Each page | Waits, and sends heartbeats |

A client is stalled if it has completed no read or write for 250 ms. While the budget is short, those that stalled first are ended until
the rest hold about half of it: an HTTP upload or a gRPC call whose request is incomplete gets `overloaded`, and any other connection is closed, with all its calls.
`rootdiff_stalled_reader_disconnects_total` counts them.

Once a Go client's writes have arrived, they leave this budget and have their own limit of 256 MiB per node. While the unsent values of Go clients exceed a quarter
of the budget, each client gets one value above 32 KiB at a time from the node. An idle client is never stalled.

Unanswered `Store` and HTTP writes may take at most 3/4 of the budget at their decoded size. Connections beyond the limit are closed at once on the HTTP port, and at their first call on
the gRPC port, which has room for an eighth more so that nodes can always connect. When that is used up too, a new connection replaces the oldest that has made no authenticated call.
