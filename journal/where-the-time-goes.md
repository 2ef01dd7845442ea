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

## After the new data plane

The question is the same. [An eighth of the size](cluster-slice.md) cannot show what 120 nodes and 3,000 consumers of all 512 shards add.

120 nodes and 32 load machines, each of 4 cores and 16 GiB, with TLS and tokens. The code was that of `c2c77a38`.

```sh
rootdiff serve --cache-size 7GiB --memory-percent 70 ...
rootdiff bench real-size --steps all-shards,steady,node-loss,storm --operator --writers 32 --writes-per-root 0 --duration 120s --settle-timeout 12s ...
rootdiff bench real-size --hours 0 --records 100000000 --rate 300000 --steps steady,node-loss --operator --writers 32 --duration 120s ...
```

**It took three attempts, and has no storm.** The first failed at 99% of the load, when one throttled shard kept writes waiting for over their timeout of a minute; `real-size` now allows ten.
In the second, one load machine did not finish the catch-up in 6 minutes, which ended the run. The third ran on that cluster's 2 billion records, with 100 million further keys between them.
So its trees had full size, but **its writes went to 5% of the keys**, whose old values were more often cached. The last 20 s of its steady phase shared a third of the nodes with scripts that waited for the fault.

| | Load 2 billion records | Write an hour, 1.08 billion updates | Catch up on that hour | 300,000 writes/s to 3,000 consumers, for 2 minutes |
|---|---|---|---|---|
| **Took** | **461 s** | **265 s**, with its pauses | **Over 360 s** | **265 µs** of the nodes' CPU per write |
| **Limit** | 56 s | 30 s | 10 s | 14 µs |
| Counted as | 280 B to each of 3 replicas, at 250 MB/s per node | The same | 2.4 GB to each load machine, at 250 MB/s | [The cost of a further write](sync-capacity.md) on one machine |
| Times the limit | 8 | 9 | 2 for the median machine; over 36 for the last | 19 |
| Half; 90%; last | 322; 422; 458 s | 242; 259; 262 s | 21; 80; over 360 s | Worst shard's apply p99 by load machine: 344; 442; 1,229 ms |
| Long tail | 36 s | 3 s | Over 280 s | 787 ms |
| A write: median; slowest 1% | Not timed | Not timed | Not merged | 27; 223 ms |
| A commit: median node; slowest node | 45; 321 ms | 40; 272 ms | 6; 63 ms | 6; 28 ms |
| Computing, in user space | 30% | 27% | 12% | 11% |
| In the kernel | 15% | 15% | 19% | 18% |
| Of those two, sending through the tunnel | 3% | 3% | 5% | 6% |
| Waiting for the disk; the disk was busy | 3%; 19% | 5%; 26% | 2%; 20% | 1%; 15% |
| Waiting for the host's CPU: mean; worst node | 9%; 50% | 11%; 56% | 18%; 62% | 17%; 64% |
| Idle | 43% | 43% | 49% | 52% |
| Per node: disk written; read, MB/s | 102; 15 | 121; 52 | 15; 29 | 15; 9 |
| Why the last were last | Waiting for others: a writer flushes a window over all its shards, so one throttled shard holds it | Barriers between the quarters | Slower machines; see below | Not traced |

In the steady phase the slowest doorbell took 877 ms, and the worst class had an apply p99 of 549 ms. **One of the 32 load machines missed the one-second bound, so the run failed.**
Then a zone of 40 nodes was killed for 10 s. No write failed, the longest write gap was 1.1 s, the slowest doorbell took 1.8 s, and the latest roots arrived 0.65 s after the restart. 18 million diffs were exact.

### What it shows

1. **The nodes now mostly wait.** Against the earlier runs, a write costs 265 µs instead of 873, and a node sends 350 batches to peers a second instead of 1,520. The kernel still takes more time than the program.
2. **A catch-up's time follows the steal time of its load machine**, and no longer the nodes, of which the median had 0.06 requests queued:

   | Steal time | Machines | Seconds | MB/s |
   |---|--:|--:|--:|
   | Under 10% | 13 | 12–21 | 122–200 |
   | 13–29% | 10 | 19–46 | 59–127 |
   | 36–45% | 4 | 30–65 | 43–85 |
   | 47–67% | 4 | 80 to over 360 | 6–35 |

   The slowest had a third of their cores left, most of which their live writes took. But two machines with half of their cores differed fourfold, and 12–15% of each stayed idle.
   The probable cause is the [bulk window](bulk-window.md), which takes a pause of its own process for a queue on the link. That was not isolated.
3. **A bulk load ends at the pace of its slowest shards.** In its last 100 s the nodes used 20–75 of their 480 cores.

### What stands in the way

- The hosts: a tenth of the machines lose over a third of their CPU. The next run should measure steal time first and replace the worst, or give the load machines more cores.
- A failed step ends the run, so the catch-up should come after `steady`, or not block it. Steps now run in the order of `--steps`. A worker whose step fails skips that step's barriers, which are numbers that only rise, and goes on.
- Probably not the load generator. With 94 consumers of one real-size shard, the storm took about 0.7 µs of its CPU per key, and checking the diffs afterwards 6 s. Its two processes had 0.9 and 1.5 GB.
  For a load machine's 16 shards that extrapolates to 65 CPU-s within the storm and 100 after it. Each process's heap has a soft limit of two fifths of the machine.
- Fixed costs per node: 0.66 cores for 2,500 writes a second. Fewer, larger nodes would need larger disks than these machines have.

## The complete run

The question: with writes to all 2 billion keys for ten minutes, do 3,000 consumers stay within a second, and does the storm finish? Neither has been observed at this size, and a smaller cluster cannot hold the records.

`e710c1cb` on 120 nodes and 32 load machines of 4 cores and 16 GiB, with TLS and tokens; the nodes' flags are as above. Their disks of 24 GB allow no fewer: each had 6–8 GB free at the end. One run, of 29 minutes.

```sh
rootdiff bench real-size --steps all-shards,steady,zone-loss,storm,wipe --operator --writers 32 --writes-per-root 0 --duration 600s \
    --settle-timeout 12s --convergence-timeout 200s --endpoints ... --worker-count 32 --worker-index 0 --run-id 7
```

**The machines were selected.** Of 162, the ten with the most steal time in a test of 8 s (1–13%) were left out. The hosts were also quieter than before, so the gains below are not all the product's.
The aged hour had few roots, and only the live writes after it had production's number. 104 million diffs and 16 billion doorbells were checked, with no violation, failed write or disconnect.

| | Load 2 billion records | Write an hour, 1.08 billion updates | Catch up on that hour, 833 million keys | 300,000 writes/s to 3,000 consumers, for 10 minutes | The storm, 3.4 billion keys |
|---|---|---|---|---|---|
| **Took** | **333 s** | **223 s**, with its pauses | **26.5 s** | **263 µs** of the nodes' CPU per write | **90 s** |
| **Limit**, counted as above | 56 s | 30 s | 10 s | 14 µs | 39 s, for 9.8 GB to each load machine |
| Times the limit | 6 | 7 | 2.7 | 19 | 2.3 |
| Half; 90%; last | 292; 324; 327 s of writing | 208; 215; 221 s | 13; 17; 26.5 s | Worst shard's apply p99 by load machine: 385; 471; 557 ms | 68; 80; 90 s |
| A write: median; slowest 1% | Not timed | Not timed | 27; 162 ms | 22; 86 ms | 44; 492 ms |
| A commit: median node; slowest node | 50; 377 ms | 45; 194 ms | 4; 175 ms | 4; 13 ms | 6; 21 ms |
| Computing, in user space | 36% | 27% | 21% | 11% | 25% |
| In the kernel | 18% | 15% | 25% | 19% | 29% |
| Of those two, sending through the tunnel | 3% | 3% | 6% | 6% | 7% |
| Waiting for the disk; the disk was busy | 3%; 17% | 3%; 18% | 2%; 25% | 2%; 17% | 3%; 28% |
| Waiting for the host's CPU: mean; worst node | 5%; 32% | 4%; 28% | 7%; 51% | 8%; 40% | 7%; 55% |
| Idle | 38% | 51% | 45% | 60% | 36% |
| Per node: disk written; read, MB/s | 131; 20 | 136; 56 | 15; 104 | 15; 13 | 16; 71 |
| A load machine receives, MB/s; is idle | | | 151; 28% | 41; 44% | 189; 21% |

| Step, under 300,000 writes/s | Write p99 | Apply p99: worst class; worst shard | Slowest change | Slowest doorbell | Other results |
|---|--:|--:|--:|--:|---|
| Steady, 600 s | 86 ms | 225; 557 ms | 2.1 s | 682 ms | |
| A zone of 40 nodes is killed for 10 s | 139 ms | 508; 3,506 ms | 4.1 s | 832 ms | Longest write gap 410 ms; latest roots 0.21 s after the restart |
| A node is killed, and all consumers return | 492 ms | | | 2,268 ms | The slowest write took 8.2 s |
| A node is wiped | 93 ms | 254; 3,113 ms | 4.9 s | 654 ms | Three voters after 53 s. History was incomplete after 256 s |

**The command failed**, on the wipe's timeout and on one loading write of 60.4 s, against a limit of 60.

### What it shows

1. **The bound of one second holds on healthy nodes**: every consumer got every doorbell within 0.7 s for ten minutes, also through the loss of a zone and a rebuild. The changes themselves are later: one in a thousand took over 0.43 s.
2. **The storm ends, at three quarters of the load machines' link rate.** But it slows writes 5.7 times, against a target of 2. The nodes' commits took only 6 ms, so the writes probably queued behind pages on the links and cores that they share with the consumers.
   That was not isolated; writers on machines of their own would tell.
3. **The catch-up's tail fell from over 360 s to 26.5** with the [corrected bulk window](bulk-window.md), although one load machine again lost 53% of its CPU. 25 of the 32 took under 15 s.
4. **A write costs what it did on 5% of the keys**, so the cost is per node and not per key: 0.66 cores, mostly in the kernel.
5. **A wiped node's history did not fit.** Its copies stop at about 9 GB of free space, which includes twice the reserve, and its replicas need 18 of its 24 GB. The voters wait for [the receiver's CPU](state-transfer.md).

### What stands in the way

- Single shards are seconds late around a lost zone and a rebuild, while their doorbells are on time. That was not traced. This commit still read cold old values [one at a time](cold-old-values.md), but all classes were late together.
- No run has had 24 large nodes, or a day of history, for lack of machines with such disks.

## After the overload fixes

The questions: do the fixes of the follower, of `Poll` and of overload keep the bound of one second at full size, with no machine left out? And is it the nodes or the load machines that slow the writes in the storm?
One machine cannot hold the records, and a smaller cluster has neither 3,000 consumers of all shards nor full links. For the second question, a further machine runs only `experiments/time-breakdown/probe.go`, which writes 100 values a second.

`43050c75` on 120 nodes and 32 load machines, with the sizes, flags and command of the complete run, and `--seed 27011`. **No machine was left out.** One run, of 51 minutes.
153 million diffs and 23 billion doorbells were checked, with no violation, disconnect or failed write of the benchmark. Eight of the probe's writes failed, all during the load. **The command failed**, for the reasons below.

| | Load 2 billion records | Write an hour, 1.08 billion updates | Catch up on that hour, 834 million keys | 300,000 writes/s to 3,000 consumers, for 10 minutes | The storm, 3.3 billion keys |
|---|---|---|---|---|---|
| **Took** | **485 s** | **860 s**, with its pauses | **31.6 s** | **275 µs** of the nodes' CPU per write | **Over 200 s** |
| The complete run | 333 s | 223 s | 26.5 s | 263 µs | 90 s |
| **Limit**, counted as above | 56 s | 30 s | 10 s | 14 µs | 39 s |
| Times the limit | 9 | 29 | 3.2 | 20 | 1.5 for the median machine |
| Half; 90%; last | 269; 364; 487 s | 518; 813; 858 s | 14; 20; 31 s | Worst shard's apply p99 by load machine: 365; 541; 786 ms | 58; 157 s; one unfinished at 200 |
| Long tail | 123 s | 45 s in the last quarter | 11 s | 245 ms | Over 43 s |
| A write: median; slowest 1% | Not timed | Not timed | 27; 291 ms | 23; 182 ms | 26; 696 ms |
| The probe's write | 12; 722 ms | 7; 389 ms | 20; 110 ms | 18; 77 ms | 19; 93 ms |
| A commit: median node; slowest node | 37; 494 ms | 40; 261 ms | 5; 29 ms | 4; 18 ms | 4; 33 ms |
| Computing, in user space | 34% | 10% | 23% | 13% | 20% |
| In the kernel | 15% | 7% | 27% | 19% | 22% |
| Of those two, sending through the tunnel | 3% | 1% | 6% | 6% | 6% |
| Waiting for the disk; the disk was busy | 2%; 15% | 1%; 7% | 2%; 27% | 1%; 13% | 1%; 16% |
| Waiting for the host's CPU: mean; worst node | 3%; 38% | 4%; 48% | 8%; 60% | 9%; 51% | 5%; 55% |
| Idle | 45% | 78% | 39% | 59% | 52% |
| Per node: disk written; read, MB/s | 116; 16 | 39; 21 | 12; 109 | 15; 14 | 13; 42 |
| A load machine receives, MB/s; is idle | | | 133; 27% | 32; 41% | 108; 29% |
| Why the last were last | Throttled shards; four nodes had 30–39% of steal time | Waiting for one set of three nodes, of which two were slow | Slower load machines: two of the last three had 34 and 53% of steal time, and the last used the most CPU in every phase | The third worst load machine had 59% of steal time; the two worst were not traced | Four of the last six load machines had 18–48% of steal time. The unfinished one was again the slowest |

| Step, under 300,000 writes/s | Write p99; the probe's | Apply p99: worst class; worst shard | Slowest change | Slowest doorbell | Other results |
|---|--:|--:|--:|--:|---|
| Steady, 600 s | 182; 77 ms | 299; 786 ms | 3.3 s | **2,422 ms** | 27 of the 32 load machines had no doorbell over 1 s |
| A zone of 40 nodes is killed for 10 s | 197; 69 ms | 303; 827 ms | 2.2 s | **1,059 ms** | Longest write gap 575 ms; latest roots 0.38 s after the restart |
| A node is killed, and all consumers return | 696; 93 ms | | | 4,189 ms | The slowest write took 12.7 s |
| A node is wiped | 186; 87 ms | 320; 2,081 ms | 2.7 s | **1,078 ms** | The rebuild's time is unknown |

The zone's figures cover 221 s, most of them after its return, so its quantiles are not comparable with the complete run's.

### What it shows

1. **The load machines slow the writes in the storm, and not the nodes.** The probe's p99 rose from 77 to 93 ms, or to 107 in the first 90 s, and its slowest write took 351 ms. The writers that share cores and links with the consumers rose 3.8 times.
2. **The bound of one second was missed on five load machines.** The probe's slowest write in those ten minutes took 519 ms, while the load's generator itself was up to 2.5 s late. So the late doorbells were probably stalls of those machines; they were not traced.
3. **Bulk writes now wait for a shard's slow majority, and the hour took four times as long.** 337 of the 412 million refusals in that phase came from two nodes of one set of three, in which two had 25 and 46% of steal time. The median load machine wrote its first quarter in about 30 s, and the last in over 190.
   The likely cause is the [new limit on the followers' backlog](write-overload.md), since a run with as much steal time had taken 265 s. The older limit for a disk that fills applies to that set too, and the run did not separate the two.
4. **Refused bulk writes are sent again at full speed**: 473 million in the load, and a node that accepted 19,000 writes a second received 72 MB/s ([bulk-retry-1](bugs/bulk-retry-1-refused-writes-are-resent.md)).
5. **The slowest node's disk filled** ([full-size-1](bugs/full-size-1-slow-node-fills-its-disk.md)), so from the steady phase on 13 shards had two working replicas.

### Mistakes in the run

- A first attempt gave each load machine a token of its own. The tokens then limited each other's bulk writes, and the load ran at 1.6 million records a second instead of 8 million, on mostly idle load machines. It was stopped after a minute.
- The script that restarts a killed node could not write its own log on the full disk, and ended. That node stayed down after the zone's loss, so all three fault steps timed out waiting for healthy replicas, and the times to three voters are unknown.

### What stands in the way

- Load machines that lose a third of their CPU cannot take a storm beside their own writes. The nodes were half idle throughout.
- A bulk load ends at the pace of its slowest set of nodes, and a slow node keeps its replicas. Moving them needs free space, which these disks lack.
