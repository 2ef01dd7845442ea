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

From seed 800 on, one of the two clusters with `-small-limits` also had `-large-cluster`, and the processes started exactly at the window's end, so the times include their start-up.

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
