# Checking the promises on separate machines

## Problem

On one machine a power loss is simulated by hooks, a partition by proxies, and a clock jump inside one process. A wrong
assumption about fsync, TCP or the kernel's clock would be built into both the product and its simulation.

## Method

Five virtual machines of 3 cores ran the nodes, and a sixth ran `rootdiff check --endpoints`. The faults came from outside the machines' programs. A power loss
killed the processes without closing their connections and dropped the disk's unsynced writes. Partitions dropped packets.
Clocks were set with `date -s`. A reboot also deleted the sync marker.

Four independent clusters of 5 nodes shared the machines, each with its own checker and seed, so one schedule of faults gives four histories. Two ran the
release binary and two the one with `-small-limits`; one of those had 5 replicas.

```sh
rootdiff cluster init --endpoints a:7400 --nodes 5 --shards 8 --retention 8s
rootdiff check --endpoints a:7400,b:7400,c:7400,d:7400,e:7400 --shards 8 --rate 1000 --seed 20 \
    --duration 115s --faults-from 28s --faults-until 110s
```

The checker measures convergence only at the end of the window, so the schedules end with different faults.

| Schedule | Faults |
|---|---|
| A | Power loss of one machine, and twice of all; a 2:3 partition; a one-way partition; a pause; a clock 30 days ahead; 300 ms of delay with 5% loss. Last, 14 s with no quorum anywhere and the clients cut off |
| B | Power loss behind a partition; one-way partitions between nodes, and toward the clients; a clock 2 hours behind while all machines pause; loss, reordering and duplication everywhere; a power loss of all, and another 1 s into the recovery; an emptied disk. Last, a power loss of all |
| C | 21 random faults in 111 s, 3 s apart on average: 5 power losses of one machine and 3 of all, 9 partitions, 4 pauses |

## Runs

| Commit | Schedule | Seeds | Acknowledged changes | Result |
|---|---|---|--:|---|
| 875cff5 | An earlier A, at 2,000 writes/s | 10–13 | 781,000 | All failed, through two errors in the test; see below |
| 0c7b422 | A | 20–23 | 465,000 | Passed. Latest root within 0.29 s of the window's end |
| 0c7b422 | B | 30–33 | 473,000 | **Seed 30 missed `convergence`: 4.1 s.** The others took 1.05–1.58 s |
| 68f53bb | C | 40–43 | 850,000 | Passed |
| e9d0714 | B | 800–803 | 455,000 | **802 and 803 failed**, since the window opened too early. Latest root within 1.38–1.68 s |
| e9d0714 with an experimental checker | B, 20 s later | 810–813 | 554,000 | Passed, 1.08–1.69 s |
| e9d0714 | B, 20 s later | 820–823 | 560,000 | Passed, 1.19–1.29 s |
| e9d0714 | A, 20 s later | 830–833 | 526,000 | Passed, 0.47–0.75 s |
| e9d0714 | 8 machines of 8 cores under `bench peak` at 300,000 writes/s: power loss of one, a partition, and last a power loss of all | 840 | 144,000, and the benchmark's | **Missed `convergence`: 4.43 s** |
| ec9a5a2 | The same, three times on one set of machines | 840–842 | 476,000, and the benchmark's | **All missed `convergence`: 2.71, 2.52 and 2.38 s** |
| ec9a5a2 | B, 20 s later | 850–853 | 528,000 | **852 violated `staleness_reported` and `proofs_valid`.** Latest root within 0.75–1.61 s |
| ec9a5a2 | A, 20 s later | 860–863 | 537,000 | Passed, 0.18–0.61 s. The partition healed 0.1–0.2 s before the window's end |
| 4f7aacf | Under `bench peak`, on other machines | 840 | 160,000, and the benchmark's | **Missed `convergence`: 2.01 s** |
| 4f7aacf | B, 20 s later | 850–853 | 542,000 | **852 violated `roots_expire`.** Latest root within 0.69–1.39 s |
| cb3eb0d | Under `bench peak`, on a third set of machines | 840–842 | 463,000, and the benchmark's | **All missed `convergence`: 2.88, 2.47 and 2.14 s.** 841's `linearizable` timed out |
| 3de87d4 | Under `bench peak`, on a fourth set of machines | 840 | 160,000, and the benchmark's | Passed, 1.55 s; see [below](#with-the-shorter-log-and-the-catalog) |
| 3de87d4 | B, 20 s later | 850–853 | 549,000 | Passed: 1.09, 0.89, 0.67 and 0.65 s |

From seed 800 on, one of the two clusters with `-small-limits` also had `-large-cluster`, and the processes started exactly at the window's end, so the times include their start-up.

From ec9a5a2 on, the schedules were rebuilt from the descriptions above, since the times of the single faults had not been kept. A reboot now also empties the page cache, the executable included.

| Schedule | Seconds after the checker's start |
|---|---|
| Under `peak` | The load starts at −5, from 4 machines. Window 50–80. One machine without power 52–57; two cut off 62–68; all without power 74–80 |
| A | Window 48–130. One without power 50–53; all 57–59; 2:3 partition 65–70; one-way 73–77; pause 80–84; clock 86–92; delay on one machine 94–101; all without power 104–106; every machine isolated 116–130 |
| B | Window 48–130. One cut off 50–56, and without power 51–54; one-way 60–65; toward the clients 68–72; all paused 75–79; clock 76–84; 5% loss, 10% reordering and 5% duplication 86–94; all without power 97–101 and 102–104; emptied disk 111; all without power 125–130 |

No run lost an acknowledged write or returned a wrong answer.

## Failures

- **Seeds 10–13, `diffs_exact`.** The client had just begun to refuse another shard's cursor as `invalid_argument`, and the checker counted
  that as a failed diff. The checker was corrected in 129057a.
- **Seeds 10–13, `cluster_recovers`.** The fault window opened at 20 s, before the checker's phase with stalled subscribers had ended. It now opens at 28 s.
- **Seed 30, `convergence`.** The window ended as the processes were started after a power loss of all machines. One node took about 2.6 s
  to start; the other 19 took at most 1.3 s. The slow starts were those with about 190 MB of log to read from a cold disk, beside three other nodes on 3 cores.
  After a reboot a replica waits for *all* other voters (see [restart-recovery.md](restart-recovery.md)), so the slowest node delays each of its shards. The first roots followed 0.2 s after it
  was up, and the last 1.5 s after. Reading the log has since become about twice as fast ([library-review.md](library-review.md)), which was not measured on these machines.
  After a power loss of the whole cluster, the 2 s still hold only from the moment the last node has read its log.
- **Seeds 802 and 803, `cluster_recovers`; seed 802, `stalled_disconnected`.** With eviction in two of the four clusters the machines ran at 85% CPU, and the stall of subscribers lasted until
  30.4 s and 29.5 s, into the window. The first fault cut off, at about 29.6 s, the very node whose subscriber seemed still connected: the checker could not read its error.
  The first guess was wrong: that a busy node sends fewer doorbells than the watchers see, so that its stream had not blocked. A checker that counted each node's bytes (810–813) showed all streams full within 0.4 s
  of each other, and was discarded. The schedules now start 20 s later, with the same faults, gaps and window length.
- **Seed 840, `convergence`.** Each node had 650–780 MB of log on a cold disk, and took 1.6–3.2 s to start. The last root followed 1.2 s after the last node. The log's size was not the main cause;
  [restart-time.md](restart-time.md) has the causes and the fix. Every other verdict held. The benchmark verified 10,960 shard copies with no violation and no failed write; it failed its latency limits and its
  limit on disconnections, with a write gap of 12.4 s that includes 6 s without power.
- **Seeds 840–842 on ec9a5a2, `convergence`.** With 640–800 MB of log each, the nodes were up after 0.4–1.0 s. In seed 840 all peers were connected after 1.18 s, and the metadata group had a leader after 1.62 s.
  The first roots of the checker's 8 shards came one by one from 1.86 to 2.44 s, and reached the last watcher at 2.71 s. In seed 841 the servers were mostly 65–85% busy from 0.6 s on, about half of it system time, and waited for the disk about 10% of the time or less.
  That fits leaders that still open and replay while the first ones already serve the consumers and the backlog of writes. Every other verdict held.
  The benchmark verified 10,960 copies in each run, with no violation and no failed write, and failed its limits as before. One load machine lost packets, and had a write p99 of 9 s before the first fault of seed 840.
- **Seed 852, `staleness_reported`.** Position 3106 was acknowledged just before all nodes were paused for 4 s. For about 55 ms after they resumed, relays gave the root at 3104 as confirmed, and then the one at 3106.
  A replica's confirmation covers the entries that it has applied, but their root may be published only by a later entry. A pause between the two pairs a new confirmation with a root as old as the pause. This is read from the history and the code; no diff was wrong.
- **Seed 852, `proofs_valid`.** A read 0.4 s into the run, before any fault, reached its 2 s timeout; its last error was a follower more than 1 s behind. That cluster had 5 replicas and `-small-limits`, and all four checkers were
  creating their large values on the same 3 cores per machine. Writes of that burst took up to 7.6 s. No proof was wrong.
  The guess that the client keeps retrying followers was wrong: it asks the replicas in turn, and skips the leader only while its stream has failed. But a follower checked its lag only when a read arrived. One that stalled afterwards
  held the read for up to 5 s, during which the client asked nobody else. It now refuses the reads that it holds once it is 1 s behind (`TestFollowerThatFallsBehindRefusesPendingReads`).
  **That this read would have succeeded is not shown.** The history does not record the attempts. The shard acknowledged no write from 0.80 to 2.96 s, and a `Get` of it took from 0.42 to 1.98 s, so the leader was slow as well.
- **Seed 840 on 4f7aacf, `convergence`.** That build recovers its shards before it admits writes and reads. The nodes were up after 0.7–1.2 s, and the first roots came from 1.42 to 1.90 s. One watcher got one shard's root after 2.008 s.
  By the machines' clocks, which agree only to tens of milliseconds, the processes started 33–45 ms after the window's end. The run counts as failed. Every other verdict held, and the benchmark's 10,960 copies were exact.
- **Seed 852 on 4f7aacf, `roots_expire`.** Before any fault, a diff began from a root that had been superseded for 13.99 s, against a limit of 13 s; it was refused when it resumed. The root dates from the same initial burst, in which
  this shard's roots came 1 s apart and writes took up to 9 s. The shard clock stops while commits take over 500 ms, which is the likely cause; the checker does not allow for that. `staleness_reported` and `proofs_valid` held; the former failure depends on timing, so one run is weak evidence of its fix.
  A test in simulated time reproduced the late expiry, and the leader now makes up for the lost time ([shard-state-machine.md](shard-state-machine.md)). The seed then passed on 3de87d4, in one run.
- **Seeds 840–842 on cb3eb0d, `convergence`.** The nodes were up after 0.6–1.4 s. In seed 840 the first roots came from 1.51 to 2.76 s. [restart-time.md](restart-time.md) has the later changes. The benchmark's copies were exact in each run.
- **Seed 841 on cb3eb0d, `linearizable`.** The search for one shard reached its 20 s timeout. On the saved history, with a longer timeout, it found a linearization in 17.8 s, as it did for the other shards in 0.6 s.
  That shard had 13 applied writes with an unknown outcome and no return time: the read of each receipt came before the write, and on a shared cluster no root or diff shows receipts.
  Positions cannot bound such a write, since it may legally apply at any later time. The checker now first looks for an order in which each applies within 64, then 512, operations of its call. Such an order is one of the real history too;
  if there is none, the full search decides, within the same 20 s. On the 48 shard histories of six saved runs the slowest search takes 41 ms. Before, this one exceeded 20 s and the next took 2.9 and 0.8 s (one run each).
  Refuting an invalid history can still reach the timeout, which counts as a violation.

## With the shorter log and the catalog

3de87d4 has the product code of 29aa8c0. Each schedule ran once. The scripts were rebuilt from the tables above, and the commands for the faults were issued 0.4 s before the listed times; a power loss takes 0.4–1.0 s to complete.

Under `peak`, all processes were started 1 ms after the window's end, each by its own machine's clock, with empty page caches. The load began 35 s after the nodes instead of 45 s, which shortens only an idle wait.

| Machine | 0 | 1 | 2 | 3 | 4 | 5 | 6 | 7 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Log, MiB | 170 | 174 | 153 | 149 | 149 | 172 | 169 | 183 |
| With the files kept for reuse, as the earlier runs counted | 282 | 231 | 205 | 270 | 247 | 283 | 266 | 281 |
| Files of the shards | 3,190 | 3,068 | 2,962 | 2,707 | 2,877 | 3,161 | 3,105 | 3,100 |
| Seconds until "node started" | 0.32 | 0.48 | 0.25 | 0.30 | 0.42 | 0.52 | 0.31 | 0.40 |

The last watcher had the latest roots after 1.55 s, 1.03 s after the slowest node. **This is one run.** Three runs of one earlier commit on one set of machines differed by 0.74 s, which is more than the margin of 0.45 s.
The cluster was also only two minutes old, and no node was down just before the power loss, which would have lengthened the others' logs.

The benchmark verified 10,960 shard copies with no violation and no failed write. As before, it failed its limits on latency and disconnections (30). Its longest write gap was 10.8 s, which includes 6 s without power.

In schedule B the processes were started 20–25 ms after the window's end, with 2–50 MiB of log each, and were up after 0.09–0.42 s. The servers were 75–82% busy. The one-way partition toward the clients covered all five machines.
No node logged an error in either schedule.

Two trials of the scripts on machines of 1 core were stopped before any verdict. The analyses are model-labelled.

## With sorted runs and format 2

`6a97c16` ran each schedule once per seed, on machines of 8 cores. The analyses are model-labelled.

| Seeds | Schedule | Result |
|---|---|---|
| 2210–2215 | Six clusters with TLS on 5 machines: two releases, one with hooks, three with `-small-limits`; two had 5 replicas. Window 40–120. One machine cut off 42–48 and without power 43–46; one-way 52–57; 2:3 partition 60–66, with a power loss in the majority; all paused 69–73; 5% loss, 10% reordering and 5% duplication 76–82; all without power 85–88 and 89–92; emptied disk 99; all without power 115–120 | Passed, 0.49–0.70 s |
| 2200 | Under `peak`, as above, with 5 million records, TLS and tokens | **Missed `convergence`: 3.47 s** |
| 2220 | The same on the same machines, without TLS | **Missed `convergence`: 6.01 s** |

Every other verdict held. Each time the benchmark verified 10,960 shard copies with no violation and no failed write, and failed its limits on latency and disconnections (262 and 945).

| Seconds until "node started" on machine | 0 | 1 | 2 | 3 | 4 | 5 | 6 | 7 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| 2200 | **1.86** | 0.78 | 0.60 | 0.54 | 0.80 | 0.74 | 0.43 | 0.67 |
| 2220 | 0.74 | 0.44 | 0.52 | 0.36 | 0.43 | 0.81 | 0.39 | **2.93** |

Both slow nodes lost their time before the first log line, which follows the opening of the write-ahead log. The one in 2220 had twice reported itself unhealthy for slow syncs, so its disk may be the cause.
The last roots came 1.6 and 3.1 s after the slowest node, against 1.0 s in the one run that has ever met the bound. TLS is not the cause.

**Whether this is a regression is not known.** The earlier code was not run on these machines, and its own runs took 1.55 to 4.43 s. `peak` now has ordinary traffic, which is heavier than theirs.
Neither start was profiled, and the miss is not fixed. The partition of 1,000 nodes was not repeated.

## With leaders replayed first

`9d767cd` ran the same schedules, on machines of 8 cores. The analyses are model-labelled.

| Seeds | Schedule | Result |
|---|---|---|
| 4210–4215 | That of 2210–2215. The processes started 0.1–0.3 s after the window's end, which the times include | Passed: 0.66–0.79 s, and 1.41 s in one cluster with 5 replicas |
| 2200 | Under `peak`, with TLS and tokens | Passed, 1.59 s |
| 2220 | The same on the same machines, without TLS | Passed, 1.42 s |

Every node had started after 0.2–0.6 s, so the slow start of the earlier runs did not recur. Its cause is still unknown. **The checker's 8 shards are opened first, and understate the time.** `rootdiff watch` on all shards gave, for the first doorbell after the start:

| Seed | First shard | Median | Last | Shards after 2 s |
|---|--:|--:|--:|--:|
| 2200 | 0.99 s | 1.27 s | **2.58 s** | 11 of 512 |
| 2220 | 0.81 s | 1.03 s | **2.47 s** | 51 of 512 |

So the promise is still missed for those shards. The benchmark averaged 297,000 and 296,000 writes/s, with no violation and no failed write. One of its four load machines was saturated, and its apply p99 exceeded a minute.
The others finished first, so 1,024 and 856 of the 10,960 copies ended before that machine's last write, and could not be verified. The benchmark failed its limits on latency and disconnections (320 and 286).

## A partition of 1,000 nodes

25 machines of 8 cores ran 40 nodes each, without TLS, under `large-cluster` at 300,000 writes/s with 3,000 consumers, from 8 load machines. Five machines were cut off for 10 s. UDP echoes gave the time of healing.
Each run had other machines. The first two ran `9d767cd`, and the third `a0405a8`.

| Measure | Run 1 | Run 2 | Run 3 |
|---|--:|--:|--:|
| Load processes that finished, of 8 | 4 | 6 | 8 |
| Relays cut off, of 8 | 3 | 1 | 1 |
| Highest steal time of a server, steady | 9% | 17% | 36% |
| Steady: write p99; doorbell p99.9, ms | 99; 229 | 182; 369 | 283; 786 |
| Steady: worst apply p99, ms | 369 | 819 | **1,982** |
| Latest root after healing | 0.93 s | 1.07 s | 0.80 s |
| Worst apply p99 in the next 5 s, ms | 811 | **1,114** | **1,475** |
| A separate watcher had a doorbell of every cut-off shard after | 1.74 s | 1.04 s | 2.09 s |
| Copies verified, of 10,960 | 4,234 | 6,664 | 10,960 |

No copy was wrong and no write failed. The watcher's figure is not the promise's: a shard that committed nothing during the partition rings only after its writers have reconnected.

**Only run 3 is complete.** The load processes scrape the nodes' metrics at the end of a phase. In some that took longer than the 2 and 6 s left before the partition, then hung in it, and those processes gave up at the healing.
The load after the healing was therefore a half and three quarters. In run 3 the nodes served HTTP only on loopback, so it has no CPU figures. In run 1 the nodes used 88 cores, or 296 µs per write, against 77 and 257 for `71d3873` on other machines.

In run 3's steady phase one node reported slow syncs, and one shard had a write gap of 1.6 s and changed its leader. The machine with 36% of steal time is the likely cause; it was not traced.
