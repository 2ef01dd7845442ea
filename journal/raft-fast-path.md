# A fast path beside Raft

## Problem

At 200,000 writes/s on 32 cores, the five Raft workers took 17 of the nodes' 151 CPU seconds, half of it inside etcd raft. An entry made about 20 calls into three `RawNode`s, each of which
allocates, clones the data, or walks a map that has left the caches. That cost is per entry, and 512 shards make 25,600 entries a second at any load. A node had one worker, so it was also serial:
a round's own work raised the queueing delay, which doubled the window, and write p99 was 190 ms with cores idle.

**Roofline.** An entry needs two appends, two acknowledgements and three log records: about 10 µs of cache misses, or 0.25 µs per write at 1,000,000/s. Its 225 compressed bytes per write cross two sockets,
three log writes and six checksums, about 1.3 µs. The packets and fsyncs of 50 rounds a second add 0.3. That is about 1.9 µs per write.

## Options

| Option | Result |
|---|---|
| Fewer calls into Raft | Not built. By the profile it saves at most two fifths: the `Ready`, its messages and `proto.Clone` remain |
| Append to the log behind Raft's back | Impossible through the public API. `unstable.offset` stays behind, and the next slice panics |
| Rebuild the `RawNode` after a fast path | Works for a follower. A leader cannot be constructed without a faked election and an entry |
| **Let the `RawNode` stand still, and replay into it** | Chosen |

The fast path speaks Raft's own messages, so each replica chooses alone, and no protocol hands a group over. Any other event goes through `getNode`, which first gives Raft all missed entries as one proposal or append,
and one acknowledgement per peer, and discards the output. Durable entries go in without their data. **Raft then derives the commit index itself, and an assertion compares the two**, so every simulated fault checks the fast path against the library.

Three things had to leave Raft for the path to stay active:

- **Applying.** Raft counts every committed entry as applied, and the replica releases entries itself. A machine that falls 2 MiB behind goes to the replay, which reads the log off the worker.
- **The leader's reads.** Each `ReadIndex` would end the path, and a busy shard has one in most windows. A request and a reply of their own replace Raft's heartbeats.
- **Commit notices.** An empty append has a reply. A notice has none, and is safe for a follower whose last entry has the leader's term.

A peer that Raft would not send to, such as a dead one, is skipped, so a failure does not double the cost. A follower 32 entries or 1 MiB behind is left to Raft's flow control.

**Wrong guess: enter the path only when nothing is in flight.** That is simpler, but an overloaded shard never is, so the path would end just when it is needed.

**The assertion found one bug.** A sync raised the durable index, a response in the same batch ended the path, and the replay committed an entry that the replica had not.

**It missed another, which 3 of 1,500 fault schedules found.** I had argued that a replay's output holds no snapshot request, since a skipped peer is paused. A later change also skipped a silent peer that was not.
Raft then waited without end for a snapshot that nobody sent. A replay now reports it as failed.

## Measurements

The full `peak` with 3 million records on 32 cores (EPYC), 7–10 s, with switches in one build. Each figure is one run.

| At 300,000/s | Nodes' µs per write | Write p50; p99, ms |
|---|--:|--:|
| Chosen | 39.3, 39.8; 43.6 on a contended host | 27; 48, 49; 61 |
| Without the fast path | 44.2 | 27; 56 |
| **Apply on the worker** ([patch](../experiments/worker-patches/inline-apply.patch)) instead of one hand-off per round | 42.6 | 28; 120 |
| One worker per 8 cores instead of per 4 | 38.1 | 27; 48 |
| A window of 10 ms instead of 20 | 52.6 | 18; 45 |

- Applying inline saves no CPU: the hand-off is one wake-up for hundreds of entries, and a shard's state is cold on any core. It makes every long `Apply` a stall of the worker. The pool stays.
- Halving the window costs 13 µs, although Raft's share is now small. Clients' messages, roots and pushes all follow the window.
- One worker is cheaper at this rate. At 800,000/s it would be busy nearly half of the time, with no room for bursts or TLS, so there are two. Four completed 762,000/s against 782,000.

At 800,000/s, a window that could not stretch beyond 20 ms completed 749,000/s and failed, so the stretching stays. Letting followers use all apply goroutines instead of half changed nothing.

### The log

| 200 writes with `fdatasync`, CPU µs each; one run on a busy machine | 16 KiB | 256 KiB | 1 MiB |
|---|--:|--:|--:|
| Appended, through the page cache | 278 | 308 | 1,165 |
| Recycled | 242 | 300 | 496 |
| Appended, direct | 302 | 311 | 452 |
| Recycled, direct | 157 | 213 | 344 |

I first rejected direct writes on these figures, since a busy log is mostly recycled. Then a machine wrote 0.3 GB/s into fresh page cache and 2.0–2.4 GB/s directly. Files above 4 MiB are now written directly, with the last partial
block written again, so the format is unchanged. At 800,000/s write p99 was 225 ms against 287 and 492, at the same CPU. The price is that a returning follower and a restart read the log from the device.

**One direct run collapsed**, with fsyncs of 135–305 ms, on a contended host. That build wrote a frame in pieces of 2 MiB, each of which waits for the device's whole queue. A frame is now one write. Whether that was the cause is not known.

**Failed: gathering a round's fsyncs** ([patch](../experiments/worker-patches/gathered-fsync.patch)). A node delayed its sync by an eighth of the window, so that its peers' entries would share it. It synced 73 times a second with and without.
The peers' packets arrive before the syncing goroutine runs.

### Reads of evicted entries

Raft read a lagging follower's entries on the worker, which now means the device. `raft.Storage` cannot say "later", but Raft takes an empty result for nothing to send. The worker returns that, reads on another goroutine, and prompts Raft
with a heartbeat response. A node that was down for 8 s recovered in 1.1 and 3.0 s against 0.9 and 2.9. On saturated cores it took 2.0–5.1 s against 1.4–2.8, with 4 or 16 reads at once: catching up now yields to the live load.

### The write gap after a kill

The gap was 260–330 ms although most elections took 30. Two races left some shards to a timer of 150–400 ms. The preferred successor lacked the last entry, and the other voter still waited for its rank. Or its pre-vote reached the
other voter before the refused connection did, and was ignored under the lease. That voter now campaigns at once, or handles the ignored pre-vote again. With 128 shards at 30,000/s on 4 cores, alternating: **154, 103 and 109 ms against 257, 262 and 330.**

On 32 cores at 300,000/s the gap was 145 and 151 ms, and 253 on a contended host.

### A follower that has lost entries

Raft never probes below what a follower has acknowledged, and answers each rejection with the same append: 5,800 a second in the simulation, until the follower's recovery began. The leader now ignores such a rejection, and heartbeats repeat the append.

## What is left

- A write's bytes are copied into the packet, the connection's buffer, the receiver's heap, the log's frame and its aligned buffer. Each copy is about 0.05 µs per write and replica.
- A follower's `ReadIndex` still goes through Raft on both sides.
- Between 300,000 and 790,000/s the nodes' cost grows by 13.7 µs per write. The other 7.8 cores do not depend on the rate, and are mostly clients' messages, doorbells, pushes and roots.
