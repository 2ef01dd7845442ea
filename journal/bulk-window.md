# A window for bulk pages

## Problem

At full size, 3,000 returning consumers raised write p99 to 26 s, and 622,628 requests failed. The first suspects were wrong:

| Suspect | Evidence against it |
|---|---|
| 510 "unhealthy" verdicts, and 84 repairs short of disk | Their times: all but 4 verdicts and all the repairs belong to the bulk load |
| The nodes' CPU, disks or locks | The nodes used about 270 of 768 cores, and the mean commit of the one that was examined took 10 ms |
| A starved load generator | Its lag p99 was 12 ms, and it used 4 of 8 cores |

What did change was the time in which a load machine read the nodes' metrics: from 2 s to 10. Each load machine runs 188 consumers and a sixteenth of the
writers behind one link of about 260 MB/s.

A sixteenth of the cluster reproduced it: 24 nodes of 2 cores, 32 shards with a quarter of their records, and one load machine. Its link carried 260 MB/s, the
kernel's round trips on it had a median of 78 ms and a p99 of 307, and its tunnel dropped up to 2,800 packets a second. The nodes' mean commit took 6 to 22 ms. Write p99 was 1.6 s.

TCP keeps at least a few segments in flight on each connection, and each client also requested up to 128 MiB ahead. At full size a machine has four times as many connections. By the code, once the
queue exceeds 700 ms a stream counts as silent, its connection is reset, its pages are requested again, and new dials time out after 400 ms. That feedback was not traced.

The nodes' admission cannot see any of this. Each of them sends about 10 MB/s.

## Options

| Option | Verdict |
|---|---|
| A smaller fixed read-ahead | Not built. The right size depends on the link and on the number of clients behind it |
| One window for all clients of a process | Not built. It would help the benchmark, whose consumers share a process, more than any user |
| The whole latency of a page as the signal | Not built. A cold read or a node's fair queue would count as congestion |
| The kernel's round trip | Not built. A consumer sends few segments, delayed acknowledgements add up to 40 ms, and only Linux has it |
| **Latency less the service time that the node reports** | Built. Its minimum per node is the distance |

The window scales towards a target delay, and adds a fixed number of bytes per round trip. Below 512 KiB it shrinks the pages of key ranges, so 188 clients
can still keep less than 20 ms in flight. The first three pages of a diff keep their sizes, because their ends decide the ranges that clients share.

## Measurements

One run each on the set-up above, at 18,750 live writes/s, whose p99 alone was 78 to 95 ms. The two series used the same machines. In the first, other tenants took up to 2 of the
load machine's 8 cores during the rows that are marked.

| Series | Target, ms | Additive term, KiB | A fleet's hour: s; write p99, ms | Storm: s; write p99, ms |
|---|--:|--:|--:|--:|
| 1 | No window | | 9.9; 401 (marked) | 36.7; 1,573 |
| 1 | 20 | 64 | 15.1; 89 (marked) | 98; 252, and 121 in its first 40 s (marked) |
| 1 | 5 | 64 | | About 100; 168, and 75 in its first 45 s |
| 2 | No window | | 6.8; 215 | |
| 2 | 45 | 128 | 6.1; 152 | |
| 2 | 30 | 128 | 5.5; 99 | 31.4; 201 |
| 2 | 20 | 128 | 7.5; 70 | 34.7; 184. With a node killed, 41.8; 299 |

The queue bought no throughput. A target near the jitter of the path costs much: at 5 ms the link carried 50 to 110 MB/s, and stolen CPU time had the same effect at 20 ms.
The tail that remains in series 2 comes in steps, when the tunnel, one thread at 85 to 90% of a core, drops packets and TCP waits 200 ms to retransmit.

**A sixteenth with whole shards**, 15 ms and 64 KiB: 12 nodes of 3 cores, and two load machines of 4. The storm took 152 s at a write p99 of 164 ms, against 97 ms in the steady state, and no request failed. The nodes
were its limit: each gave bulk work 0.5 to 1 core and sent 16 MB/s, with a quarter of its CPU idle.

A fleet's hour took 57 s there, and showed a fault of the window. About 40 pages were in flight, and 23 of them waited at the two slowest nodes. A full window stops the prefetches, and a page that was not prefetched
always went to its shard's first follower. Every page of a range now goes to the replica whose node owes the client the fewest pages, of all shards.

With that change, nodes of 4 cores and half the records, the hour took 8.1 s and the storm 53 s, at a write p99 of 57 and 95 ms. The three differences were not timed apart.

**Full size**, with 32 load machines of 4 cores instead of 16 of 8, so that the gain is not the window's alone:

| | Before | After |
|---|--:|--:|
| A fleet's hour; write p99 | 37 s; 385 ms | 31 s; 117 ms |
| Storm: write p99; failed requests | 26 s; 622,628 | 162 ms; 0 |
| Load machines whose consumers were current | 7 of 16, after 152 to 238 s | 25 of 32, after 64 to 209 s; the run ended at 227 s |

The time misses its target of 120 s. A machine must receive about 16 GB and 40 MB/s of live traffic, which takes 76 s at 250 MB/s. The fastest took 64 s, and was the one from which no CPU time was stolen. The 7 slowest
used 3 of their 4 cores, lost 0.4 to other tenants, and received about 80 MB/s, while few pages waited at the nodes. That fits a window that takes the wait for a processor as congestion, but no window was recorded. A target that allows for the jitter
of the path is the next thing to try.

## Limits

- A consumer that [lacks CPU](#a-consumer-that-lacks-cpu) tolerates a longer queue on its link.
- The least in flight is about 128 KiB per client, before compression. Thousands of clients behind one link still queue.
- Consumers on HTTP or plain gRPC have one connection each, and only TCP's control. So have Go clients of 0.1.0.

## Slow nodes

On machines with 5 to 50% of steal time, the load machines received 85 to 130 MB/s of their 250 during a fleet's hour. Most nodes had idle cores and no request queued, while one or two had 20 to 50.

**Pages are delivered in order, so the slowest replica sets the pace.** Choosing the node with the fewest unanswered pages gives a slow one as many as any other.
`experiments/slow-replica` reads 1.6 million records from three nodes, one of which runs for 10 ms after each pause. Seconds, on 4 shared cores:

| Choice of the replica | No pause | Pauses of 40 ms |
|---|--:|--:|
| Fewest unanswered pages | 0.59–0.85 | 0.97–1.39 |
| Those pages times a moving average of the latency | 0.52–0.55 | 1.07–1.34 |
| **The fewest, among the nodes whose recent peak latency is within twice the best one's** | 0.53–0.58 | 0.72–0.77 |

The average failed because a paused node answers half of its pages at once, and because a fast node's six pages run in parallel and so cost no more than one. A peak now counts for 32 times its own duration, so trying a slow node again costs about 3% at any scale.

**The window grew by 15 ms per round trip**, which is 5% when a page waits 300 ms at its node. In the model of `TestBulkWindowsFillALinkAndKeepItsQueueShort`, the share of the link that was used:

| Rule | Pages wait 300 ms at the node | 40% of the pages report a pause of 60 ms | Longest queue with 22 clients, ms |
|---|--:|--:|--:|
| Before | 0.10, of a link three times as fast | 0.25 | 21 |
| Grow by a quarter below 4 ms of delay | 0.18 | 0.97 | 21 |
| The same on the least of the last four delays, as in LEDBAT | 0.22 | 1.00 | 54 |
| That filter, and a quarter below 10 ms | 0.99 | 1.00 | 57 |
| **A quarter below 10 ms, without a filter** | 1.00 | 0.98 | 21 |

A client's own two pages already queue for 8 ms, hence the higher threshold. The price: under random pauses the clients' shares differ up to ninefold.
A filter over only the pages in flight kept the queue short, but starved the clients with small windows.

## A consumer that lacks CPU

At full size, load machines with a third of their CPU took [4 to over 17 times](where-the-time-goes.md#what-it-shows-1) the median for a fleet's hour, with cores idle. A page that waits for its own process looked like one that waits
in the link's queue, so the window fell to its minimum, and the rate to 128 KiB per round trip.

`experiments/slow-replica/pause_consumer.sh` reads 1.6 million records on one core, and stops the consumer for two thirds of the time, at random. Seconds, in three runs each:

| Round trip | The consumer | Before | After |
|---|---|--:|--:|
| 20 ms | Runs throughout | 1.3–2.5 | 1.1–1.5 |
| 20 ms | Pauses of 20 ms | 8.1–21.4 | **3.3–4.1** |
| 20 ms | Pauses of 60 ms | 7.8–13.5 | **1.9–3.8** |
| 20 ms | Beside two busy processes | 2.9–3.3 | 2.7–3.5 |
| Loopback | Runs throughout | 1.2–1.7 | 1.0–1.3 |
| Loopback | Pauses of 20 ms | 4.9–5.8 | 4.5–5.0 |

The first attempt, on loopback, hardly reproduced it: without a round trip even the smallest window keeps one core busy. Busy processes did not either, probably because the kernel runs a waking thread within milliseconds.

| Option | Verdict |
|---|---|
| The kernel's time of arrival | Not built. A virtual machine whose host has taken its CPU receives nothing meanwhile, and only Linux has it |
| A higher target | Not built. Every client would queue more, and pauses have no bound |
| A target that follows the delay's variance | Not built. Competing clients cause that variance themselves |
| **Subtract how late a timer of 5 ms was while the page was in flight** | Built. It runs only while bulk pages are in flight, and yields once, so it also sees the wait for a Go processor |

The price is that a process whose timers are always late by some lag sees only a part of a real queue, and lets it grow to 15 ms plus three lags. That follows from the formula, and was not measured.
By the code, no timeout restarts the work of a paused client: silence is counted in ticks, and a page's share of the window expires without ending its request.

## Zones

With `Config.Zone` every range goes to the replica in that zone, however slow, unless it refuses or is down. A user who sets a zone pays for the other traffic, and one node still reads eight pages at once.
The first page of a `Diff` to the current root stays with the leader, which alone can publish that root at once.
