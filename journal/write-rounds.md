# The fixed costs of a round of writes

## Problem

With 64 writers that each write to every shard, the nodes took 15 cores at 80,000 writes/s and 18 at 300,000. Profiles of five nodes on an idle 32-core EPYC, with
5M records and seven full readers, by cores:

| Part | 80,000/s | 300,000/s | Paid per |
|---|--:|--:|---|
| gRPC, sockets and the scheduler | 5.9 | 4.0 | Message: about 45 µs at the node, for one to four writes |
| Raft, its log and its transport | 2.4 | 1.7 | Entry: about 100 µs over three replicas |
| Submitting, sessions, transactions, compression | 1.2 | 2.3 | Write |
| Tree, change sets and flushes | 2.9 | 6.7 | Write: 7 µs on each replica |
| Live diffs and doorbells | 1.7 | 1.8 | Consumer and root |

Apart from system calls, no function has 3%. Nearly all of the time is cache misses and system calls: a group's state has left the caches by its next round.

## Method

Separate runs differ by more than most changes gain. So an instrumented build read a switch for each change from a file, and one run of `peak` alternated between the variants
every 1.5 s, three times each, sampling the processes' CPU time and the client's latency. The machine that was meant to be idle was often not, which hid the smaller effects.
**Only the gains that a figure below supports are measured.** The others rest on the profile.

## Changes

| Change | Why | Alone |
|---|---|---|
| **Send slots.** A node names the time at which a message arrives just before its next round. The client sends once per round, and the node answers once | A write that is sent earlier only waits at the node | At 80,000/s the writers' process takes 3.0–3.4 cores instead of 4.8, in two runs, and the nodes about 1 less. The median write is 2 ms slower |
| **A window of 20 ms instead of 10** | Half the entries | 13.5 cores instead of 16.2 at 80,000/s. The median write takes 22 ms instead of 15 |
| **Appends replace Raft's heartbeats** | An unsent commit index set off a heartbeat at every tick, and each response a probe: 8 messages per 50 ms beside 10 for the entries | Within noise. With the slots and pushed diffs, Raft's library fell from 1.05 to 0.55 cores at 80,000/s |
| **A proposal confirms the gets before it**; other gets start four times per window | A ReadIndex took four messages that no other group shared | About 0.7 cores at 80,000/s, at the edge of the noise. The median get takes 14 ms instead of 4 at a window of 40 ms, and 4 instead of 2 at 20 ms with only the first half of the change |
| **Followers apply at publish points**, several entries in one batch of lookups | Fewer wake-ups, and the leaves are still cached at the publish | Within noise |
| **Leaders' entries go first**, and results reach the Raft worker with its next round | A round's follower work took every processor just when the next round's messages arrived | Within noise |
| **Sessions are prefetched**, and a single result needs no allocation | Four dependent cache misses per write and replica | 0.68 → 0.16 cores at 300,000/s, of which about 0.15 moved to the prefetch |
| **Results are encoded as they arrive** | Two allocations per write | 0.26 → 0.15 cores at 300,000/s |
| **Every third round publishes** | Hashing the upper levels, and a diff per root | Within noise for the store. 100 ms instead of 25 saved 0.7 cores of pulled diffs at 80,000/s |
| **Two SHA-256 messages are interleaved** | Hosts without AVX-512 spent 0.9 cores at 300,000/s in serial hashing | 180–200 ns per value instead of 300–320 (`BenchmarkComputeSums`) |
| **Gets reuse goroutines** | Growing a stack was a third of a get's 20 µs | Not measured alone |

The slot needs no clock comparison. The node adds the time until its round, less a quarter of the window, to the send time that the message carries. A slow message makes the next one earlier.

## Together

A quarter of `peak` on one 8-core machine, load included: `--shards 128 --writers 16 --consumers 750 --records 1000000 --duration 10s`, five nodes, alternating with release 0.1.0, three runs each.
The newer build also has pushed diffs and the admission mechanism, so the gain is not that of this page alone.

| Writes/s | Build | Nodes' cores | Write p99, ms | Doorbell p99.9 | Apply p99 |
|--:|---|--:|--:|--:|--:|
| 20,000 | 0.1.0 | 5.0, 4.7, 4.6 | 266, 172, 242 | 365, 406, 348 | 647, 655, 688 |
| 20,000 | Now | 4.3, 4.3, 4.2 | 77, 100, 130 | 250, 274, 307 | 307, 324, 385 |
| 75,000 | 0.1.0 | 4.8, 4.9, 4.7 | 1,524, 479, 483 | 819, 860, 496 | 3,605, 1,671, 1,245: all failed |
| 75,000 | Now | 4.4, 4.6, 4.6 | 166, 143, 148 | 303, 299, 320 | 397, 401, 447 |

The switches were alternated again on two such machines, six times each, at 20,000 and 60,000 writes/s. **No single one moved the nodes' CPU by more than the noise of 0.3 cores**, which does not confirm the
0.7 and 1 core above: a node that is short of CPU batches by itself. The slots cut the writers' process from 1.1 to 0.7 cores and from 1.5 to 1.0–1.2. Batching the gets doubled their median, from 4 to 8 ms.
The first changes to reconsider on a quiet 32-core machine are therefore the batching of gets and the followers' deferred entries.

## What failed

- **Wrong guess: that slots alone would save four cores.** In the first comparison they saved one. Most of the remaining messages were pulled diffs and gets, which the first profile had not told apart from writes.
- **A window of up to 80 ms.** It doubled at a queueing delay of 7 ms, which every busy round has. At 300,000/s the median write took 62 ms, against 50 with a fixed 20 ms.
- **Each node's rounds at its own offset.** The same CPU, and a p99 of 33–38 ms against 36–59 at 80,000/s, but no better at 300,000/s. Not kept, as in [garbage-collection.md](garbage-collection.md).
- **A margin of 40% of the window**, and **a window of 15 ms** at 300,000/s: no better, and worse.
- **`PREFETCHT0` of a leaf as soon as its address is known**, instead of reading its header first: lookups took 1.6–1.8 s against 1.4–1.6 in `BenchmarkBusyNode`.
- **Gets in the writes' message** while the window is 40 ms. It would remove a get's last two messages, but makes it as slow as a write. At 60,000 writes/s on
  8 cores it gained nothing, so it was not kept at first; see [below](#at-saturation).

## Roofline

The estimate of 20 µs per write came from a tree that is in the cache. On a machine whose 32 hardware threads are all busy, the profile at 550,000 writes/s has, per write:

| Part | µs | What bounds it |
|---|--:|---|
| Lookups and tree updates | 5.7 | Three or four dependent cache misses, and a leaf of 24 lines, on each replica |
| Hashing values and nodes | 4.0 | About 30 SHA-256 blocks per write and replica, which the released tree format fixes |
| Staging and change sets | 2.3 | Copies into memory that is not cached |
| Flushes | 4.6 | Three fifths are the kernel's: fresh pages of the page cache |
| Entries: encoding, decoding, sessions, results | 4.0 | |
| Raft, log and peers | 1.9 | |
| Client messages, gets, scheduler, collector | 6.6 | |
| **Without consumers** | **29** | |

So 300,000 writes/s take at least 8.7 cores before the first consumer, and before the costs per entry and message that a window of 20 ms adds: the target of 9 is out of reach with three
hashing replicas. The load leaves the nodes about 20 cores, of which 3,000 consumers take 3, which allows about 590,000 writes/s. At 80,000/s the store alone takes 2.5 cores, 25,000 entries a
second 1.5, and the consumers' 30,000 frames and their pushes 2.5.

A write waits up to one window for its slot, a quarter for the round, and 8–10 ms for the commit. One that follows a conditional write of its key waits a second window, and more than 1% do. The p99 therefore
cannot be below about 55 ms at a window of 20 ms. A window of 10 ms allows 30 ms, but takes about three more cores, which at 300,000/s this machine does not have.

## At saturation

The figures below are from half of `peak` on 16 of 32 shared cores (`--shards 256 --writers 32 --consumers 1500`, 4–10 million records), with `perf record` over all processes.
The host's speed changed by a factor of 2 within minutes, so only alternating runs compare. Page faults on fresh memory took 3.6 s of CPU per GB there.

At 300,000 writes/s on a quiet host, which is that half's capacity:

| Part | Cores | µs per write |
|---|--:|--:|
| Applying on three replicas: lookups, tree, hashes, change sets | 3.2 | 11 |
| Flushes | 0.8 | 2.7 |
| Diffs for pushes, of which 0.8 reads old values: a `pread` and a 4 KiB block for each | 1.2 | 3.8 |
| Raft, its log and its links | 1.3 | 4.2 |
| gRPC, sockets and the scheduler in the nodes | 2.3 | 7.7 |
| Validating writes; gets | 0.7 | 2.3 |
| The writers' process, about half of it the Go client | 3.6 | 12 |
| The consumers' process | 2.2 | 7.4 |
| **All** | **15.3** | **51** |

No function has 5%. A cache miss costs about 130 ns, and a write has about 20 of them in the client alone. So 32 such cores allow about 620,000 writes/s while the trees are small and no merge runs, and
750,000 needs 43 µs. The whole `peak`, whose nodes hold four times as many keys and merge meanwhile, took 77 µs per write at 375,000/s: applying 17, diffs 8, flushes and merges 5.5, collections and page faults 7, and the load 26. The fixed costs that remain at the longest intervals are about a quarter.

| Change | Alone |
|---|---|
| **The write window's target follows the timeout.** At saturation a node answers in 200–500 ms without a standing queue. A window for 150 ms then left cores idle, and gave the writer of the most popular key the same share as any other | At 240,000/s, write p99 was 2,523 and 1,720 ms with gets at 688 and 598. With a floor of 64 KiB instead of 16: 2,163 and 623. With the longer target: 582 and 483, the same as the gets. Without any window: 248–934 |
| **Intervals grow in proportion to the delay, from 20 ms on**, the window to 80 ms. Before, they grew from 3 ms and ended at 28, the window at 40 ms | Offered 260,000/s on a contended host, it completed 237,000, 249,000 and 229,000/s against 208,000, 180,000 and 157,000. On a quiet host at 240,000/s the median write took 42 ms against 60, and at 300,000/s 67 against 42. In the whole `peak` on 32 cores, the worst apply p99 was 1.2 s against 26 at 300,000/s, and 1.7 s against 14 at 450,000/s; growing from 12 ms on gave 2.8 s. The earlier rule there also kept the doorbell tick at 100 ms |
| **Gets travel with the writes** from a window of 40 ms on. They were two thirds of the writers' messages | Not measured alone. At saturation the nodes' gRPC readers fell from 0.30 cores at 135,000/s to 0.22 at 236,000/s |
| **A heap headroom of 1.5 GiB or a fifth**, instead of up to 3.25 GiB with a minimum of 3.75 | The largest RSS of the default `peak` fell from 5.5 to 4.0 GiB. A node then collects every 3 s, which takes 2.1 of the nodes' 20 cores at saturation. At 350,000/s, alternating with up to 3.25 GiB: 19.2, 19.6 and 19.5 cores against 18.0, 17.1 and 18.3, but a worst apply p99 of 1.3, 1.8 and 1.3 s against 2.1, 2.3 and 0.7, probably since the larger heap touches fresh memory |

The longer target costs latency under a lasting overload: up to 400 ms for every client of that node, unless its writes have short timeouts. A bulk writer keeps the target of 150 ms.

Not built, with the gain that the profile allows:

- **Pushing each root at once** instead of on a tick would cut apply p99 by about 65 ms, but the fleets' messages would triple: 4% more CPU.
- **Inline storage for a client's batches** would save about 1%, and would pin the buffers of a bulk load.
- **Larger gRPC write buffers** gain nothing with TLS, which writes each record of 16 KiB by itself.
