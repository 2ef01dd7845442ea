# Pushes in an overload

This changes the rules of [pushes that cost per change](fan-out.md). The invariant is that **a delay must not cause work**.

## Problem

Overload lowered throughput, and `peak --spread-displays` passed one of seven runs from 300,000 writes/s on. What ended its streams was not known.

`experiments/stall-trial` stops a benchmark's own processes and counts what follows. On 4 cores, with 146,000 pairs of a consumer and a shard, a pause of all nodes for 2 s gave
249,000 joins, 200,000 ends by the nodes, 38,000 pages and an apply p99 of 12.3 s. Each timeout that detects a faulty replica also fires in a general stall, and its remedy is work:

| Rule | What it did after a stall |
|---|---|
| A feed whose confirmation is 1 s old ends its members | Every confirmation was that old. A follower's also takes two or three heartbeats, and so was the first to be late in any overload |
| A stream that is 0.4 s overdue is silent | All were. The shards then tried every replica, each with its own timer and message |
| A node whose stream has failed is avoided for 5 s, and one that is down gets no join | With all of them so, 512 shards of each display requested pages |
| Each tick reads for all joiners | A joiner's root is up to 15 s old. Joiners that trickle in made every feed scan those 15 s in every tick: 14% of the nodes' CPU |
| A shard with four unmerged pushes reads pages | A key that may have changed back prevents a merge, and 2% of the writes do change one back. So 0.2 s of delay sent indexers to pages |
| A client asks more relays while most shards are stale | Late shards are stale on every relay. That is the likely source of the 13,000 to 33,000 resubscriptions in [overloaded runs](sync-capacity.md), which count doorbell streams; it was inferred from the code |

## Decisions

- **Pushes come from the leader.** It is never behind the acknowledged writes, so its lateness is no reason to move, and it keeps its members for 4 s. When it fails, the move overlaps the election.
  A leader copies each change to at most 32 subscriptions on average, and passes the rest to a follower, so the crowd of a hot shard stays off its link.
- **A late feed withholds, and only a sweep ends members.** The retention margin limits the age of a pushed root, which needs no end. A heartbeat therefore has two ages: one for staleness, and one for the roots in its message.
- **A stall is not a replica's delay.** A node does not count its own, once per 4 s. A client does not count its own pause, or, for 1.5 s, the time in which all its streams are overdue.
- **The timeout follows the cost of a move.** A late follower waits 1 s plus 1 ms per subscription, and sends each filtered member its latest root before the end. A crowded node's heartbeats are rarer, so its silence limit is longer.
- **The joins of a tick have a budget**, estimated from joiners and log entries, for the feeds that have waited longest. The others share a later read, and have no timeout meanwhile.
- **A follower of a prefix on many shards joins as soon as it has caught up**, and waits for a node instead of requesting pages. One timer retries all its shards.
- **A fast handler takes up to 64 unmerged pushes**, if its mean call says that they take 20 ms in all. A sink still gets three, and then one net diff.
  The limit first applied only when a push arrived, so a handler that became slow afterwards got them all. A test failed once on a loaded machine, probably for that reason; 96 further runs did not reproduce it.
- **A frame names the stale shards whose replicas the relay hears.** A client asks no other relay for those.

| Option | Verdict |
|---|---|
| A list of late shards in each heartbeat | Not built. So a leader that is 1.5 to 4 s late lists all pushed shards of its node as stale |
| Moving only when a doorbell proves that another replica is ahead | Not built. A pushed shard has no doorbells, and the first one after resuming them proves nothing to a filtered follower |
| Fresh origins from a vector of generations in the heartbeats | Not built. Without hashes it is wrong after a restore of all disks, and with them it exceeds 4 KB/s |
| Keeping a silent connection whose kernel acknowledges | Not built. It would save the fifth of the joins that a relay's reset still causes, but changes how partitions heal |
| Hedging at once if the relay does not hear a shard's replicas, for K19 | Not built. That is also the state of a short partition, after which [such hedges were harmful](ranked-sources.md) |

## Results

All on 4 cores of a busy machine, one run each unless listed. Latencies are in milliseconds.

| Load and pauses | Build | Joins | Ended by nodes | Pages | Write p99 | Apply p99 |
|---|---|--:|--:|--:|--:|--:|
| 146,000 pairs; all nodes 2 s | Before | 249,000 | 200,000 | 38,000 | 2,785 | 12,321 |
| | The leader, stalls and the budget | 149,000 | 0 | 3,300 | 2,556 | 5,439 |
| 122,000 pairs; all nodes 1.2 s, one node 1.2 s, the load 2 s | Before | 251,000 | 183,000 | 34,000 | 1,835 | 3,637 |
| | All but the crowd's rules and early joins | 29,000 | 99 | 2,700 | 1,344 | 3,637 |
| 146,000 pairs; all nodes 1.2 s, one node 1.2 s | All | 54,000 | 104 | 1,250 | 1,442 | 1,835 |
| Not spread, 70,000/s; the load 0.6 s, all nodes 0.6 s | Three unmerged pushes | 401, 241 | 0, 17 | 1,841, 1,474 live | 844, 680 | 1,557, 1,360 |
| | Up to 64 | 100, 167 | 0, 14 | 51, 60 live | 819, 696 | 1,491, 1,507 |

The last change removes work, but no latency: the slowest class is the sinks, which it does not concern.

**Wrong guess: that pushes from the leader arrive 20 to 80 ms sooner.** At 28,000 writes/s on 48 shards, the indexers' apply p50 was 73, 72 and 71 from followers, and 73, 71 and 71 from leaders.

### On 32 cores

**Wrong guess: that a tenth of the pairs shows the behaviour of all.** With everything but the crowd's rules and early joins, spread runs at 300,000, 550,000 and 750,000 writes/s did not finish.
They had 36 to 493 s of host wait, and the first two counted 1.9 and 7.6 million joins and 1.4 and 5.3 million ends. Join reads took 1.4 to 2.3 cores, which is the whole budget. The 1.4 million first joins fell into the warm-up.
By inference, a pass over the feeds then outlasted the joiners' timeout of 4 s, and late followers passed the rest around. On 4 cores that did not recur even with a smaller budget.

The final build ran once, at 300,000 writes/s for 40 s, with 297 s of host wait. It did not collapse: 17,600 joins, 4,700 ends and 911 pages, on 15.8 + 8.4 cores, which is what `peak` takes without the spread.
**It still failed**, with an apply p99 of 1,065 ms on the worst shard, 713 for the displays and a write p99 of 328. Its two calmest sampled intervals had 248 and 319. The goal of 80% of `peak`'s capacity is not shown.

## Fixed costs

At 300,000 writes/s, in cores of a profile of the first build:

| Work | Nodes | Load | Floor |
|---|--:|--:|---|
| 27,000 doorbell frames of 24 KB a second | 0.5 | 1.1, and its part of 0.95 for reads | Ten frames a second per consumer keep the doorbell p99.9 under 200 ms |
| The relays' feeds | 0.3 | | Their interval is now a fifth of the tick instead of a tenth. Estimated: 0.13 saved, for 5 ms |
| Push messages | 0.8 | 0.5 | The kernel takes over three quarters |
| Listing, matching and copying changes | 0.55 | | |
| Billing's old values | 0.9 | | A `pread` each; half of the time is the call |
| The clients' monitor ticks | | 0.3 | |

**Fan-out is 3 of the nodes' 15 cores, and none of its parts is far from its floor.** Not built: a display's push in the same write as its frame, which needs both from one node and would save an estimated
0.3 cores in the nodes and 0.45 in the load, for 25 ms; and a monitor that skips ticks while nothing is pending, which only helps a process with thousands of clients.

**Compression.** On separate machines, pushes took 1,850 B per write and filled the consumers' links at 600,000 writes/s. A whole diff is now compressed once per read, with the pages' codec. In two pairs of runs
at 70,000/s the bytes fell 2.3 times, while the nodes took 1.9 µs more per write and the clients 1.4. **Wrong guess: that smaller copies would pay for it on loopback.** So it applies only between hosts, where it is not measured. It turned out that it [never applies](bugs/push-3-pushes-are-never-compressed.md).

**An idle Go follower** of a prefix on 512 busy shards of 5 nodes received 2.6 to 2.7 KB/s in five periods of 15 s, in 34 messages a second. TCP/IP headers add 1.8 KB/s by calculation. Each further node adds about 0.2 and 0.25.

## 30,000 consumers

A follower of a prefix on every shard needs nodes that together hold every shard, so each node has at least a third of such consumers as sockets, and three fifths if there are five nodes.
With 20,000 descriptors a node accepts 12,500. So the run needs zones: `Config.Zone` now also selects the relay, and `bench --zones` sets it. A relay with more than 2,500 subscribers lengthens its tick, up to 230 ms.

One run on 6 nodes in 3 zones failed before its first write: all consumers read their 14 million snapshots at once, and topology requests timed out. The benchmark now starts 500 at a time.
In a second run, with 1,227 s of host wait, those snapshots had not ended after 200 s, with the nodes at 17 to 22 cores. **The steady state is not measured**, and the cost of such a snapshot was not profiled.
[A later entry](many-consumers.md) has both. 2,000 consumers of 256 shards in that layout, at 3,000 writes/s on 4 cores, had an apply p99 of about 370 ms until a node was paused.

## What stands in the way

- A move costs a join per pair, and a scan of up to 15 s per shard. After 1.5 s of a general stall, every pair still moves once.
- With a retention of 60 s, a stored cursor must be refreshed twice a second, so `--sustained --spread-displays` would need 2.8 million empty batches a second. The margin would have to be larger.
- A leader whose own reads of old values are slow keeps its members for 4 s, and the other consumers of that shard wait with billing.
- So does a cut-off replica with 3,000 members. Their heartbeats list the shards as stale meanwhile.
