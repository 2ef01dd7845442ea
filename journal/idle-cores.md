# Giving catch-up the idle cores

## Problem

At full size a fleet's offline hour took over 243 s. A node had [0.76 cores for pages, and a quarter of its cores idle](where-the-time-goes.md).
The share of bulk work halved with each 3 ms of queueing delay. That assumes that a delay means a lack of CPU, but a slow disk, a slow peer and steal time cause one too.

## Options

| Option | Verdict |
|---|---|
| A higher floor | Not built. It takes the same cores from a node that has none to spare |
| Bulk threads at a low priority in the kernel | [Rejected earlier](catch-up-share.md): a descheduled thread holds up the garbage collector |
| The delay less its value before the catch-up, alone | Not built. A storm that begins with a restart has no such value |
| The process's own CPU time against `GOMAXPROCS` | Not enough. Nodes share machines with each other and with a network tunnel |
| **Measured idle time, with the delay as a brake** | Chosen |

Every 100 ms of bulk work, a node reads the idle time of its processors from `/proc/stat`, and its own CPU time for the case of a cgroup quota. Its limit becomes what bulk work has used, plus half of the idle cores beyond an eighth.
Waits for the disk and steal time do not count as idle. If the delay exceeds twice its value without bulk work, plus 10 ms, the limit shrinks by 30% per period.
That value is learned whenever bulk work is at its floor, so a delay with another cause is accepted within a second. The earlier share and floor remain as lower bounds, and are all that other operating systems have.

## Result

The gain was not timed by itself on many machines. These are samples of two runs with this change, during a fleet's hour:

| Nodes | Queueing delay, ms | The earlier limit at that delay | Limit |
|---|--:|--:|--:|
| 8 cores, little steal time | 7–11 | 1.1–2.4 | 1.9–4.1 |
| 8 cores, half of them stolen | 14–91 | 1.1 | 1.0–3.3 |
| 4 cores, under a sixth stolen | 5–13 | 0.6–1.9 | 1.1–3.0, once 0.8 |

Most nodes then had no request queued, and the hour was limited by [the clients](bulk-window.md#slow-nodes) and [the disks](planned-reads.md). The storm of an eighth of the full size took 84 s on 15 nodes of 4 cores, in one run, with every diff exact.

## What remains

- A worker that waits for the disk counts against the limit of three quarters of the cores. More workers than processors would delay the write path whenever the pages are cached.
- On two processors that limit is both of them. With three such nodes and their consumers on 4 cores, the median write took 14 to 18 ms during a catch-up, against 2.
