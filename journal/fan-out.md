# Pushes that cost per change

This replaces the mechanism of [pushed diffs](pushed-diffs.md), and [a later entry](push-overload.md) changes when a subscription ends. Times are µs of CPU per write unless stated.

## Problem

- Pushes took 11% of the nodes' CPU in `peak` at 200,000 writes/s, or 8.1: 4.3 for billing's old values, 1.8 for the rest of the reads, and the remainder for copying and sending.
- A subscription was one consumer on one shard, and its client checked it against the shard's doorbells. So each needed an empty push, and a batch, four times a second. The only crash-safe layout of a dock
  has its prefix on all 512 shards: an idle HTTP follower got 615 to 727 KB/s, and `peak --spread-displays` failed at 50,000 writes/s.
- A consumer that was busy with commits fell back to pages, which it requested one round ahead and behind a doorbell. The sinks had an apply p99 of 420 ms when every other class had 170.

## Roofline

At 1,000,000 writes/s, with 5.7 consumers per write:

| Work | Count | Cost of one | Per write |
|---|--:|--:|--:|
| List a key, match it, encode it, copy 1.7 KB | 1 per write | about 0.5 | 0.5 |
| A message's system call, with cold kernel caches | 45,000/s | 13 to 22 | 0.6 to 1.0 |
| An old value from the page cache | 0.5 per write | 4 | 2 |

A budget of 1.5 is therefore out of reach while billing needs old values that are not in memory. Messages are a fixed cost, of 0.6 cores in the nodes at 250,000/s.

## Design

- **No hook on the commit path.** The plan was to encode at the publish point. But a change set and its values are immutable once published, so the fan-out reads them from the view, and a replica
  without subscribers encodes nothing. `ReadLiveDiff` lists the keys, lets the caller choose how much it needs of each, and reads only that.
- **A subscription is a filter on any number of shards.** One sorted index per node has all prefixes, each with a link to its longest proper prefix. Keys come in order, so most cost one comparison. A member
  whose keys were not written is not visited, and takes 24 bytes in a map.
- **Heartbeats replace the doorbells of a pushed shard.** Each message bounds the age of the replicas' quorum confirmations. The follower mutes the shard, and the client stops asking its relay for it.
  The price is four messages a second on a stream without changes, so a subscription ends after an idle minute, and a doorbell starts it again.
- **A doorbell causes a join, not a page.** Otherwise the first write to each of 512 shards would cost 2,800 empty pages.
- **Progress, and the refresh.** The node sends the roots of unmatched shards every 30 ms times the follower's shard count, so that a move to another replica starts from a recent root. The handler gets them
  every 250 ms times that count, and at most once a minute. Both fit in the retention margin; with a retention under 50 s nothing is withheld. A write that changes back still causes a batch.
- **The client merges pushes.** Only a key that changed back makes that inexact, so a push has 16 bits of each old and new value's hash. If they are equal, the two pushes stay separate. A slow consumer thus
  skips states without a request, and a pause no longer sends it to pages.
- **Large pushes leave every 50 ms, small ones every 100.** A display's cost is its messages, whereas a sink needs most of the 250 ms for its own commits.
- **A group reports its idle shards**, because its lag is computed from its cursors.

| Option | Verdict |
|---|---|
| Resume on another replica from "the root that was current at the last heartbeat", by time | Not built. A clock would decide whether a diff is exact |
| A credit for each push to a slow consumer | Not built. It doubles the messages, or needs a second mode |
| A cache of recent values, or memtables that live for 30 s | Not built. Half of `peak`'s keys are uniform over 20 million. Estimate: 1 GB per node saves 0.5 to 0.9, and less on real-size shards |
| Mapping the segments | Not built. A page fault on a hung disk would block the collector's stop of the world, and so the node |
| Decoding only the value's part of a block | Built, with the segments' symbol coding: 1.6 became 0.1 per write. The `pread` remains |

## Results

`peak --shards 48 --consumers 450 --records 500000 --rate 28000 --writers 6 --nodes 3 --duration 10s` has the rate per shard of 300,000/s. It ran on 4 cores of a busy machine, each pair alternating.

| Change | Sinks' apply p99, ms | Worst shard | Indexers | Nodes | Load |
|---|--:|--:|--:|--:|--:|
| Before | 328, 381, 401 | 332, 377, 377 | 168, 164, 170 | 69.7, 69.0, 70.8 | 36.8, 35.1, 36.0 |
| Pushes per change, merged by the client | 270, 246, 260 | 242, 221, 227 | 160, 156, 156 | 69.8, 69.2, 69.4 | 35.8, 34.7, 35.3 |
| Later, with cheaper trees and writes | 258, 279, 279 | 227, 250, 258 | 168, 176, 199 | 39.5, 47.4, 50.4 | 25.9, 29.2, 30.4 |
| That, and large pushes every 50 ms | 238, 266, 283 | 217, 258, 248 | 122, 150, 150 | 40.0, 52.9, 53.9 | 26.3, 32.1, 31.8 |
| Instead, unmerged pushes in a row | 287, 256, 250 | 236, 225, 229 | 172, 172, 172 | 47.3, 45.0, 37.1 | 31.3, 26.6, 24.6 |
| **Both** | **236, 223, 231** | 207, 203, 209 | 121, 122, 119 | 42.2, 43.6, 40.5 | 27.6, 27.4, 25.4 |

**Wrong guess: encoding once would save 7.** The old code already read each shard once per tick. The first change saved no CPU that this load can show: the nodes ran more rounds with what they saved, and old values and
system calls were the cost all along. It gained latency, and the spread layout. On 32 cores at 250,000/s, pushes then took 5.7: 2.6 in sends, 1.9 in old values, and 1.2 in everything else.

A sink at 300,000/s spends 48 ms per round in commits and, in a burst, two thirds of its time on changes. Its round then takes 150 ms, which is most of what remains of its latency.

An idle HTTP follower of a prefix on 512 busy shards now gets 0.1 KB/s over 90 s, and by calculation 1.5 KB/s with its refreshes. In Go the messages add up to about 3 KB/s, also by calculation.

## What failed

- **A read per origin.** Joiners were grouped by root, with a seek per prefix. That passed with 450 consumers on 4 cores, and collapsed on 32 cores at 100,000 writes/s: 1.4 million joins began together, some timed out,
  their roots diverged, and reads of change indexes took 30% of the nodes. Members then missed their confirmations and joined again. One scan of the versions now serves all joiners of a shard, requests
  share no lock with the ticks, and such a follower repeats a join instead of requesting empty pages.
- **Ending a stream that is 1.5 s late.** In an overloaded client that made every shard join again, which kept it overloaded. After a pause of 2 s of all clients and one of 3 s of a node, the displays' apply p99 was
  12.5 s with both of these faults, 5.5 and 7.3 s with this one, and 2.1 s with neither; single runs, on a busy machine. A late stream now stays, and only a silent one ends early.
- **A hang.** When all streams failed at once, a shard could join the subscription that was being ended, and wait forever. Two `storm` runs and a fault test met it.

## Spread displays on 32 cores

`peak --spread-displays` for 8 to 10 s, on 2 or 3 million records; each row is one run. The goal of 80% of `peak`'s capacity is **not met**, and 30,000 consumers were not run: the machines allow 20,000 descriptors.

| Writes/s | Result | Cores, nodes + load | Displays' apply p99, ms | Worst shard |
|--:|---|--:|--:|--:|
| 100,000 | Passed, without a page | 11.3 + 8.9 | 170 | 240 |
| 300,000, not spread | Passed, without a page | 14.2 + 9.2 | 193 | 279 |
| 300,000 | Failed | 18.3 + 9.5 | 1,065 | 3,080 |
| 300,000, twice on a new machine with a contended host | Failed, and did not end within 45 s | 15.4 + 8.8 | 918 in one | 1,704 in one |
| 450,000 | Passed, without a page | 16.4 + 9.8 | 430 | 549 |
| 450,000 and 620,000 | Did not end within 60 s | All | | |
| 620,000 | Failed, at 607,000 | 21.0 + 13.3 | 1,491 | 2,949 |

**The layout is cheap enough, but not stable.** In the run that passed at 450,000, each node had its 300,000 joins within 2 s, and its ticks then took at most 0.2 s. In the failed runs with counters, ticks took 0.4 to 0.9 s,
and hundreds of streams ended within 2 s. At 300,000, feeds also removed up to 100,000 members for a confirmation older than 1 s. The joins that followed made the next ticks late.

Letting a stream of such followers be silent for 1.5 s did not help, and was removed: with three pauses of a node for 0.7 s, on 4 cores, there were 198,000 and 189,000 joins against 198,000 twice. What ends those streams is
not established. Next: count the ends by cause, keep members whose replica is confirmed when only the tick is late, and limit the joins per tick.

## What still stands in the way

- Old values, as above. On real-size shards they are reads from the disk.
- A follower of a prefix on every shard has a socket to every node, and a heartbeat on each. Reading all shards from a covering set of replicas would save 40% of both on 5 nodes.
- A group with a fenced sink gets no pushes, so it still costs the nodes a page per doorbell, although its handler sees no empty batch.
- A replica that stays between 0.5 and 1 s behind keeps its members. Before, the doorbells revealed it.
