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

- A consumer on a machine whose CPU is saturated reads its pages late, takes that for congestion, and slows down.
- The least in flight is about 128 KiB per client, before compression. Thousands of clients behind one link still queue.
- Consumers on HTTP or plain gRPC have one connection each, and only TCP's control. So have Go clients of 0.1.0.
