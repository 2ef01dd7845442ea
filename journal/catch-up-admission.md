# Catch-up admission

## Problem

Two kinds of page request share a node. Live consumers ask for about 60,000 small pages a second across the cluster, and
each must cost microseconds. After an outage, hundreds of consumers ask for tens of megabytes each while writes continue.
Some of them never read the answer.

## Live pages

A live page whose roots the replica has is read on the stream's own goroutine, with no ReadIndex. Identical requests
share one read and one packed encoding. `BenchmarkLivePage` times `Submit` to `Release` for adjacent roots that differ in 60 values of
1,000 bytes (in memory, three runs, a shared 32-core EPYC VM, before the age lookup described below, which these requests skip):

| Request | µs per page |
|---|---|
| Prefix that matches nothing | 1.9, 2.0, 1.9 |
| Prefix that matches one change | 3.0, 3.0, 2.9 |
| All 60 changes, read | 29, 28, 23 |
| All 60 changes, shared | 1.1, 0.7, 1.1 |

The cache keeps a live page for one second. That bounds how long a page outlives its root without any link to expiry, and
makes a FIFO enough for both expiry and eviction. Consumers share a page only if they have the same two roots.

## Telling live from bulk

**Wrong guess: a root at most 512 log entries behind is live.** In `rootdiff bench catch-up`, 2 million writes took too few
entries per shard. A profile of one node during the 300-consumer phase showed 3.0 s of 7.7 s of page reads running inline,
outside the bulk pool and its throttle. A request is now live if its root was superseded at most 2 s ago. The lookup
is skipped for a first page within 8 entries, the usual live case.

| `bench catch-up`, one run each | One consumer | 300 consumers | Write p99 meanwhile |
|---|--:|--:|--:|
| By distance; an unrelated replication fault stopped a node later in the run | 0.15 s | 18.4 s | 7.2 s |
| By distance, second run | | about 11 s | 2.7 s |
| By age | | not finished | 3.0 s |

**These miss the targets of 9 s and 50 ms, and they do not show whether the change helped.** Other jobs oversubscribed the
machine (load average 59 after the second run, 119 after the third, in which the benchmark got under 10 cores). The writers also share a
process with the 300 consumers, which used 10 cores, so their latency includes that process's run queue. Repeat this on an
idle machine. The same profile put the server's cost of sending at about 2 ns per byte, before pages were sent without copying.

## 300 consumers at once

`bench catch-up`, one run per row unless two are listed, on a machine that other jobs kept busy. Times follow that load as much as the
code, so the counts of entries read are the better evidence. One consumer reads 0.7 to 1.6 million entries.

| Cumulative change | Load average | Seconds | Write p99, ms | Entries read | Node CPU, s | Generator CPU, s |
|---|--:|--:|--:|--:|--:|--:|
| Before | 85–129 | 73.7 | 4,653 | 76M | 541 | 304 |
| Writers in their own process; pages sent without copying; batched throttle sleeps; targets shared for 1 s | 100 | 40.1 | 170 | 65M | 318 | 185 |
| Cheaper checks, and history over several checkpoints (benchmark only) | 32–62 | 32.3 | 137 | 60M | 283 | 169 |
| `GOGC=50` (benchmark only) | 62–79 | 22.9 | 201 | 63M | 263 | 139 |
| Long diffs and their targets cached for 10 s | 40–45 | 12.7, 15.3 | 49, 96 | 7.6M, 10.1M | 145, 157 | 109, 110 |
| Not kept: the client's monitor yields before it judges silence | 43–64 | 9.7, 24.3 | 48, 118 | 5.6M, 15.7M | 127, 175 | 93, 133 |

- **Consumers at the same root shared almost nothing.** Each asked for the current root, and a shard's root changed four times a second.
  A `Follow` that starts from a cursor now accepts the target of an identical long diff, and then continues to the current root.
- **Sharing for 1 s gained nothing.** Consumers drift seconds apart, so each second began a new target with new pages. At 10 s the reads
  fell sevenfold. A bulk request checks that its root is retained, so expiry stays exact; that check is about 3% of the nodes' CPU.
- **Sending without a copy, and batching the throttle's sleeps, have no measured gain of their own.** Runs at 1/16 scale varied twofold with
  the machine's load. The first removes a cleared buffer and a copy per page. The second replaces a sleep per page, which timers can stretch to 1 ms.
  `sendCostPerByte` went from 2 ns to 1 ns by estimate.
- **Connections were reset during the catch-up.** Runs had 320 to 1,034 resubscriptions, and the bytes sent rose with them, from 20.7 to 25.3 GB.
  The likely cause, not confirmed: each of 1,500 connections gets about 1 MB/s, so a heartbeat waits behind megabytes of pages for longer
  than the silence limits. That guess was wrong; see below.

## Reset connections and the read-ahead window

`ss` showed sockets with 780 KB that the client had left unread for 1.45 s. Each of 300 consumers had requested 8 MiB, which is over a second of the
process's CPU, and Go fires timers on time while goroutines that wait for the network do not run. So the client judged healthy nodes silent, and
read their pages again.

- **Yielding eight times before the verdict** (`experiments/latency-patches`) took 0.55 s, and cleared only 8% to 18% of the suspicions. Rejected.
- **Unread bytes.** At the limit, the client peeks at the socket, and counts anew if there is data.
- **A window that follows the rate.** A `Follow` keeps 1 MiB requested, plus what it has handled in the last 150 ms, up to the former 8 MiB. It converts that to
  pages by their mean size, so small live pages are not limited. The price is paid beyond a round trip of 150 ms: at 300 ms, the arithmetic gives 7 MB/s instead of 27.

One cluster, the same cursors six times in this order, on 26 cores:

| Peek | Window | Generator's `GOGC` | Seconds | Write p99, ms | Resubscriptions | GB sent |
|---|---|--:|--:|--:|--:|--:|
| Yes | Yes | 50 | 11.6, with cold caches | 56 | 83 | 19.3 |
| No | No | 50 | 11.8 | 53 | 490 | 22.9 |
| Yes | No | 50 | 9.9 | 57 | 80 | 18.9 |
| No | Yes | 50 | 10.0 | 55 | 233 | 19.2 |
| Yes | Yes | 400 | 8.0 | 39 | 1 | 18.1 |
| Yes | Yes | 400 | 6.9 | 56 | 1 | 18.7 |

The two changes overlap in their gain. The window also keeps the heap small enough for the generator's usual `GOGC`, so this workload's exception is gone.

Smaller changes, with only a profile as evidence:

- A page is read once per cache line before it is decoded. Decoding fell from 18% of the generator's CPU to 10%.
- A received message is copied without zeroing its buffer first, and a bulk request checks its root once instead of twice (4% of the nodes' CPU for both checks).
- While pages wait for the handler, new requests wait until half of the window is free, so that they share messages.

With all of them, one run from cold caches on 26 cores took **7.0 s**, with a write p99 of 46 ms, no resubscription and 18.1 GB sent.
One consumer took 0.13 to 0.18 s in the five runs on this machine, 0.16 s before any change.

## One consumer

It takes 0.23–0.24 s on a family 25 EPYC, against a target of 0.2. On a family 26 beside other jobs, with `--consumers 1`:

| Variant | Seconds |
|---|--:|
| As it is | 0.24, 0.20, 0.18, 0.17 |
| Twice the bulk workers | 0.16, 0.26 |
| A first page of 128 KiB instead of 64, so that most shards need one request | 0.16 |
| Both | 0.28 |

None is outside the spread, so none was kept. The nodes spend 0.7 s of CPU on the diffs, two thirds of it merging the change sets at their edges, which ten workers
could do in 0.07 s. The consumer's handler is busy for 0.025 s. Meanwhile the 2,000 live writes a second take 7 cores, because at that rate nearly every write has a Raft round
of its own. Pages arrive quickly at first, and at a third of that rate from about 30 to 110 ms.

Execution traces of the five nodes and the consumer, with a log event per page, then gave the causes. The roofline is 0.57 s of page reads on ten bulk workers, or
57 ms. The traced run took 157 ms, and 61 ms after the changes below.

- **For 22 to 25 ms no node delivered a page, because every worker was in `openat`.** Linux doubles a process's descriptor table on demand, and waits for an RCU grace period
  each time. The nodes open their segment files at the same rate, so they all stopped together. With 300 consumers, `accept` blocked for 21 ms and `openat` for 30 ms.
  A node now grows the table once, at its start, and the next trace had no such gap.
- **The second half ran with 14 to 16 requests in flight instead of 125.** A shard's 110 KB needs a second page, for which `Follow` reserved 512 KiB of its 8 MiB. So few requests
  over five nodes left the workers idle for two thirds of the time. Pages now grow from 64 to 128 to 512 KiB, which costs a long diff one round trip.
- The node read ahead with the first page's size, which no client requests for the second. Both now use one sequence of sizes.

Whole runs on a family 26 EPYC whose speed varied twofold within the hour. Each column is a round of adjacent runs.

| One consumer, ms | 1 | 2 | 3 | 4 | 5 |
|---|--:|--:|--:|--:|--:|
| Before | 136 | 142 | 114 | 143 | 173 |
| Descriptor table alone | 152 | 115 | 84 | | |
| **With the page sizes** | 127 | 98 | 74 | 82 | 94 |

With 300 consumers the same runs took 5.0, 7.2, 5.8, 7.8 and 6.0 s before, and 6.6, 8.6, 5.0, 7.5 and 6.9 s after. Their write p99 was 12, 38, 35, 46 and 22 ms before, and
27, 38, 44, 37 and 23 ms after. To remove the drift, one cluster then alternated the variants six times, from the same cursors and with no page cached:

| Cumulative change | One consumer, ms | 300 consumers, s | Write p99, ms |
|---|--:|--:|--:|
| Descriptor table | 68–92, median 81 | 3.9–4.6, median 4.1 | 22–31 |
| **Page sizes** | 62–78, median 64 | 3.3–4.8, median 3.8 | 20–31 |
| Not kept: no ReadIndex for a request that adopts a shared target (`experiments/latency-patches`) | 56–71, median 59 | 3.6–5.2, median 4.3 | 23–36 |

Three whole runs of the last variant took 60, 52 and 84 ms for one consumer and 4.2, 3.6 and 6.8 s for 300. The old code between them took 105, 87 and 136 ms, and 3.8, 3.3 and 5.0 s.

**The write p99 beside 300 consumers did not change.** The guess was their 60,000 ReadIndex calls a second, but removing half of all calls gained nothing. The traces show no lock
on the commit path: fsyncs take up to 20 ms, and Raft workers and senders are runnable or descheduled for up to 19 ms. The throttle hardly acts, since commit
latency averages under its 15 ms, and one worker can still send more cached pages than the consumers read.

## A replica that is catching up

A follower that lacked a delivered root held the request for 400 ms, and then for a ReadIndex of up to 5 s, unless its last confirmation was over a second old.
A node that has just restarted, or is 0.9 s behind, passed that test. Now both waits together end after 250 ms, and the client asks the next replica. The leader
always has the root. A healthy follower still answers `resnapshot` for a root that never existed, because its ReadIndex takes milliseconds.

In `bench failover --faults kill` on 26 cores, the worst shard's apply p99 was 549 ms in the kill phase and 299 ms before it. The earlier 2.7 s was from another
machine and an older build. A run during which other jobs took a third of the cores had 1,720 and 1,212 ms.

Hedging in the client was not built: a client that is short of CPU would double its own requests.

## Reconnection storms

In a `storm` that got 7 of 32 cores, the consumers had not caught up after 19 s, and 37% of the generator's CPU went to opening connections. A
busy process let its 400 ms dial timeout expire on connections that the kernel may have completed, and hedged its first topology request to
every node. The dialer now asks the kernel before giving up, and the first request is hedged after 1 s. The next run, with about 17 cores,
had first doorbells after 2.2 s, every consumer current after 3.5 s, and a write p99 of 442 ms (244 ms before the restart). The runs
differ in load too, so they do not isolate the gain.

Later, with the window and the peek, one cluster went through several storms from the same cursors, restarting before each. It had 26 cores, and used all of them.
The variants are in `experiments/latency-patches`, or were a few lines.

| Variant | Dropping out, s | First doorbells, s | Caught up, s | Write p99, ms |
|---|--:|--:|--:|--:|
| **Unchanged** | 40 | 1.36, 1.04 | 2.2, 3.0 | 94, 92 |
| The last bulk worker pauses for up to three quarters of its time, and a new subscriber gets its first frame at once | 40 | 1.53, 1.47 | 3.1, 3.1 | 110, 133 |
| Unchanged | 15 | 1.12 | 1.6 | 170 |
| The benchmark starts each consumer on its own goroutine | 15 | 1.23 | 1.5 | 122 |
| The pause alone | 15 | 1.21 | 1.9 | 98 |
| The pause and the first frame (*) | 15 | 1.06 | 7.0 | 252 |
| Those, and `Follow` waits for its first frame before it reads (*) | 15 | 1.44 | 9.5 | 221 |
| Unchanged (*) | 15 | 2.26 | 5.7 | 242 |

(*) The disk wrote up to 1 GB/s during these later storms, so they say little. None of the variants was kept. The immediate first frame also encodes a frame per
subscription, which `TestScenarioHotFanOut` refuses.

**Wrong guess: bulk reads cause the storm's write tail.** They are a fifth of the nodes' CPU. The slowest commits came 0.5 to 1 s into each storm, together with a
garbage collection on a node and Raft rounds of up to 150 ms, while the machine had no idle core. Write p99 has little margin, and was as high before the restart.

## Bulk work

These were chosen by reasoning; no alternative was built.

- Live and bulk have separate worker pools. With strict priority in one pool, an overloaded node would never finish a
  catch-up.
- Each pool serves the consumer that has used the least time. Round robin would give a consumer of full pages hundreds of
  times the share of one with small pages.
- The bulk pool halves when commit latency is 15 ms above its lowest value since bulk work began, down to one worker. A fixed
  threshold would keep a node with slow disks at one worker.
- A cached page costs little to read but as much to send, so bulk cache hits also pass through the pool, and a throttled
  worker sleeps for the estimated send time.
- The next page is read ahead only when no request is waiting.

## Undelivered bytes

A first-come budget would let 400 consumers that never read take all 384 MiB and block everyone else. Instead the budget
only shrinks each consumer's window: 8 MiB normally, one page once half is used, and one page of 32 KiB beyond it. No
consumer waits for another. The price is a soft bound: beyond the budget, each consumer can add two small pages, and a page holds
at least one change of up to 2 MiB.

`TestScenarioDiffSlotHog` failed at first, with 339 MB undelivered against a budget of 16 MiB. Hundreds of requests had
joined one read in progress while the budget still looked unused. Running requests now reserve their page size.
