# The first seconds after a restart at peak

## Problem

After all nodes restart under load, the latest roots should arrive within 2 s, and the write p99 should at most double while the consumers catch up (K23, K26).
[Restart time](restart-time.md) and [ending a storm](catch-up-share.md) have the earlier work.

## Method

`bench storm --scale 0.1 --rate 30000 --nodes 3 --shards 52`, built with `experiments/restart-trace`, on 4 cores of a machine whose other 28 cores and whose disk were busy.
The load took 1.0 core and the nodes 1.9, so **about one core was spare**. Each node had `GOMAXPROCS=2`. Every run checked all copies, and none was wrong. Nothing here was run at full size.

## Where the time goes

A typical run before the changes, in seconds from the start of the processes. The nodes had 2.9 cores throughout, and waited for nothing but each other.

| Phase | Ends | Nodes' CPU-s so far | Work |
|---|--:|--:|---|
| Logs read | 0.95 | 2.6 | The logs need 0.2 CPU-s. The preferred stores open meanwhile |
| Elected | 1.15 | 3.3 | **35, 0 and 17 leaders**, although each node had opened its 17 preferred stores |
| Half of the leaders; all | 1.45; 2.05 | 4.1; 5.9 | The second node's shards waited for a replay on the first, and then for a transfer |
| Writes resume | 2.7 | | Nodes wait for their followers, up to 1.5 s after the log |
| The waiting writes are done | 4.3 | | 90,000 writes, at up to 104,000/s |
| Followers current | 5.0 | 14.5 | All 156 replicas take 2.0 CPU-s to open and 4.3 to replay their logs |
| Consumers current | 6.6 | | Pages take 0.9 core, and fresh heap pages up to 4.2 CPU-s |

The limit for the roots is about 1.2 s: a third of the replay, and 1.4 CPU-s for the start, on 2.9 cores.
The write p99 has no such headroom. Replay, waiting writes, pages and fresh memory are about 15 CPU-s beyond the steady load, and the machine stays saturated until they are done.

## Changes

| Change | Its own effect | Cost |
|---|---|---|
| **A replica whose store is unopened leaves the first election to the preferred node**, for up to 1 s | Every traced run with it gave 17, 18 and 17 leaders. Without it, the busiest node had 27 to 45 | If the preferred node stays down, its groups elect once another store is open, or up to 1 s later |
| **In a busy cluster, a restarted node's floor for catch-up starts at a quarter**, and is whole after 60 s. Idle cores still go to catch-up | Write p99 had a median of 295 ms in 11 runs with it (211 to 340), and of 397 ms in 11 without (258 to 623) | Consumers are current 3 to 5 s later on a saturated node |
| **A new process's heap only doubles between collections**, until 16 MiB per processor and second of uptime is more | Populating the heap took 0.15, 0.15 and 2.5 CPU-s, against 2.8, 1.3 and 1.5. It returns most of the last row's cost, and has no effect on the p99 | 0.25 CPU-s more in collections over 8 s |

Alternating runs with `--duration 36s`, seeds 21 to 23. The write p99 before the restart was 49 to 58 ms, and once 92.

| Build | Last leader, s | Every consumer's roots, s | Write p99, ms | Consumers current, s | Apply p99 of those that stayed, ms |
|---|--:|--:|--:|--:|--:|
| Before | 1.75, 1.8, 1.75 | 1.79, 1.58, 1.64 | 336, 258, 623 | 7.9, 10.8, 9.3 | 684, 520, 1,343 |
| Elections and floor | 1.55, 1.6, 1.5 | 1.79, 1.69, 1.65 | 229, 287, 303 | 12.8, 14.2, 12.5 | 475, 590, 852 |
| **All three** | 1.45, 1.9, 1.7 | 1.60, **2.04**, 1.87 | 295, 211, 303 | 10.2, 9.4, **15.5** | 664, 471, **1,360** |

With `--duration 18s`, seeds 11 to 13, and an earlier form of the heap's rule that began at 64 MiB:

| Build | Every consumer's roots, s | Write p99, ms | Consumers current, s |
|---|--:|--:|--:|
| Before | 1.73, **3.18**, 1.87 | 352, 487, 258 | 9.9, 8.8, 6.6 |
| Elections and heap | 1.74, **3.05**, 1.79 | 455, 397, 365 | 9.5, 12.5, 6.6 |
| All three | **2.12**, 1.93, 1.90 | 307, 307, 340 | 10.9, 9.2, 7.5 |

**The roots did not become measurably earlier**, since a current follower can deliver them too. In the one run of 3 s that was profiled, opening the stores cost 4.8 CPU-s or more instead of 2.0.
That shorter run probably restarts before the stores have a checkpoint of the initial load.

## Rejected

| Option | Result |
|---|---|
| A floor of 0.1 core at all times | Write p99 188 ms, and consumers current after 10.5 s, in one run. A storm on a saturated node would never end |
| The lower floor at the start of every overload | Not built. It would also slow the live consumers that a stall has put 2 s behind |
| The lower floor in a quiet cluster too | Not built. It protects no writes there |
| A heap that starts growing by 64 MiB | Followers were current after 5.2 to 6.8 s, against 4.1 and 4.6 in comparable runs. A heap of real size would take about 17 collections to recover |
| Admitting writes once the leaders are current | Not built. It shortens the outage, but moves the followers' replay into the catch-up, and takes cores from other nodes' leaders |

## What stands in the way

**The write p99 is still 4 to 6 times the earlier one.** Its slowest 1% are in the first second after the nodes are ready, behind the writes that waited out the restart.
In one run the later half-seconds had a p99 of 82 to 128 ms, against 52 before the restart; in another, with a slower heap, 80 to 238.
Only a cheaper replay shortens that queue. It is hashing and loading leaves, spread over many functions.
