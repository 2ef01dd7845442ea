# A write from the client to the log, and its answer

## Problem

`bench peak` has 64 writers and 512 shards. At 1,000,000 writes/s and a window of 20 ms, a session has 0.6 writes per round, a message 62, and a log entry 39.
So whatever is paid per batch is paid per write, and the 32,768 sessions are never in a cache, neither in the client nor on the three replicas.

At 200,000 writes/s on 32 cores the writers' process took 19 µs per write. No function had 4%, apart from system calls and copies:

| Part | µs | Why |
|---|--:|---|
| Sockets, gRPC and the scheduler | 6.5 | Two thirds of the messages carried one get |
| The client: queueing, encoding, answers | 4.9 | Three visits of a cold session, six locks and two map operations per write, and a protobuf message for each answer |
| The load: drawing, values, tracking, outcomes | 5.5 | About 15 cache misses in series |
| Gets, without their messages | 1.1 | 22 µs each |

## Roofline

A write is 300 bytes. Its value takes about 0.1 µs to generate, and the client copies it three times. The sockets cost about 25 µs per message and its answer, or 0.4 µs per write.
At least five lines are cold whatever the design: the generator's record, the session when the write is queued, sent and answered, and the callback. In this virtual machine a miss takes 100–200 ns. That gives **about 1.3 µs** for the writers' process.

On the nodes, compression and three decompressions take 1.0 µs, the sockets 0.4, and validation, one copy, three parses and three session records about 0.6: **2 µs**.

## Design

- **Packed writes and answers** (`wire.ShardWrite`). A write has the form of a command in a log entry, and an answer that of a result in a session. The entry and state formats are unchanged.
- **The leader copies a write once**, from the connection's read buffer into the draft of its shard's next entry. It checks the replica's status and the limits at a draft's first write and every 8 KiB, because they read lines that other processors write.
- **A session is two cache lines**, with its results inline. Its table has linear probing, since a Go map cannot prefetch.
- **A stream locks once per message.** Attempts have consecutive IDs, so an answer finds its session by subtraction. Each loop over sessions prefetches six ahead.
- **A node answers a message with one message**, as soon as that message's last result is ready. Before, it waited until no request at all was unanswered, which a pipelining client never allows, and then sent by a timer.
- **Gets travel with the writes** of a client that sends 8 or more batches per message to a batching node. They then take as long as its writes. Other clients' gets are unchanged.
- **The load generator** draws keys by the alias method, a block ahead, and checks completions in batches on the sender's goroutine. Keys and values are the same bytes, which a test pins, and every check remains.

## What each change gains

The writers' process ran alone on three cores, with 20 writers at their rate in a run of 1,000,000/s, against a stub of five nodes that answers in rounds of 20 ms. Each row removes one change.
Other jobs kept the machine's other cores busy. The figures exclude the time for populating a growing heap.

| Variant | µs per write, three alternating runs |
|---|---|
| **All changes** | **4.3, 4.3, 4.6** |
| Prefetches do nothing | 6.2, 5.4, 6.3 |
| Gets in messages of their own | 5.7, 5.2, 5.6 |
| The writers' heap on small pages | 6.2, 5.9, 5.9 |
| Bursts of the load every 0.5 ms instead of 2 | 5.1, 4.6, 5.0 |

The records had been on small pages by accident: the advice for huge pages waited until the heap was large, which is after they are allocated. Longer bursts add up to 1.5 ms to the latencies of a run with 64 writers, and nothing with 16 or fewer.

| Change | Before | After |
|---|---|---|
| Drawing a write among 20 million records (`BenchmarkWrite/draw`), ns | 637, 623, 594 | 279, 274, 286 |
| Its key and value (`BenchmarkWrite/encode`), ns | 410, 389, 281 | 183, 211, 232 |
| A get's state is reused: the readers' share, µs per write | 0.64, 0.69, 0.82 | 0.48, 0.46, 0.51 |

On 32 cores, `bench peak --shards 128 --writers 16 --rate 250000 --consumers 30 --records 2000000` has the shape of 1,000,000/s. Before the last three changes, and with the first version of [frames](frames.md), the writers' process
took 21, 21 and 21 s in 10 s against 39, 30 and 29. The host was contended, and four of the six runs missed the latency bounds, two of each build.

With 300 replicas and 64 sessions each on one core, a write costs the leader 0.23 µs to queue and 0.51 to compress. Each replica takes 0.16 to decompress, 0.1 to parse and 0.12 for the session.
With validation and the answer that is about 2.1 µs, without sockets and gets.

## What failed or was left

- **Parsing an entry's transactions once** instead of twice: 3.62, 3.42 and 3.47 µs per write in that benchmark against 3.32, 3.56 and 3.29, which is noise. It stays, because a malformed entry now fails before any of it is applied.
- **Prefetching a value's words** when its write is drawn cost what it saved: 1.35, 1.13 and 1.39 s against 0.95, 1.40 and 1.15. Removed.
- **Prefetching the session before the validation** of a write changed nothing measurable. `PutAsync` still takes 1 µs, nearly all in misses: a call has one write, so it has nothing to overlap them with.
- **The leader applies its own entries from the uncompressed draft** (`experiments/write-patches`): 3.16, 3.07 and 3.13 µs per write against 3.16, 3.37 and 3.17. That is too little for applying other bytes than the log has.
- **A second path for healthy sessions**, which appends a write straight to its stream's message, might save 0.5 µs. Every failure rule would exist twice. Not built.
- **No compression** would save 1.0 µs, less the copies of twice the bytes. The disk is the limit before the CPU is, so it stays.

**The goal of 3 µs for the writers' process was missed.** Of the 4.4, queueing in the client takes 1.0, gets with their goroutines 0.9, drawing and values 0.9, sending and receiving 0.8, and callbacks, tracking and reports 0.8.

## Latency and the hot shard

On 32 quiet cores, 22b6ef1c alternated with 2528c629, which also has the frames, the arena trees and Raft's fast path. The phases lasted 3 to 4 s.

| | Before | After |
|---|---|---|
| `quiet`: write p50; p99, ms | 2.6, 2.5, 2.6; 5.4, 6.2, 7.0 | 2.0, 2.3, 2.4; 4.4, 5.4, 5.3 |
| `hot-shard` with subscribers: write p50; p99, ms | 3.4, 3.4, 3.8; 8.1, 7.3, 9.2 | 3.0, 3.1, 3.2; 6.5, 6.2, 6.6 |
| `hot-shard`: ceiling, thousands per second | 274, 346, 301 | 403, 447, 396 |

**The ceiling misses its goal of 500,000/s.** On a single node with four cores, applying took 1.4 µs per write, which would allow 700,000/s, and was busy 59% of the time at 409,000/s.
What it waits for was not established. The candidates are the store's rate limit during flushes, and the load, whose writers each wait for their whole window of 2 MiB.

## The write gap after a kill

Timestamps of each new leader's election, first write and first commit, with 128 shards at 15,000 writes/s, showed that the client was not the cause: its first write arrived at most 25 ms after the election in all but one of the slowest cases.
Most shards had a leader 60–90 ms after the kill, and a few after 190–260 ms, where the first-ranked follower could not win and the second waited for its rank's delay.

A delay of one tick after a termination gave gaps of 104, 118, 124 and 298 ms against 288, 291, 212 and 200. It was dropped for a fix that needs no timer. The client now follows a redirect to a live leader without its backoff.
At 300,000 writes/s on 32 cores the gap was then 151, 253 and 145 ms. The gets' p99 in that phase was 280–350 ms, twice the writes', for a reason that was not found.

## Overload

A log of every `outcome_unknown` under overload showed a cause that [admission](admission.md) had not found. A client that is short of CPU **sent writes after their deadline**, by up to 2 s, since only the monitor's tick expired them.
Others were sent with far less time left than the node's latency, because the window was not full or they had not yet waited for a third of their timeout.

The client now sends no expired write. It refuses a write whose remaining time is below the mean latency of a slow node, or below twice that of a congested one.
Three nodes of one core were offered 260,000 writes/s with a deadline of 900 ms, on a machine whose speed varied threefold:

| Unknown outcomes, of about 750,000 writes | Three alternating runs |
|---|---|
| Before | 39,268; 13,469; 9,203 |
| Twice the latency under congestion, alone | 7,651; 20,910; 22,844, against 24,586; 574; 889 |
| All three rules | 25,164; 26; 15 |

The first run of the last row had the slowest host, and most of its unknown writes were sent with over 500 ms left. No rule of the client can prevent those, so [K31](bugs/K31-unknown-outcomes-in-overload.md) stays open.

An overload does not multiply the log's work. At 1.7 times the capacity and without deadlines, the logs took about 450 bytes per acknowledged write, against 660 at a low load, since a shard refuses a retry before it is logged.
