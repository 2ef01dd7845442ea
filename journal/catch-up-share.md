# Ending a storm

## Problem

On a loaded node, catch-up had half a core, whatever its cores and its writes. Five fleets at 300,000 writes/s add about a core of work per node while they are behind, so a storm could last forever, and a stall of 2 s put live consumers into that class.
And 300 consumers at different roots shared no page: each of `catch-up`'s 60 million keys was selected, read and compressed anew.

## The share

| Option | Verdict |
|---|---|
| A fixed floor of a quarter of the cores | Not built. Too little at a million writes per second, and a crowd of snapshots takes it from a busy node for nothing |
| A floor that rises until each diff takes less time than it spans | Not built. A slow handler looks the same as a slow node |
| Bulk threads at a low priority in the kernel | Not built. A descheduled thread holds up the garbage collector's pauses |
| **An eighth of the cores, plus 8 µs for each change that the node publishes, up to half** | Chosen. The second term applies only while long diffs are being read, since a snapshot does not fall behind |

The 8 µs are twice what six full readers need. With many more readers at full load a storm can still be endless, and only spare cores end it.

## Sharing pages

**Aligned intermediate roots were rejected.** A consumer would receive an old root as its cursor, and a delivered root must stay diffable for the whole retention. In `catch-up` they would also add about 37% more keys, by arithmetic, and the consumers are a third of the CPU.

A page's bytes depend only on its keys and on the addresses of their values. So a node selects the keys, hashes that list, and reuses the compressed changes of any page with the same hash, whatever its roots.
That helps wherever nearly all keys have changed for everyone. On a large shard, pages from different roots differ, and the hash is wasted.

`catch-up` at an eighth of its size on 4 cores, with 300 consumers, 3 nodes and 64 shards:

| | Seconds | Nodes' CPU for selection; values; compression, s | Write p99, ms |
|---|--:|--:|--:|
| Before | 11.3, 11.6 | 3.7; 2.5; 4.6 | 73, 61 |
| After, with the new floor | 5.1, 6.5 | 4.2; about 1 for both | 131, 76 |

At full size on 32 threads it took **8.7 s**, in one run, against 12 before and a target of 4. The nodes used 15.6 cores, of which the 2,000 live writes per second take 5, and the consumers 9.5.
The consumers alone need 83 CPU-s, and the rest of the work at least as much, so 4 s is below the roofline of that machine even with free pages. Selection, at 3.2 entries per key, is the largest part that remains.

## The storm

`storm --rate 300000 --duration 30s`, one run on a contended host, with every copy exact:

| | Result | Target |
|---|--:|--:|
| Every consumer current, from the restart | **20.5 s** | 15 s |
| Of that, until every shard had a leader | 6.8 s | |
| Write p99 before; while they reconnect | 67; **967 ms** | Twice |

The machine was saturated throughout, by the writes that had waited for the restart, cold trees and the pages together. An earlier run on a more contended host had not drained its writes when it was stopped, 170 s after its start; the cause is unknown.
At a twelfth of the size on 4 cores the consumers were current after 6.2 s, at a write p99 of 365 ms against 38. The old code was not run at these sizes; at 90,000 writes/s on 10 cores it had taken 65 s. K25 and K26 stay open.

## One real-size hour

It took 0.60 s in one run, against 0.58–0.89 before and a target of 0.4, with the nodes' cores mostly idle. The pages cost 3.4 CPU-s on 3 nodes. One goroutine parses and handles all 1.6 million changes, which is probably half of the time, and the windows double about five times; neither was traced.

## Rebuilding a node

While a wiped node fetched a real-size shard under 9,400 writes/s, write p99 was 29 ms against 15 before, in one run. Transfers now share the [bounded write-back](fewer-copies.md#the-logs-fsync), and nothing else was changed for them.

## Small shards, again

On 32 threads `catch-up` took 8.7 and 9.6 s, with 23 cores in use. Of 220 CPU-s, the nodes spent 37 selecting keys and 24 on messages, and the consumers 23 decompressing, 18 on messages and 15 parsing and checking.
A quarter of that workload, with 256 shards and 75 consumers on 4 shared cores, two runs each:

| Change | Entries per key | Selection, CPU-s | Seconds |
|---|--:|--:|--:|
| Before | 3.3 | 4.8, 5.2 | 5.0 to 6.8 |
| Rejected: a first page that holds the whole shard (`experiments/latency-patches/larger-first-page.patch`) | | 4.9 | 6.7, 7.0, against 5.8, 5.0 |
| **A cached list of all changes between a diff's two edges** | 2.1 | 2.6, 2.5 | 6.9, 8.2, against 6.8, 6.2, beside a full test run |

The larger page halves the requests, but two consumers share it only if all 390 keys are equal, and it passes through the bulk window.
The list replaces the cached diff of two checkpoints. Its first version also served snapshots, and so read every deleted key after a mass delete.

The last two runs on 32 threads met a host that withheld 700 CPU-s, and took 31 s, and 27 s without the bulk window. So the list's effect on the time is unknown, as is the reason for the idle cores.
There the consumers spent three quarters of their CPU allocating in the sockets' readers, probably on fresh memory: a message below 64 KiB, as these pages are, is not recycled. That is the next thing to try.
