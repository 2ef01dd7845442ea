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

## Measurements

