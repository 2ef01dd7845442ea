# Sync capacity with the new data plane

## Problem

The parts of the data plane were rewritten and measured separately, mostly in runs of 10 s. This entry measures their sum with `bench peak`, on virtual machines with 32 AMD EPYC vCPUs, some without AVX-512.
"Host wait" is the time for which the vCPUs waited for the host during the whole run. Latencies are in milliseconds, and no run found a wrong answer.

## The default run: 300,000 writes/s for 60 s

The two builds alternated, with the same workloads and seeds 7101 to 7103.

| Commit | Passed | Write p99 | Apply p99 | Nodes' µs per write | Load's µs | Host wait, s |
|---|--:|---|---|---|---|---|
| `8e7ec58` | 0/3 | 868, 426, 786 | 1,933, 1,147, 1,884 | 63, 60, 61 | 27, 28, 29 | 169, 6, 2 |
| `a876e1e8` | 3/3 | 100, 78, 114 | 467, 397, 426 | 52, 49, 47 | 29, 29, 27 | 25, 3, 1 |

Latency fell several times, but CPU time by only a fifth. Both builds use what the machine has: an overloaded node lengthens its intervals, and one with spare cores shortens them.
The new build delivered 945–953 million doorbells, and the old one 360–536 million.

## Higher rates

| Offered | Duration; records | Commit | Achieved | Apply p99 | Cores: nodes; load | Host wait, s | Result |
|--:|---|---|--:|--:|---|--:|---|
| 500,000 | 12 s; 8 million | `61a022b3` | 471,000 | 4,850 | 18.1; 17.1 | 8 | Failed; the first run on its machine |
| 600,000 | The same | `f1bcfb47` | 578,000 | 1,557 | 16.8; 9.0 | 2 | Failed |
| 700,000 | The same | Those two | 544,000–606,000 | 4,456–6,740 | 13.3–17.7; 7.6–10.2 | 2–5 | Failed three times |
| 850,000 | The same | `f1bcfb47` | 557,000 | 20,972 | 12.9; 5.5 | 7 | Failed |
| 800,000 | 10 s; 5 million, **on a tmpfs** | `f1bcfb47` | 790,000 | 901 | 18.7; 11.2 | 0 | Passed |
| 800,000 | 10 s; 5 million | `fdfadb3b` | 764,000 | 1,491 | 18.3; 9.3 | 0 | Failed; another run, with 88 s of host wait, did not end |
| 700,000 | 60 s; 20 million | `b6145322` | 422,000 | 47,186 | 13.3; 8.3 | 838 | Failed, and did not drain in time |
| 600,000 | The same | The same | 346,000 | 58,196 | 11.3; 8.2 | 595 | The same, with 167,264 failed writes |
| 500,000 | The same | The same | 363,000 | 51,905 | 11.0; 6.6 | 544 | The same, with 761 failed writes |
| 400,000 | The same | The same | 399,000 | 1,622 | 15.2; 8.4 | 2 | Failed |
| 300,000 | The same | The same | 300,000 | 492 | 14.5; 8.3 | 3 | Passed |

With the [direct log](raft-fast-path.md), a run of 10 s also passed at 800,000/s on the disk, at 24 µs per write in the nodes and 12 in the load.
The three runs with over 500 s of host wait say little about capacity, but show that overload lowers throughput: each had over 13,000 resubscriptions.

**Wrong guess: that short runs rank the work correctly.** They suggested 800,000/s, and a minute on the default records holds under half of that.

## Sustained

`peak --sustained` at 300,000/s failed twice on `b6145322`, with 939 and 930 s of host wait. The first run ended after 170 s, when a consumer had fallen behind the retention of 60 s; 2,186 writes had failed.
The second finished with exact copies and an apply p99 of 12.5 s. They had 33,000 and 21,000 resubscriptions. **The sustained capacity on a quiet host is not measured**, so it is not known to exceed the 200,000/s of `8e7ec58`.

## What stands in the way

1. **The disk path, before the CPU.** At 400,000/s the run failed with 8 idle cores. In a run at 550,000/s with a short retention, every store waited for a flush, and flushes waited for `fdatasync` ([fewer copies](fewer-copies.md)).
   The cause at 400,000/s was not traced. A write puts about 1 KB on the disk. This one took 2.0–2.4 GB/s with direct I/O, but 0.3 GB/s through a fresh page cache, and stayed 78% busy after the load, probably with discards.
2. **Fixed costs.** Between 300,000 and 790,000/s a further write costs the nodes 14 µs, and 7.8 cores do not depend on the rate: messages, doorbells, pushes and publish points. A send takes 10 µs [in the kernel](frames.md), so only fewer messages help.
3. **The load.** It takes 12 µs per write at 800,000/s, against a budget of 7. With bursts of half the rate, 1,000,000/s leaves about 25 µs for both sides, which now take 36.

## After the work on the disk path, the heap and the load

`36123c98` alternated with `8e7ec58` on a quiet host, with seeds 9201 to 9203. The host wait was 12, 1 and 2 s for the release, and 15, 4 and 4 s for this commit, whose rounds included the further loads.

| Load | Commit | Passed | Write p99 | Apply p99 | Nodes' µs per write | Load's µs |
|---|---|--:|---|---|---|---|
| 300,000/s | `8e7ec58` | 0/3 | 442, 745, 434 | 1,507, 1,409, 1,024 | 64, 59, 59 | 29, 27, 27 |
| 300,000/s | `36123c98` | 3/3 | 270, 168, 141 | 655, 483, 422 | 45, 45, 44 | 27, 26, 27 |
| 500,000/s | The same | 1/1 | 283 | 713 | 31 | 16 |
| 600,000/s | The same | 0/1 | 2,327 | 9,568 | 28 | 13 |
| 750,000/s on a tmpfs | The same | 1/1 | 231 | 688 | 28 | 12 |
| 300,000/s sustained | The same | 0/1 | 238 | 1,327 | 46 | 24 |
| `quiet` | Both | 3/3 each | 4.5, 4.3, 4.2 before; 3.7, 3.4, 3.6 now | | | |

Capacity for a minute rose from under 400,000/s to 500,000/s, where the [disk's roofline](disk-path.md) predicts it. Above 300,000/s the load now sends larger bursts, which are cheaper to serve, so not all of that is the product's gain.
**At 300,000/s the write p99 is higher than that of `a876e1e8`**, 141–270 ms against 78–114, on other hosts and not in alternation. In other runs the first 10 s decided it, while the merges of the initial load still ran.
The sustained run delivered its rate and missed only the bound of its worst shard or class; which one was not recorded. `8e7ec58` [passed two of three](honest-benchmarks.md) such runs at 200,000/s, a rate that this commit has not run.

## Sustained, traced

`d188e7d4` ran `peak --sustained --rate 300000 --seed 4101` once under `experiments/disk-trace`, with 51 s of host wait, and **passed**, so the failure above was not reproduced and no change was made for it.
Write p99 was 240. Apply p99 was 442 for billing and the indexers, 487 for the displays, 504 for customs and the sinks, and 582 on the worst shard. After the start no push ended and no bulk page was read.

The disk decided the latency. From the first expiry on it alternated between about 450 MB/s, with log syncs of 17–24 ms and 10 to 13 idle cores, and about 780 MB/s, with syncs of 3–9 ms.
Merges fell behind: 186 stores of the sampled node waited for one on average, and the files grew from 25 to 36 GB. So this rate is at [that disk's roofline](disk-path.md), and a longer run or a slower host may fail.
