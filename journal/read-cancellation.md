# Cancelling and charging reads

## The problem

The routed protocol had no way to withdraw a read. Callers that time out and retry add reads faster than a stream can deliver large values, so the backlog grew to 65,536 per stream, and each waiting read
held a goroutine that no budget counted. See [audit-1](bugs/audit-1-abandoned-reads-block-later-reads.md) and [audit-2](bugs/audit-2-waiting-gets-exceed-memory-limit.md).

## Options

Only the last was built. The others were rejected by reasoning.

| Option | Judgement |
|---|---|
| A small window of reads in flight, in the client | A value's size is unknown before its read. Small values need thousands in flight, and a thousand large ones are still 1 GiB. One shard without a quorum would also fill the window for all others |
| Stop sending while many abandoned reads are in flight | The same shard would stop the stream |
| A deadline in each read | HTTP callers that disconnect have none |
| Name the abandoned reads to the node | The backlog is that of the callers who still wait, whatever the sizes |

## The design

- The client's monitor, which ticks every 100 ms anyway, finds the sent reads whose context has ended. A timer or `context.AfterFunc` per read would cost every get.
- A cancelled read still gets one response, and counts as outstanding until then. Otherwise callers with short timeouts would keep the silence detector from ever noticing a paused node.
- The node only marks the read, and answers it when its turn comes. That needs no removal from the queues of keys and pages.
- The stream's reader used to wait while the client did not read responses. The backlog would then sit in the transport, in front of its own cancellations. It now waits only while memory is short.
- A client has at most 16,384 reads in flight per stream, so that a burst waits in the client and does not end the stream.
- Arrived requests are in memory already, and a paced stream runs on its connection's reader, so they cannot wait for a reservation. They are charged, in steps of 64 KiB to spare the budget's mutex.
  Above a quarter of the budget, streams with a charge get `overloaded`. At half, one that does not read its refusals ends. A gateway's streams are exempt, since their requests have reservations.

## Cost

Calls per second of one Go client on three nodes with 16 shards, all on three cores of a busy machine. Three alternating runs of 2 s; "after" includes the log's [path check](bugs/combined-11-write-into-deleted-log-file.md).

| Call, value size, callers | Before | After |
|---|---|---|
| Get, 100 B, 1 | 2,808; 2,745; 2,851 | 2,674; 2,437; 2,774 |
| Get, 100 B, 512 | 85,674; 75,408; 82,049 | 80,318; 77,965; 106,112 |
| Get, 30,000 B, 64 | 10,331; 9,916; 9,976 | 9,607; 9,081; 11,144 |
| Get, 1 MiB, 16 | 832; 864; 723 | 863; 849; 838 |
| Put, 100 B, 1 | 715; 703; 717 | 657; 557; 572 |
| Put, 100 B, 512 | 59,238; 43,376; 58,612 | 39,304; 44,687; 57,566 |
| Put, 1 MiB, 8 | 168; 168; 147 | 172; 188; 169 |

The single caller's puts looked slower, so they were repeated in eight runs of 1 s: 661 to 767 before, with a median of 741, and 555 to 759 after, with a median of 727.
The noise of this machine hides any difference below about 10%.
