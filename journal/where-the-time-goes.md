# Where the time goes at full size

## Question

The only run with 2 billion records took 873 µs of the nodes' CPU per write, ten times the cost on one machine, and missed the one-second bound. It recorded totals only.
Are the machines computing, sending, on disk or waiting, in which phase, and which of them finish last? One machine cannot answer that: the records need 2 TB of disk.

## Before the new data plane: `22b6ef1c`

One run with 2 billion records in 512 shards, TLS and tokens, on 144 nodes and 32 load machines. Each was a virtual machine of 3 cores and 12 GiB on a shared host, behind a user-space network tunnel with round trips of 2 ms.

```sh
rootdiff serve --cache-size 6GiB --memory-percent 80 ...
rootdiff bench real-size --steps all-shards,steady,capacity --capacity-rates 1000000 --duration 40s --settle-timeout 12s \
    --writers 32 --writes-per-root 0 --run-timeout 1500s --endpoints ... --worker-count 32 --worker-index 0 --run-id 7
```

**The run is incomplete.** The catch-up took so long that the timeout ended it before `steady` and `capacity`, and before the diffs were checked. So the table has no phase with 3,000 connected consumers. No write failed.

[`experiments/time-breakdown`](../experiments/time-breakdown) sampled every machine's kernel counters each second, and the nodes' metrics every five. A load machine owns 16 shards, and has finished a phase when they have.
Shares are means of the nodes' core time until 90% of the load machines had finished.

| | Load 2 billion records | Write an hour, 1.08 billion updates | Catch up on that hour, 837 million keys, under 300,000 writes/s |
|---|---|---|---|
| **Took** | **538 s** | **582 s**, without the pauses between its quarters | **Over 243 s** |
| **Limit** | 47 s | 25 s | 10 s |
| Counted as | 280 B to each of 3 replicas, at 250 MB/s per node | The same | 2.4 GB to each load machine, at 250 MB/s |
| Times the limit | 11 | 23 | Over 24 |
| Half; 90%; last | 491; 527; 538 s | 364; 423; 582 s, summed over the quarters | 135; 166; 196 s for 31 machines, and one unfinished at 243 |
| Long tail | 11 s | 159 s | Over 77 s |
| A write: median; slowest 1% | Not timed | Not timed | 38; 549 ms |
| A commit: median node; slowest node | 96; 1,270 ms | 92; 1,089 ms | 12; 90 ms |
| Computing, in user space | 48% | 29% | 25% |
| In the kernel: files, sockets, wake-ups | 21% | 18% | 33% |
| Of those two, sending through the tunnel | 5% | 4% | 9% |
| Waiting for the disk; the disk was busy | 1%; 16% | 2%; 18% | 3%; 29% |
| Waiting for the host's CPU: mean; worst node | 8%; 39% | 11%; 50% | 15%; 56% |
| Idle | 22% | 41%, pauses included | 24% |
| Per node: disk written; read; network received, MB/s | 94; 27; 16 | 57; 42; 8 | 20; 43; 2 |
| Why the last were last | Waiting for slow nodes: the slowest commits were on one with 54% of steal time | The same. In the third quarter one machine took 192 s against 100, beside a leader with 42% of steal time and commits of 888 ms | A slower machine: the last had 48% of steal time, against a median of 11% |

The 250 MB/s are from [the earlier run](second-release-figures.md), and were not measured again. CPU and disk would allow about half of the first limit: applying takes 1.6 µs per write and replica with the tree in an arena,
and writing each record twice at 170 B takes 25 s at the 575 MB/s that the disks gave while busy.

## What it shows

1. **Bulk writes are bound by work, so each node needs less to do.** Loading cost 66 µs of the nodes' CPU per record. In three profiles of one node, applying took 56–58% and merges and compactions 26–28%. The disks took 4.3 times the 280 B of each copy, or 13 bytes per user byte.
2. **Live writes are bound by coordination.** At 300,000/s a node commits 2,100 writes a second as a leader, and for them proposes 290 entries, syncs 390 times and sends 1,520 batches to peers. That is a network message for every 1.4 writes, and the kernel takes more time than the program.
   A load machine spends 1.1 cores on 9,400 writes/s and its share of the catch-up.
3. **The catch-up mostly waited, for admission and behind background work.** A node served 9.5 pages a second with 4.4 queued, and had a mean limit of 0.76 cores for them, while a quarter of its cores were idle. Each load machine received 18 MB/s.
   One node's profile, late in the phase, shows 38% of its CPU in the compaction of merged segments, which reads tree nodes one by one. The earlier run took 31 s for the same step, on 192 nodes of 4 cores, with 1.8 times the cores in all. Which of the differences costs the other factor of three was not isolated.
4. **The tail follows steal time.** Of the 622 times that a node declared itself unhealthy, 443 were for slow applies. Such a node gives its leaderships away, but a shard whose replicas are slow still waits for them.

## Mistakes in the run

- The timeout was sized from the earlier run, with too little margin for smaller machines. The next run should put `steady` first, or run it apart from the catch-up.
- A second attempt at the missing phase ran `bench peak --endpoints` on the loaded cluster. Its fleets follow every key, so they began a snapshot of all 2 billion records, which outlasted its timeout.
- The nodes' file systems reported 252 GB in all, but had 24 GB free, so every node counted as nearly full and the planner moved no replica.
