# Pacing by commit latency

## Problem

The first full `peak` used nearly the same CPU at 300,000 and at 600,000 writes/s: 17.7 and 20.3 cores in the nodes. So most of it
did not depend on the writes. The profiles showed three fixed costs: about 45,000 log entries a second (10 ms windows), about
60,000 root computations a second (25 ms, three replicas), and 30,000 doorbell frames a second, each followed by a diff request.

## Options

Single runs of 8 to 12 s on an otherwise idle 32-core EPYC (family 25), with the intervals fixed through environment variables.
The first run on a fresh VM is always worse, because the host has yet to back its memory; such runs are left out.

| Window / publish / tick, ms | Writes/s | Node + load cores | Write p50 / p99 | Doorbell p99.9 | Apply p99 |
|---|--:|--:|--:|--:|--:|
| 10 / 25 / 100, before the storage work | 300,000 | 18.4 + 7.9 | 48 / 207 | 274 | 573 |
| 10 / 50 / 150, the same build | 300,000 | 16.4 + 6.5 | 57 / 223 | 340 | 549 |
| 20 / 50 / 150, the same build | 300,000 | 16.9 + 7.0 | 44 / 188 | 320 | 508 |
| 20 / 50 / 150, after the storage work | 300,000 | 14.6 + 6.9 | 27 / 98 | 254 | 307 |
| The same, 3 apply workers instead of 8 | 300,000 | 14.6 + 6.8 | 28 / 114 | 252 | 324 |
| The same, and cohorts of 64 subscribers instead of 1,024 | 300,000 | 15.7 + 7.4 | 25 / 79 | 238 | 324 |
| The same, with a 10 ms window | 300,000 | 17.4 + 7.3 | 18 / 64 | 234 | 250 |
| 40 / 100 / 250 | 700,000 | 17.9 + 8.2 | 54 / 166 | 348 | 459 |
| 40 / 100 / 250, entries not compressed | 700,000 | 18.5 + 8.2 | 58 / 209 | 340 | 590 |
| 40 / 100 / 250 | 900,000 | 19.6 + 8.7 | 93 / 274 | 389 | 647 |

No fixed setting serves both ends: the short intervals give the best latency at 300,000/s, and the long ones the capacity.

- **Wrong guess: fewer apply workers.** The idea was to keep processors free for Raft and the network poller. It changed nothing.
- **Smaller cohorts** cost 1.6 cores and cut the generator's lag from 11 to 5 ms and write p99 by 35 ms. The product uses 128.
- **Compressing entries on the leader** lowered the mean fsync from 4.5 to 3.4 ms at 700,000/s, at no net CPU cost. Writing each
  value only once (the log as the value store) was not built: it would tie every shard's retention and moves to the shared log, and
  with both copies compressed the disk is not the limit.

## Choice

`internal/node/pacing` derives all three intervals from the node's mean commit latency, which was 11 ms at 300,000/s, 28 ms at 700,000/s
and 51 ms at 900,000/s. Latency rises with a shortage of either CPU or disk, on any hardware, which a write rate would not show.
Longer intervals lower it, so the feedback is negative. Each interval is capped so that their sum stays well under a second.

A first version had a minimum tick of 140 ms. `TestScenarioHotFanOut` failed, since it allows a subscriber to be 150 ms behind. The
minimum went back to 100 ms, and the test stayed as it was.

## Where the capacity ends

With pacing, runs of 12 s passed at 800,000/s, but runs of 30 s did not, and 700,000/s passed three times of three. The short runs
were misleading: about 20 s into the load, one node's commits jump to a second, and it needs about 5 s to recover.

A build that logged slow steps showed Raft worker rounds of 200–550 ms on that node alone, with no slow fsync and no writer waiting
for a flush. **Wrong guess:** a lock held while the log copies entries forward. Stack dumps taken in such rounds showed the workers
running, compressing and appending large entries, so the long rounds are the backlog and not its cause. In three of the four failed runs the
node's RSS had reached the memory limit, where the collector makes allocating goroutines assist. That is the next thing to test; the
dumps themselves paused the nodes too much to settle it.

## A returning follower

In `failover`, the worst shard's apply p99 was 5.4 s while the killed node came back. Diff requests go to a shard's first follower, which
held them while it caught up. A follower whose last confirmation is over a second old now answers `unavailable` at once, and the client asks
another replica. The next run had 2.7 s (one run each).
