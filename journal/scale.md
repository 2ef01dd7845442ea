# Scale: 1,000 nodes under load

## Problem

An idle cluster of 1,000 nodes worked, and so did 5 nodes at 300,000 writes/s. Both together had not been tried. The first run, on 25 virtual machines with 40
processes each, fell from 250,000 writes/s to nearly none within 20 s. **It did not recover when the load stopped.**

The machines are described in [second-release-figures.md](second-release-figures.md#scaling). Their network is a tunnel in user space, so a packet costs far more CPU than on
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
- **A node jumped from 200 MB to 3,430 MB.** `goheap.AdviseHugePages` allocates a slice as large as the memory limit only to call `madvise` on it. If that slice begins on pages that were
  used before, Go clears all of it. It now takes the buffer of a `strings.Builder`, which is not cleared. The first regression test passed with the old code too, because the collector's new goroutine stacks lay above the
  freed pages.

## `peak` on 6 to 24 machines

Failed runs had one shard with a stall of 1–4 s, at about the time when the controller moved leaders away from the node with the hottest shard. That guess was wrong: in an instrumented build the
transfers took 30–400 ms, and the worst shard was not among them. Two other causes were found:

- **Packet loss.** Three clusters were run at once to save time. The 6-machine one then failed at 360,000 writes/s, with 180–1,000 TCP retransmission timeouts per machine. Alone, on other machines, it passed at 500,000. Those concurrent runs were discarded.
- **The hottest shard.** Zipf 0.99 puts about 8% of all writes on one shard, at any cluster size. At 1,500,000 writes/s on 24 machines, the load process that owned it saw a write p99 of 1,327 ms, and the other 15 saw 105–430 ms.

Neither explains every failure. In a run at 1,000,000 writes/s on 24 machines, one load process saw a write gap of 2.9 s, while no machine showed a slow fsync, dropped packets or a stalled peer stream. "Stalls of whole nodes" below has the likely cause.

A profile of 6 nodes at 700,000 writes/s shows no CPU limit: 3.4 of 8 cores per node, of which 37% applied entries, 16% served requests, 9% ran Raft and 12% were in system calls. Each machine sent 450 MB/s through its tunnel.
Total node CPU hardly depends on the rate (24 nodes: 61 cores at 1,000,000 writes/s, 67 at 1,500,000), because the pacing trades it for latency.

## The benchmark's own faults

- Every load process scraped every node once a second, which would be 8,000 requests a second. Now one does, at most 100 a second.
- The first scrape of a phase took a second, during which one process kept writing, so the reported rate was 5% too low.
- A run longer than the retention period ended with `resnapshot` for the stalled consumers, rightly, and then checked no copy. Stalls now end after half the period.

## 1,000 nodes on one machine

The run that passed on 25 machines never got past starting its consumers on one. A quarter of it (250 nodes, 128 shards, 750 consumers) on an 8-core machine
failed in the same way with a quarter of the CPU idle, so the cause was not simply too little CPU. That process dialled 2,600 times a second, and held 11,400 sockets where 3,400 were needed.

| Cause | Change |
|---|---|
| A timer runs ahead of the goroutines that wait for a processor, so a busy client took its own delay for silent nodes, and redialled | The monitor yields first; topology hedging waits 10 scheduling delays longer |
| A client kept its connection to every endpoint, former relay and fallback replica. 3,000 clients in one process exceeded its 20,000 file descriptors | Idle connections and streams close |
| The kernel shares the CPU equally among threads, so the one process with all clients got 1 core | Crowded nodes run at the lowest priority |
| `sysmon` polls every 20 µs after each wake-up | Crowded nodes get 2 ms of timer slack. By itself: 250 idle nodes took 2.5 cores without it and 1.7 with it, on two machines; 1,000 went from 10 to 6.5 |
| Feeds were leaders × relays: 4,096 | Each shard has one collecting relay, which feeds the others: 512 + 56. The extra hop is paid for by shorter frame intervals; doorbell p99.9 on 25 machines went from 430 to 356 ms |
| The benchmark waited out the default repair grace, and polled `status` back to back | A grace of 15 s; polls 500 ms apart |

Together these gave the quarter-size run a doorbell p99 of 130 ms. The full run then passed through its steady phase once, with 15.5 cores in the nodes and 4.4 in the load, and **collapsed in it three times**.

**Wrong guess: other work on the machine.** That was the trigger, but the collapse went on after it had ended. The quarter-size run recovered from 8 s of overload, so it could not show this: its relays have a quarter of the
subscribers. Full-size clusters on 6 small machines did, with counters for every stream failure:

| Build | After 8 s of CPU overload on the servers |
|---|---|
| The changes above | Each client changed relay every 0.9 s, and each change cost the starved relay a handshake and a full frame. 4,000–6,000 dials a second from one load machine, for the remaining 30 s |
| Silence limit grows with each silent relay; usual streams stay open for 60 s | Clients now changed every 2 s because of stale shards, for 25 s. Relays had 170 MB, having dialled every leader |
| Stale limit grows too; a relay that lags extends its feed timeouts, and leaves a late collector for one leader per 50 ms | Forced changes ended within 6 s. Clients were evenly spread again after 17 s |

Closing idle streams after 3 s was my own amplifier: without doorbells every stream is idle, and 7,500 reopened at once afterwards.

On one machine there was a second path. About 6,000 fsyncs a second share one disk. When that was slow, followers refused diffs as behind, consumers dialled the other replicas,
and the load process ran out of file descriptors within 10 s. A lagging replica is now asked again first. The benchmark's port reservations held another 2,000 descriptors, and now hold 250.

## The metadata leader's memory

Each row includes those above it. The figures are the largest RSS of 1,000 idle nodes, of which 25 MB is the executable.

| Change | Largest RSS | What remained |
|---|--:|---|
| None | 169 MB | 1,000 connections |
| Heartbeats go through one delegate per 32 nodes | 117 MB | Garbage from the joins, and 512 connections from one `/v1/shards` request |
| Idle streams close; a small idle node returns its memory | 63–67 MB | 1,500 goroutines of connections without a socket |
| Pools drop idle connections | 56–60 MB | 9 MB of live heap in 20 MB of spans, pinned by objects from the join burst |
| A joining node keeps no connection | 61 MB | **Worse:** joins were no longer serialized by anything, and the peak rose from 108 to 146 MB |
| The founder hands over leadership; nodes stay with their delegate during an election | 54 MB | The new leader has 38 MB. The founder keeps its fragments |
| At most 32 joins at once | 53 MB | The peak fell to 70 MB, but the founder had also answered `/v1/shards` |

A proxy that forwards each heartbeat by itself would have been simpler than batches, but the leader would still hold 1,000 calls, and a dead proxy would look like 32 dead nodes. It was not built.

## Moving consumers to added relays

A relay could shed subscribers by ending their streams, but it does not know the others' loads, and each move would be a gap. Instead every frame lists the relays, each client ranks them by
rendezvous hashing, and one that is not on its first choice reads both for a second before it leaves. 10,000 consumers ended at 354–457 on each of 24 relays.

That alone did not meet the bound: apply p99 was 5.0 s. At 10 frames a second of 27 KB, each of 16 load machines had to receive about 160 MB/s of doorbells, and the one whose tunnel dropped packets had a write p50 of 1.7 s.
Relays beyond 8 now share the message budget of 8, which gives a tick of 230 ms here.
With that, apply p99 was 565, 1,130 and 2,097 ms in three runs.

## Capacity per machine

Node CPU was never the limit: at 2,400,000 writes/s on 24 servers a node used 3.1 of its 8 cores, of which 34% applied entries, 18% were system calls, 11% served requests and 10% ran Raft.

**The hottest shard was capped at one entry of 1 MiB per batch window.** On a node that leads 40 shards the window reaches 30–40 ms, which allows 90,000–110,000 writes/s. At 1,400,000 writes/s on 12 servers,
one load process had a write p99 of 10 s. I first blamed that shard's apply loop, but no node's profile stood out, and then the in-flight limits, which allow several times the rate. A full entry is now followed by the next
in the same round. By itself this changed nothing at 1,300,000 (apply p99 1,786 ms with it and 1,425 without), just below the cap, because of the next cause.

### Stalls of whole nodes

Single nodes stopped for 1–3 s with no packet loss and with idle CPUs. Sampling their counters five times a second showed that nearly every stall ended as a garbage collection finished.

- **Wrong guess: slow fsyncs behind a wave of checkpoints.** The metrics handler was as slow as the log.
- **Wrong guess: mark assists.** `gctrace` showed no collection above 200 ms.
- The stalls came *before* the collection, when the heap passes its earlier peak. In them, 15–64% of the node's samples were page faults that cleared huge pages. The first touch of memory is slow on these virtual machines.

A goroutine now populates the pages up to the heap goal after each collection. In one pair of runs at 1,500,000 writes/s on 12 servers, stalled samples fell from 34 to 9 and write p99 from 1,049 to 532 ms. Both failed.
The version that was kept also covers the eighth by which spans exceed the goal, and has no figure of its own. Together with paced flushes and rarer collections, that rate then passed, as did 2,700,000 on 24 servers.

What remains is the worst machine. The same build failed at 1,600,000 on 24 other servers, one of which lost packets in each run.

## Not done

- The controller does not move leaders, reads or relays off a node that is slow but alive.
- A relay that was cut off recovers slowly; see [partition-healing.md](partition-healing.md#back-on-25-machines).
