# Scale: 1,000 nodes under load

## Problem

An idle cluster of 1,000 nodes worked, and so did 5 nodes at 300,000 writes/s. Both together had not been tried. The first run, on 25 virtual machines with 40
processes each, fell from 250,000 writes/s to nearly none within 20 s. **It did not recover when the load stopped.**

The machines are described in [scaling.md](../docs/scaling.md). Their network is a tunnel in user space, so a packet costs far more CPU than on
real hardware. Every figure is from a single run, and changes were tested in groups, so most have no figure of their own.

## The collapse

Seven nodes profiled at random showed `Relay.runFeed` and gRPC dialling, although only 8 of the 1,000 were meant to relay. Machines had up to 28,000 sockets in
TIME_WAIT and 1.5–3.8 million retransmissions each.

1. The machines ran out of CPU, so relays fell silent or reported stale shards.
2. A client that had tried all 8 relays went on to 4 nodes *of its own random choice*.
3. Each such node became a relay and dialled all leaders, then all followers. 3,000 clients thus asked for up to a million connections.
4. That kept the machines overloaded, with or without writes.

The rule that nothing costs O(nodes²) held in every state but this one. Now all clients derive the same 4 fallback relays from the node list.

## Why the CPU ran out

Every batching rule had a budget per node or per stream, and a node that leads half a shard never reaches it. With 5 nodes a round of proposals carries dozens of shards and
shares its packets and fsync. With 1,000, each write had a client message, a Raft entry and three fsyncs nearly to itself.

| Run: 300,000 writes/s, 3,000 consumers | Entries/s | Node cores | Doorbell p99.9 | Worst apply p99 |
|---|--:|--:|--:|--:|
| As it was | | | Collapse | Collapse |
| Shared fallback relays; client pacing, feed interval and tick grow with the node count; small entries wait about one commit latency | 30,000 | 105 | 4,588 ms | 4,850 ms |
| Small entries wait 6 × (commit latency − 3 ms), at most 80 ms; finer buffer sizes | 14,000 | 93 | 1,130 ms | 1,278 ms |
| The same with `GOMAXPROCS=1` instead of 2, and no profiling | 13,800 | 81 | 713 ms | 754 ms |

The first version of the entry window applied to clusters of every size. It was not enough, and a stronger one would have slowed a sequential writer on a small cluster
with distant zones. The window now needs 100 nodes and a commit latency above 3 ms. The price remains in a large cluster: at a commit latency of 8 ms, a sequential writer waits 30 ms per write.

## Killing a zone

Runs of about 50 s, with 100 nodes killed after 7 s and a repair grace of 15 s. The figures cover the whole run.

| Run | Longest write gap | Doorbell p99.9 | Worst apply p99 | Relay changes |
|---|--:|--:|--:|--:|
| After the changes above (on top of an earlier run's data) | 3,113 ms | 2,621 ms | 4,260 ms | 1,284 |
| Huge-page advice fixed; more time before a relay asks followers | 1,345 ms | 2,851 ms | 3,113 ms | 2,925 |
| The same again, with profiling | 10,300 ms | 2,425 ms | 10,879 ms | |
| Relays dial less, and are not metadata voters | 573 ms | 942 ms | 999 ms | 405 |

- **The trouble came with the repair, not the kill.** Profiles showed the relays at 60–70% of their one thread, a tenth of it in dialling. A relay that lags finds all 512 leaders late, so it
  dialled 1,000 followers, sent every feed a clock request, and lagged more. It now opens at most 16 follower feeds per 50 ms once it has 128, keeps the
  connection of a feed that it no longer needs, and spaces retries and clock requests by the feed interval.
- **The metadata leader was also a relay** in the profiled run, and `status` timed out. Large clusters now keep the roles apart. The 10 s gap on one shard was not explained; a replica on a
  saturated relay, beside a dead one, would fit.
- After the repair the metadata group changes its leader once, and for a second `status` counts most shards as leaderless because their reports have not arrived. Writes are not affected.

## Memory

- **The metadata leader's 318 MB** was taken for per-connection buffers. The heap profile showed 105 MB of *encoded responses*: gRPC's default pool has no size between 32 KiB and 1 MiB, so
  each copy of the 80 KB state took 1 MiB. With a size for each power of two, the leader has 111–132 MB. The rest is its 1,000 connections and garbage from the joins.
- **A node jumped from 200 MB to 3,430 MB.** `AdviseHeap` allocates a slice as large as the memory limit only to call `madvise` on it. If that slice begins on pages that were
  used before, Go clears all of it. It now takes the buffer of a `strings.Builder`, which is not cleared. The first regression test passed with the old code too, because the collector's new goroutine stacks lay above the
  freed pages.

## `peak` on 6 to 24 machines

Failed runs had one shard with a stall of 1–4 s, at about the time when the controller moved leaders away from the node with the hottest shard. That guess was wrong: in an instrumented build the
transfers took 30–400 ms, and the worst shard was not among them. Two other causes were found:

- **Packet loss.** Three clusters were run at once to save time. The 6-machine one then failed at 360,000 writes/s, with 180–1,000 TCP retransmission timeouts per machine. Alone, on other machines, it passed at 500,000. Those concurrent runs were discarded.
- **The hottest shard.** Zipf 0.99 puts about 8% of all writes on one shard, at any cluster size. At 1,500,000 writes/s on 24 machines, the load process that owned it saw a write p99 of 1,327 ms, and the other 15 saw 105–430 ms.

Neither explains every failure. In a run at 1,000,000 writes/s on 24 machines, one load process saw a write gap of 2.9 s, while no machine showed a slow fsync, dropped packets or a stalled peer stream. That is open.

A profile of 6 nodes at 700,000 writes/s shows no CPU limit: 3.4 of 8 cores per node, of which 37% applied entries, 16% served requests, 9% ran Raft and 12% were in system calls. Each machine sent 450 MB/s through its tunnel.
Total node CPU hardly depends on the rate (24 nodes: 61 cores at 1,000,000 writes/s, 67 at 1,500,000), because the pacing trades it for latency.

## The benchmark's own faults

- Every load process scraped every node once a second, which would be 8,000 requests a second. Now one does, at most 100 a second.
- The first scrape of a phase took a second, during which one process kept writing, so the reported rate was 5% too low.
- A run longer than the retention period ended with `resnapshot` for the stalled consumers, rightly, and then checked no copy. Stalls now end after half the period.

## Not done

- A connected client never moves to a new relay, so relays that are added for more subscribers take only those who connect or fail over later.
- Feeds go from every leader to every relay, so their number is the product of the two.
