# The time from a power loss to the latest root

## Problem

After a power loss of all machines at 300,000 writes/s, the latest roots came 4.43 s after the processes started, against a bound of 2 s
([separate-machines.md](separate-machines.md), seed 840). It was put down to reading 650–780 MB of log. **That was only one of five causes**, and a smaller log
alone did not meet the bound.

## Method

Three virtual machines of 8 cores carried the same load per node as in that run: `bench peak --scale 0.375` on 192 shards, from a fourth machine.
After 40–70 s of load the nodes were killed, lost their sync markers and page caches, and started together. An instrumented build recorded when each group
finished each phase. For repeated runs, one set of files was restored before each start, without clients. The hosts may have cached those files.

## Causes

| Phase | Time | Cause |
|---|--:|---|
| Read the log | 0.3–1.4 s | One reader |
| Open 192 stores | 0.1–1.9 s | Each applies its segments since the last checkpoint. The node accepted no peer until all were open |
| Poll the other voters | 0.1–0.7 s | Polls repeated every 200 ms. A node that finished late deposed the leaders just elected |
| Elect | 0.6–1.1 s | **The Raft worker read every unapplied entry from disk**, one `pread` each, while the votes waited in its inbox |
| Apply the entries | Up to 1.5 s | Followers' entries, two thirds of all, shared the queue with the leaders' |

## Options

The figure is the time until the last elected leader accepts writes, in three alternating runs. Each row changes one thing in the chosen design.

| Variant | Seconds |
|---|--:|
| Before | 2.88, 3.23, 2.94 |
| **Chosen:** Raft runs at once; stores open and replay in steps on other goroutines, leaders first | 1.26, 1.16, 1.19 |
| Leaders do not go first | 2.53, 2.59, about 2.6 |
| 24 steps at once instead of 10 | About 1.25, 1.26, 1.17; elections take 100 ms longer |
| No prefetch of log files, with the machines' readahead of 2.5 MiB | 1.31, 1.20, 1.22 |
| No prefetch in segment files | 1.34, 1.12, 1.19 |
| Prefetch of 512 KiB instead of 128 | 1.17, 1.15, 1.15 |

Neither prefetch gains anything on those disks. Both do on more ordinary ones, with Linux's default readahead of 128 KiB:

| Prefetch | Measure | Without | With |
|---|---|--:|--:|
| 4 log files | Slowest node's read of 251 MiB, ms | 817, 480, 238 | 244, 208, 232 |
| Segment files, at 6,000 IOPS | Last leader, s | 1.87, 1.44, 1.54 | 1.43, about 1.4, 1.43 |
| | Disk reads per node | 17,200–18,200 | 6,400–6,900 |

Polling the missing voters at every tick, and campaigning one tick later, were changed together. They cut the spread between the nodes from 160–240 ms
to under 50, and the elections from up to 272 to about 195 for 193 groups.

## A smaller log

| Log retention | Design | Result, one run each with clients |
|--:|---|---|
| 512 MiB | Before | Latest root after 3.34 s |
| 96 MiB | Before | The log took 0.15 s, but opening the stores 1.1–1.7 s. Leaders after 2.29 s; five times the segment files |
| 512 MiB | Chosen | Latest root after 1.42 s |
| 256 MiB | Chosen | 1.51 s; over twice the segment files |

A flush only moves changes from the log to a segment, which a restart must apply too until there is a checkpoint. The retention stayed at 512 MiB, which was [a mistake](#the-cause-on-8-machines).

The last two runs also violated `commits_unaffected` before the fault, with one write of 2.5 and 3.9 s. The checker shared its machine with the
load generator, and its median write was as slow before the subscribers stalled as during it. That was not analysed further; the
[promise check](promise-check.md) gives the checker its own machine.

## On 8 machines, with the clients

The real test failed all the same: 2.71, 2.52 and 2.38 s. **Three machines without clients were too easy a model.** The first shards to recover took their
backlog of writes and diffs while the others still replayed, and thousands of clients retried every refusal. Three more changes followed, the first two together:

| Change | 8 machines | 5 nodes and the load on one machine |
|---|--:|--:|
| None (ec9a5a2) | 2.71, 2.52, 2.38 s | 3.35 s |
| Early calls wait 400 ms before they are refused, and writes and reads wait until the node's leaders are current. The leaders' stores open while the log is read (4f7aacf) | 2.01 s | 1.50 s |
| Writes and reads also wait for the node's followers (cb3eb0d) | 2.88, 2.47, 2.14 s | 1.32 s |

Each row ran on other virtual machines, whose speeds differ, so the first column shows no gain for these changes. The second has one run per row. Their price is that writes
resume up to 1.5 s after a node has started. The log's read also went from 0.4–1.0 s to 0.6–1.4 s, probably because the stores now open beside it.

## The cause on 8 machines

The bound was still missed, with half of the CPU time in the kernel. A local model reproduced that: 3 nodes of 4 cores with the same load per node, on one disk of 1.4 GB/s.
Restarts from one set of files took 1.3–1.9 s right after another run, and 2.4–2.6 s after a pause of 25 s, with three times the system time. The hypervisor probably takes
free memory back, and the first touch of a page is then slow. **So the time follows the bytes that a node touches**: 750 MiB of page cache and 450 MiB of heap.
I had compared single runs without controlling for this, and so had rejected the smaller log.

The figure is the time until the slowest node's leaders are confirmed, without clients. The runs with a pause had a different order in each round.

| Variant | After a pause of 25 s | After 3 s, in a fixed order | Read per node |
|---|--:|--:|--:|
| Before (027c648) | 2.42, 2.62, 2.65 s | 1.39, 2.20, 2.44, 2.14 s | 750 MiB |
| **Chosen:** the log holds 6 s of writes, in files of 16 MiB; the heap starts with its large settings | 0.95, 1.11, 1.07 s | 0.77, 0.81, 0.95, 0.76 s | 330 MiB |
| The same without the heap settings | 1.11, 1.56, 1.01 s | 0.95, 0.99, 1.11, 0.87 s | 330 MiB |
| The same without opening stores during the log's read | 1.19, 1.18, 1.06 s | 0.87, 1.45, 1.18, 1.10 s | 330 MiB |

The log gives nearly all of the gain. The other two give about 0.1 s each, which is near the noise.
With clients and the checker, the model converged in 2.01 s before and 1.07 s after, one run each. **On 8 machines seed 840 took 1.55 s**, in one run.

The retention is a time, because a fixed 128 MiB would flush every shard each 1.6 s at 800,000 writes/s. The rate is a mean over 18 s, since a node that catches up after a partition would otherwise double its log.

| Cost | Before | After |
|---|--:|--:|
| `peak` at 300,000/s, three alternating runs: write p99, ms | 39, 41, 40 | 42, 39, 39 |
| Server CPU per write, µs | 48.5, 49.0, 48.2 | 49.8, 47.7, 47.5 |
| At 800,000/s: write p99, ms | 94, 126, 90 | 94, 92, 93 |
| Server CPU per write, µs | 21.3, 21.1, 21.3 | 21.0, 21.2, 21.6 |
| At 800,000/s an hour later, on a slower host: write p99, ms | 180, 121, 141 | **414, 319, 184** |
| Worst apply p99, ms | 811, 442, 438 | **1,016, 803, 504** |
| A node's segments after 80 s in the model | 623 files, 1,122 MiB | **2,755 files, 1,321 MiB** |

On that slower host, the same commit with only the retention fixed at 512 MiB had a write p99 of 215, 145 and 172 ms at 800,000/s, against 279, 352 and 184. So the short log has a cost there.
My guess is the 18 s in which the mean rate follows a new load, which is most of a 30 s run. Taking the higher of that mean and the last second's rate was not built, because it could not be checked on separate machines.

Smaller segments repeat more keys in their indexes. Large trees also reach the checkpoint after 16 segments sooner, which was not measured.

## The catalog

A start read the footer of every segment file, so four times the files would have helped a test of 80 s and hurt a node that has run for a day. Each store now caches that metadata in one file.
Opening a store of 12,000 files with a cold page cache takes 46–60 ms with it, and 361–399 ms without. That is still seconds for a node with a hundred such stores.

A review found two faults in the first version. Another replica's catalog passed if the last files were equal, and a damaged footer was no longer found at the start.
A file's metadata is now compared when it is opened, and in the background.

## Rejected

Opening the stores is now the largest part. [The patch](../experiments/storage-patches/frequent-checkpoints.patch) has the first two options. These runs had no pause.

| Option | Result |
|---|---|
| Small trees get a checkpoint once their segments are 3 or 1 times the dirty nodes, instead of 8 | 0.75–0.85 s and 0.70–0.75 s, against 0.79–0.94 s, at three times of a crash. The segments take 11% and 30% more disk |
| With the ratio of 1, load a small tree whole, in key order | 1.18 and 1.34 s, against 1.18 and 1.26 s. The bases of its deltas lie in many segments, so the reads stay the same |
| Prefetch 32 or 4 KiB instead of 128 | 14% and 23% fewer bytes, but no faster, and twice as slow |
| No kernel readahead in segment files | 1% fewer bytes |
| An index for each sealed log file | Not built. The leaders' entries lie in every page of the log, so their replay would read it all the same |

## A long log

I had rejected an index for each sealed file, because the leaders' replay reads the recent log anyway. That is true of the last 6 s. While a peer is absent the log
grows to 4 GiB, and nothing replays the rest. Files more than 256 MiB from the end now get an index, built by the maintenance goroutine from the page cache, so a log of the
usual length costs nothing more. Opening 4 GiB from the page cache takes 0.19–0.23 s, against 1.25–1.34 s, and reads about 0.3 GiB.

The price is that a start no longer checks those files. A failed entry read deletes the index and reopens the log; otherwise the node would fail at the same entry after every start.

**Logging each published root, so that a doorbell needs no open tree, was not built.** A write is acknowledged before its root is computed. On a shard that was taking
writes when it stopped, as all of the user's are, the last logged root therefore misses acknowledged writes, and is not the latest root that the promise names. It would give
an earlier doorbell for a root that no replica can diff yet, for 48 bytes in every entry.

## Real-size replicas: a timeline

The latest roots took 4.5 s with real-size shards, and I expected to need logged roots and a restart image. A timeline showed other causes. Three machines of 8 cores held 8 real-size replicas
each and took 75,000 writes/s, the slice's load per node, with 750 consumers and TLS. An instrumented build recorded each phase of each replica. The hosts took up to 4 cores from a machine.

| Phase | Before | Cause | Change |
|---|--:|---|---|
| Check the stored identity | 0.3 s | The seeds' answers waited behind the clients' TLS handshakes, until the timeout | The preferred stores open meanwhile |
| Read the log | 0.05 s | | |
| Elect | 0.3 s | **One node won all 8 shards.** All pre-votes waited for the same connections, and candidates with equal logs conceded to the lowest replica ID | They concede to the preferred node |
| Open the stores | 1.3–2.6 s | 45,000–67,000 changes since the checkpoint at 17 µs, two thirds of it in reading nodes. Followers opened first, since the placements arrived 20 ms after the replay had started, and took the 4 read slots | Followers wait for the placements and for the leaders; replays get 32 slots |
| Replay the log | 0.4–1.3 s | About 50 µs per write, since each publish loaded its own leaves | The leaves of up to 2 MiB of entries load together, in key order |
| A slow node's leaders | | They kept their shards while other replicas were ready | A leader that replays yields to a current follower |

The last leader was current after 3.5 s before, and 1.8 s after all changes but the first, on other machines. These were made together, except for the following, from one set of files with an empty page cache:

| Variant | Last leader, s | Read by then, per node |
|---|--:|--:|
| 4 read slots | 2.01 | 1.3–1.9 GB |
| **32 slots** | 1.92, 1.69 | 1.2–1.9 GB |
| 32 slots, and no kernel readahead in segment files | 3.27, 3.05 | 1.0–1.9 GB |

Loading the leaves together saved 10–15% of a follower's CPU when warm, and cut a cold replay of 5,000 writes from 2.7 to 1.6 s on a shared machine, one run each; a repeat took 2.7 s again. It is the least certain of the changes.
A cold restart now runs at the disk's 1.3 GB/s.

Under `peak`, with 128 to 256 small replicas per node and real power losses, the log was read after 0.25–0.4 s and the last leader was current after 1.4 s, twice. Followers took until 5–7 s, beside the resumed load.
By the time that it has read its log a node has read 180–330 MB, so a disk of 110 MB/s would explain the node that once took 2.9 s to start. That did not recur, and remains a guess.

### The result

One run each, with all changes.

| Run | Latest roots | Cause of the rest |
|---|---|---|
| 16 real-size shards on 6 machines at 150,000 writes/s, all processes killed | **2.73 s**; writes after 2.86 s. Fourteen shards had a current leader within 1.9 s, and two after 2.0 and 2.5 s | Probably the replicas whose checkpoint was oldest. A replica's replay is serial apart from its reads |
| `peak` on 8 machines at 300,000 writes/s, power loss of all | 1.89 s for the checker's 16 shards, which open first. Of all 512, half had a current leader after 1.54 s, 21 after more than 2 s, and the last after **2.55 s** | The logs were read after 0.5–0.8 s, and most leaders elected after 1.1–1.5 s, beside the TLS handshakes of 3,000 clients. The late shards were on the two nodes with 256 replicas, where an open took 190 ms |

A later run of 32 shards on 9 machines at 300,000 writes/s took 5.4 s, with writes after 5.9 s. Its nodes had a third more replicas and writes, and were already behind before the kill; it has no timeline.

So the bound is still missed by the last shards. Not tried: a checkpoint period of 6 s, more than 10 concurrent steps on a cold disk, and refusing clients' handshakes until the leaders are elected.

### Why roots are not logged

A doorbell from a logged root is right only if no entry follows it. On a busy shard the last 60–120 ms of entries always do, and some are acknowledged. Their root needs:

- the outcome of each write, so the sessions and the conditions' values as of the logged root;
- the hashes of every sibling on their paths, so the effect of all changes since the checkpoint.

An image and a journal of leaf hashes supply only the second, for 40 more bytes per write and a new state of a leaf. The first needs the replay that they were to avoid, and so does the first diff or write after that doorbell.
An idle shard would gain, but its replay is at most that of a busy one.

Electing the replica with the least to replay was not built either. In the timeline it would have cut the worst shard's work from 84,000 to 74,000 changes.

## What is left

- The work is up to 12 s of a node's writes. With many real-size replicas at a low rate each write costs more, since few share a node, and a cold start reads 200–400 MB per leader. 64 such replicas were not measured,
  since no machine had the disk for them; at 1.3 GB/s their 21 leaders would need 3–6 s after a reboot. A shorter checkpoint period would cut that in proportion, at the writes' expense.
- After a power loss each shard waits until the slowest of its nodes has read its log.

## Small shards in a storm

`experiments/restart-trace` records each phase of `storm`. A tenth of it at 30,000 writes/s, on 3 nodes and 4 shared cores, one run each, in seconds from the start:

| Cumulative change | Logs read | Elected | Last leader current | Last follower | `restoreTree`, CPU-s |
|---|--:|--:|--:|--:|--:|
| Before | 1.3 | 1.75 | 5.95 | 9.85 | 9.5 |
| Not kept: two replays per node, without parallel reads | 0.7 | 0.8 | 4.9 | | |
| A checkpoint for small trees; replays yield; fewer preloads | 0.8 | 1.15 | 1.95 | 4.4 | 2.4 |
| Preferred leaders replay first | 0.95 | 1.35 | 1.95 | 5.3 | |

- **A restart replayed the whole load.** A tree of 39,000 keys reached no rule for a checkpoint within two minutes. It now gets one after 20 to 40 s, if the changes reach half of its keys. The period keeps that off the disk at higher rates.
- **Replays starved the control path.** Fifteen goroutines each held a processor for 10 ms, and every read of the log and every vote waited for all of them. They now yield every few milliseconds. Limiting their number works too, but would leave a cold disk's queue empty.
- **The node that starts first wins most elections**, 34 of 52 in one run. The others now replay their preferred shards first, and take those over.
- **The benchmark hid the doorbells.** It read them only after every node had passed `/readyz`, which waits for followers and health. It now times both at once, so earlier figures are upper bounds.

**Wrong guess: more frequent checkpoints keep helping.** Loading the leaves costs half as much as replaying, and the log's entries touch nearly all of them. One store in `BenchmarkSmallRestart`, before the new rule:

| Flushes per checkpoint | 16 | 8.9 | 4.2 | 2.2 |
|---|--:|--:|--:|--:|
| Opening; the log's 6 s, ms of CPU | 37; 9 | 36; 14 | 23; 17 | 14; 23 |
| Disk bytes per write | 389 | 407 | 437 | 473 |

At full scale on 32 threads, with 300,000 writes/s, before the last change:

| | Logs read | Last leader current | Every consumer's doorbells | Every consumer current |
|---|--:|--:|--:|--:|
| Before, on a contended host | 0.95 | 3.65 | 4.2 | 39.6 |
| After | 0.85 | 2.45 | **3.25** | 14.1 |

The log comes from the disk, since it is written directly. The leaders need about 26 CPU-s, and the nodes had used 49 by then, beside 6 cores of clients that reconnect. Why doorbells follow up to 0.8 s later was not traced.
With real-size shards, 64 of them on 15 machines, the latest roots took 2.1 s, in one run.

With all changes, two runs on a host that withheld 178 and 1,214 CPU-s had the last leader current after 2.35 and 3.65 s, doorbells after **3.5 and 5.3 s**, and every consumer current after **18.5 and 22.8 s**.
Write p99 was 500 and 3,604 ms meanwhile, against about 240 before. So the replay order has no measured gain. One real-size shard at 9,400 writes/s took 0.7 s and, on a slower host, **4.0 s**, which was not traced.
