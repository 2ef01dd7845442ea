# An hour of restarts and moves

[Twelve minutes](request-metrics.md#twelve-minutes-of-restarts-and-moves) with a growing number of keys could not separate a slow leak from that growth. This run kept the keys constant for an hour.
**Memory, files, disk bytes and descriptors stayed level, and every copy was exact.** It is one run of `083ef4b0`, and model-labelled.

## Method

[`experiments/soak`](../experiments/soak) ran four nodes with 64 shards, a retention of 20 s and a memory limit of 700 MiB, without TLS. They shared two cores with the load, and the disk with other programs.

- Eight closed-loop writers put or deleted among 400,000 keys, half of them by Zipf. They saturated the cores, at a mean of 6,300 writes/s.
- 150 consumers followed one prefix each, and one consumer and two groups of four followed all keys. Half of the first and one group replaced their clients at random.
- About every 50 s, node 3 or 4 was stopped or killed, and one of the nodes 2 to 4 was drained and returned.

## Results

There were 35 stops, 34 kills, 69 drains and 6,608 moves. None of 22.8 million writes failed, no cursor expired, and no stop took over 2 s.
Every change's old value equalled the consumer's copy, and at the end all 153 copies equalled the writers' record.

Each figure is the median and the maximum of samples 10 s apart. Neither node restarted, and node 2 was drained 23 times.

| Node | Minutes | Resident MiB | Files | Their MiB, without `RESERVE` | Descriptors | Goroutines |
|--:|---|--:|--:|--:|--:|--:|
| 1 | 2-10 | 564; 569 | 327; 446 | 71; 91 | 347; 462 | 1,053; 1,168 |
| | 10-20 | 573; 588 | 331; 442 | 70; 87 | 361; 448 | 1,128; 1,263 |
| | 20-30 | 578; 584 | 360; 732 | 67; 89 | 378; 647 | 1,165; 1,298 |
| | 30-40 | 581; 584 | 338; 456 | 68; 88 | 362; 455 | 1,162; 1,239 |
| | 40-50 | 578; 588 | 346; 454 | 73; 96 | 366; 453 | 1,172; 1,355 |
| | 50-60 | 582; 608 | 342; 451 | 74; 97 | 364; 458 | 1,206; 1,305 |
| 2 | 2-10 | 557; 577 | 330; 461 | 70; 92 | 324; 412 | 904; 1,032 |
| | 20-30 | 583; 595 | 337; 663 | 64; 84 | 344; 570 | 960; 1,120 |
| | 50-60 | 583; 606 | 332; 465 | 72; 98 | 336; 427 | 985; 1,110 |

The limit hides a small leak from the resident size, so the live heap was also profiled after a collection. In the minutes 11, 29 and 47, node 1 had 120, 162 and 154 MB, and node 2 had 140, 163 and 135.

Node 1's goroutines rose by 15%, which looked like a leak. Its profiles showed more clients' streams instead. Once the load had ended it had 239, and the restarted nodes 239 and 222.

The logs had one error, a false report of damage after a kill: [soak-1](bugs/soak-1-kill-during-a-removal-reports-damage.md).

## What failed

The first attempt used `bench peak --delete-heavy` at 12,000 writes/s. Other programs delayed the disk's syncs by 0.5 to 1.6 s for three minutes, and the processes together exceeded 8 GB in the tenth.
The nodes stayed below 740 MiB each, so the rest was the open-loop generator, presumably its backlog. That run checked no copy.

In it, one node found no successor for its 17 leaderships on SIGTERM, and took 21 s to exit, while no write of any shard was acknowledged for about 15 s.
A stall of the shared disk would explain both, but the disk was not yet measured. The second run measured it, and had neither a sync over 0.5 s nor such a stop.

## Not covered

Tokens, holds, stored cursors, gRPC and HTTP consumers, and shards of real size. A leak of a few MB an hour is below this run's noise.
