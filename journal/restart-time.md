# The time from a power loss to the latest root

## Problem

After a power loss of all machines at 300,000 writes/s, the latest roots came 4.43 s after the processes started, against a bound of 2 s
([separate-machines.md](separate-machines.md), seed 840). It was put down to reading 650–780 MB of log. **That was only one of five causes**, and a smaller log
alone did not meet the bound.

## Method

Three virtual machines of 8 cores carried the same load per node as in that run: `bench peak --scale 0.375` on 192 shards, from a fourth machine.
After 40–70 s of load the nodes were killed, lost their sync markers and page caches, and started together. An instrumented build recorded when each group
finished each phase. For repeated runs, one set of files was restored before each start, without clients. The hosts may have cached those files.

## Causes

| Phase | Time | Cause |
|---|--:|---|
| Read the log | 0.3–1.4 s | One reader |
| Open 192 stores | 0.1–1.9 s | Each applies its segments since the last checkpoint. The node accepted no peer until all were open |
| Poll the other voters | 0.1–0.7 s | Polls repeated every 200 ms. A node that finished late deposed the leaders just elected |
| Elect | 0.6–1.1 s | **The Raft worker read every unapplied entry from disk**, one `pread` each, while the votes waited in its inbox |
| Apply the entries | Up to 1.5 s | Followers' entries, two thirds of all, shared the queue with the leaders' |

## Options

The figure is the time until the last elected leader accepts writes, in three alternating runs. Each row changes one thing in the chosen design.

| Variant | Seconds |
|---|--:|
| Before | 2.88, 3.23, 2.94 |
| **Chosen:** Raft runs at once; stores open and replay in steps on other goroutines, leaders first | 1.26, 1.16, 1.19 |
| Leaders do not go first | 2.53, 2.59, about 2.6 |
| 24 steps at once instead of 10 | About 1.25, 1.26, 1.17; elections take 100 ms longer |
| No prefetch of log files, with the machines' readahead of 2.5 MiB | 1.31, 1.20, 1.22 |
| No prefetch in segment files | 1.34, 1.12, 1.19 |
| Prefetch of 512 KiB instead of 128 | 1.17, 1.15, 1.15 |

Neither prefetch gains anything on those disks. Both do on more ordinary ones, with Linux's default readahead of 128 KiB:

| Prefetch | Measure | Without | With |
|---|---|--:|--:|
| 4 log files | Slowest node's read of 251 MiB, ms | 817, 480, 238 | 244, 208, 232 |
| Segment files, at 6,000 IOPS | Last leader, s | 1.87, 1.44, 1.54 | 1.43, about 1.4, 1.43 |
| | Disk reads per node | 17,200–18,200 | 6,400–6,900 |

Polling the missing voters at every tick, and campaigning one tick later, were changed together. They cut the spread between the nodes from 160–240 ms
to under 50, and the elections from up to 272 to about 195 for 193 groups.

## A smaller log

| Log retention | Design | Result, one run each with clients |
|--:|---|---|
| 512 MiB | Before | Latest root after 3.34 s |
| 96 MiB | Before | The log took 0.15 s, but opening the stores 1.1–1.7 s. Leaders after 2.29 s; five times the segment files |
| 512 MiB | Chosen | Latest root after 1.42 s |
| 256 MiB | Chosen | 1.51 s; over twice the segment files |

A flush only moves changes from the log to a segment, which a restart must apply too until there is a checkpoint. The retention stays at 512 MiB.

The last two runs also violated `commits_unaffected` before the fault, with one write of 2.5 and 3.9 s. The checker shared its machine with the
load generator, and its median write was as slow before the subscribers stalled as during it. That was not analysed further; the
[promise check](promise-check.md) gives the checker its own machine.

## On 8 machines, with the clients

The real test failed all the same: 2.71, 2.52 and 2.38 s. **Three machines without clients were too easy a model.** The first shards to recover took their
backlog of writes and diffs while the others still replayed, and thousands of clients retried every refusal. Three more changes followed, the first two together:

| Change | 8 machines | 5 nodes and the load on one machine |
|---|--:|--:|
| None (ec9a5a2) | 2.71, 2.52, 2.38 s | 3.35 s |
| Early calls wait 400 ms before they are refused, and writes and reads wait until the node's leaders are current. The leaders' stores open while the log is read (4f7aacf) | 2.01 s | 1.50 s |
| Writes and reads also wait for the node's followers (cb3eb0d) | 2.88, 2.47, 2.14 s | 1.32 s |

Each row ran on other virtual machines, whose speeds differ, so the first column shows no gain for these changes. The second has one run per row. Their price is that writes
resume up to 1.5 s after a node has started. The log's read also went from 0.4–1.0 s to 0.6–1.4 s, probably because the stores now open beside it.

## What is left

**The bound is still missed, by 0.1–0.9 s.** The slowest of 8 nodes takes up to 1.4 s to read its log, and the last root follows 0.9–1.6 s later. Not built:

| Option | Expected gain | Cost |
|---|---|---|
| An index for each sealed log file | Elections start without reading the entries, also those kept for an absent peer | A format addition; damage is found later |
| A smaller log, now that the stores open concurrently | Less to read and to apply | More segment files, and a start reads the footer of each. It would help a test of 80 s and hurt a node that has run for a day |
| A manifest of each store's files | Removes that cost | A format addition |
| A leader that still replays yields to a follower that has finished | The slowest node stops setting the time | More elections |
