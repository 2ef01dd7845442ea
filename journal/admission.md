# One admission mechanism

## Problem

Seven pacers each had their own signal: the governor, the catch-up throttle, the proposal budget, the flush pacer, the doorbell dispatcher, the gateway's
pause and the client's message pacing. Their faults came from those signals:

| Fault | Cause |
|---|---|
| After a restart, catch-up fell from 8 workers to 1 at a steady commit latency of 20 ms | The baseline was read before the first commit, so it was 0 |
| At a steady 10 ms the batch window was 0 with 99 nodes and 42 ms with 100; at 35 ms every interval was at its maximum | Absolute latency stood for load |
| A node that leads nothing never throttled | Only leaders saw commits |
| A caught-up HTTP follower was seconds late beside 1,000 HTTP snapshots, and was told nothing | All streams of a gateway were one consumer, and nothing bounded their encoding |
| Twice the capacity ended in `outcome_unknown` | Queues were bounded in bytes (256 MiB a node, about 5 s), and the client sent writes that were about to expire |

## Design, and the options

**Signal.** Each path subtracts its own windowed minimum, and a node averages the excess. One minimum per node was rejected on paper: a shard with a
near quorum would make a shard with a far one look loaded. The commit stage alone misses followers, and the local stages alone miss queues in the network, so the signal is the
larger of the two. The price of any windowed minimum is that a longer path counts as load for 10 to 20 s.

**Intervals.** The proposal budget, the dispatcher and the gateway's pause all turned out to be "4,000 messages a second, up to a cap". They are now one
function. The window of large clusters became its general form: the cost of a message grows up to 32 times with the delay, so a node with one busy shard batches too.
The terms for more than 8 relays and for the number of feeds are gone, without a replacement.

**Bulk share.** Additive increase and multiplicative decrease drives the delay to its target, and so falls to the minimum whenever the writes alone
exceed that target. The share is instead a function of the delay, without state. Fractions of a core are a duty cycle.

**Writes.** Refusing at the node costs a round trip and a retry per session, and 64 writers have 32,768 sessions. So the queue stays in the client, behind a
window per stream, and the node's refusal is the fallback for old clients. Three versions of the window were simulated, with three clients that start a second apart on one FIFO node:

| Window | Longest latency, ms | Shares of 2,000 writes |
|---|--:|---|
| Bytes answered within the lowest latency plus 100 ms | 437 to 552 | |
| The same, and a late answer counts less | 337 | 138, 355, 1,507 |
| **The same, within the TCP round trip plus 150 ms** | under 300 | over 400 each |

Two wrong guesses. A client's answers arrive in bursts at the node's whole rate, so each sized its window for the whole node. And a client that starts during an overload
takes the standing queue for distance, and displaces the others; the kernel's minimum round trip does not have that fault.

**Memory.** See [stalled readers](stalled-readers.md).

## Counts

The count is of tuning values in the code that decides when work runs or is refused: named constants, and literals other than 0 and 1 that are not unit conversions.

| | Before | After |
|---|--:|--:|
| Governor; controller with its baseline | 16 | 13 |
| Catch-up throttle and pools; scheduler and cost estimates | 8 | 7 |
| Batch window and publish interval | 6 | 7 |
| Flushes | 4 | 2 |
| Dispatcher and gateway pause | 9 | 3 |
| Client pacing; write window | 6 | 5 |
| **Pacing** | **49** | **37** |
| Memory held for clients, which now covers uploads and reserves before reading | 9 | 20 |
| Signals | 5 | 1, and the client's window |
| Rules that depend on the number of nodes or relays | 4 | 0 |

With the 6 values of the pushes that was a net gain of 5, from 58 to 63. A second pass made it a net loss of 5:

| Change | Values |
|---|--:|
| The pool of live pages is deleted, with its reference counts: pushes carry nine tenths of the live diffs | -2 |
| The page service has no defaults of its own, and one threshold instead of two. Its limit and the gateway's read-ahead are fractions of the client budget | -4 |
| Values that repeated another now refer to it: two sizes of a page, the size of a long diff, a consumer's two limits, the overheads of a request and of a stream, and the longest sample | -7 |
| The write window keeps no mean latency. A write waits for a third of its timeout | -1 |
| [The window for bulk pages](bulk-window.md) | +4 |

| Mechanisms | |
|---|---|
| Removed: 10 | Governor, catch-up throttle, proposal budget, flush pacer, the dispatcher's budget, gateway pause, client pacing, scan slots, the node's read-ahead, the pool of live pages |
| Added: 8 | Controller, scheduler, write window, bulk window, send slots, pushes, the guard of uploads, and reservations in the budget that replaced the limit on stalled readers |

Two further removals were undone. Without the bound of two thirds in the eviction, the tests of stalled readers failed, in one run. The gateway's 256 MiB of unanswered writes is a released limit.

Later changes have undone that loss. [The rules for saturation](write-rounds.md#at-saturation) add 4 values. [The store](storage-costs.md) paces its flushes by itself again, and slows writes
by its backlog, with 6 more. That makes 63 values against 58, and 9 mechanisms removed against 9 added.

## Measurements

Each figure is one run. "Before" is 8618c2c with the new workloads. "After" includes the other changes to the write path and the pushes, so no gain of this mechanism alone is known,
and the change to the flushes was not measured by itself.

**Distance.** Three machines of 6 cores in three zones, 128 shards, `peak` at 30,000 writes/s with 600 consumers. The network's floor was a round trip of 3 ms.

| Round trip between zones | Batch window, ms | Queueing delay, ms | Write p99, ms | Doorbell p99.9, ms | Node cores |
|---|--:|--:|--:|--:|--:|
| 2 ms, before | 20 | | 65 | 115 | 7.3 |
| 2 ms, after | 20 | 4.9 | 60 | 184 | 5.7 |
| 10 ms, before | 30 | | 93 | 148 | 6.7 |
| 10 ms, after | 20 | 4.4 | 84 | 215 | 5.7 |

The signal no longer follows the distance. The price is in the doorbells: at this small delay, 200 subscribers of a relay get a tick of 110 ms instead of 50.
A repeat on the later code, with machines of 2 cores and 8,000 writes/s, had a mean commit of 9 ms at a round trip of 2 ms and of 18 at 10 ms. The median queueing delay was 6 to 10 ms at both.

**Overload.** Three nodes of one core each, which complete 75,000 to 90,000 writes/s when saturated. 180,000/s were offered for 7 s, with a deadline of 900 ms.

| | Acknowledged | Refused | Unknown | Refusal p99, ms | Write p99 before; from 2 s after, ms |
|---|--:|--:|--:|--:|--:|
| Before | 40,982 | 599,515 | 644,380 | 1,737 | 238; 1,212 |
| After | 576,711 | 663,875 | 49,509 | 1,024 | 158; 324 |

The unknown 4% were sent, and took more than three times the mean latency. At full scale on 32 cores, 1,500,000/s could not be offered: the load generator was 870 ms late, so the
run says nothing about the nodes.

That guess, a longer tail, was half of the cause. The other half was the window's additive term: 64 clients of 64 KiB keep 4 MiB queued on a node, about 500 ms of its work. It is now 16 KiB, and a write is
refused 650 ms before its deadline instead of three mean latencies. Three machines of 2 cores, with 160,000/s offered for 6 s:

| | Completed per second | Unknown | Refusal p99, ms | Write p99 before; from 2 s after, ms |
|---|--:|--:|--:|--:|
| Three mean latencies, 64 KiB | 70,042 | 8,302 | 967 | 172; 184 |
| **650 ms, 16 KiB** | 78,509 | 183 | 623 | 205; 203 |

On a busy machine with nodes of one core, the new rule alone left 4,739 unknown, and none with 16 KiB. A write that is sent and then outlasts its deadline can only be unknown.

The window has a price. Above 150 ms of latency, whatever the cause, it shrinks to 16 KiB plus one turn of a shard, at most 1 MiB. One client then writes about 1 MiB per round trip to a node, where it wrote 8 MiB per shard.

**A live HTTP follower beside 1,000 HTTP snapshots**, with 90 writes a second for 10 s:

| Set-up | Before: lag p50; p99; delivered | After |
|---|---|---|
| One node on 6 cores, loopback | 960; 4,169 ms; 656 of 889 | 73; 149 ms; all |
| Three machines; the snapshots saturate the node's link | 1,541; 2,509 ms; 382 of 916 | 287; 1,447 ms; all |

On the later code the first set-up gave 77; 161 ms, and delivered all.

Two earlier runs of the second set-up had a p50 of 0.6 and 5.6 s, before a gateway's catch-up pages had a stream of their own. In the slower one the follower was being pushed to, so
the congested link is the likelier cause, and that change has no gain that is established. No rule here shares a link.

**Storm and catch-up**, on 32 cores of a noisy host, with 3 million records and 18 s of dropping out:

| `storm` | First doorbells, s | Caught up, s | Write p99 before; during, ms | Apply p99 of those that stayed, ms |
|---|--:|--:|--:|--:|
| Before | 6.0 | 6.9 | 74; 190 | 502 |
| After | 2.9 | 4.9 | 58; 158 | 421 |

The write tail misses its bound of twice the steady one. The load and the nodes used 25 cores, and the generator's own lag had a p99 of 28 ms.
In `catch-up`, one consumer took 0.12 s. The 300 consumers at different roots had not finished after 16 s, with 14 cores in the nodes and a write p99 of 53 ms. They share no pages, and at that point had used 235 CPU-s of the nodes, where 5 s of all 32 cores are 160.
A profile at scale 0.3 has 23% in reading pages, 10% in compressing them and 14% in gRPC's writer. The write tail is partly this mechanism's own: bulk work settles at a delay at
which even a few writes get a batch window.

## Open

- A replica sees all streams of a gateway as one consumer. They share their gateway equally, but together get the share of one Go client.
- With all displays on HTTP at 300,000 writes/s, one run failed with an apply p99 of 2.4 s. Its processors waited 236 s for the host in 35 s. A later run at 200,000/s passed.
  At a fifth of the scale, HTTP displays were as late as Go consumers (573 and 549 ms on a busy machine), and the gateway took about 3% of a node's CPU.

## The resulting rules

The figures are those of commit `8e7ec58`.

A node has one overload signal, its **queueing delay** (`rootdiff_queueing_delay_seconds`): how much longer commits, log syncs and applies take than
their minimum of the last 10 to 20 s. Distance and slow hardware do not raise it, and it works on a node that leads nothing. Up to 3 ms a node counts as
idle, and from 28 ms as fully loaded. The rules are the same at every cluster size. Work yields in this order, and replication never does:

| Work | Rule |
|---|---|
| Merges and repairs | Sleep for up to three times their work while the node is loaded or long diffs wait, unless their backlog is urgent |
| Long diffs, snapshots and scans | Get 3/4 of the cores, halved for each further 3 ms, and at least half a core. Consumers share them by time, and so do the streams that a gateway encodes |
| Live diffs, frames, roots and entries | Are batched for longer, as below |
| Writes | A Go client keeps a sixth of their timeout in flight per node, from 150 to 400 ms and 150 ms in a bulk load, and holds the rest. A shard refuses further ones while its oldest has waited for 500 ms, and write-backs from 250 ms. It also slows them while flushes or merges are behind |

Entries, roots and frames have a high fixed cost, so each kind has a budget of 4,000 a second per node, which shrinks as the delay grows.
From a delay of 20 ms on, the longest intervals grow in proportion to it. From a batch window of 40 ms on, a Go client sends its gets with its writes.

| Interval | Quiet | Busy | Short of CPU or disk |
|---|--:|--:|--:|
| Batch window of a shard | 0 | 20 ms | up to 80 ms |
| Between two roots of a shard | 0 | 25–60 ms | up to 240 ms |
| Between two frames or pushes of a subscriber | near 0 | 100 ms | up to 230 ms |
