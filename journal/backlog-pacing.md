# A node that returns under load

## Problem

`bench failover` at 300,000 writes/s elected new leaders in time. But when the paused node resumed, acknowledgements on all
shards fell to about 200 a second for 4 s, with most cores idle. Healing a partition of the same length did not do that.

## Causes and changes

1. **The link's queue grew by copying.** In a profile of a small reproduction, 40% of the nodes' CPU went to zeroing fresh pages, and
   `enqueueMessage` had half of the Raft workers' time. A backlog is now a list of 2 MiB buffers.
2. **One round sent every group's backlog.** Acknowledgements of a replica that is 32 entries or more behind the commit index now
   wait in a queue, and release 512 KiB every 2 ms. No commit depends on them.
3. **Each stale heartbeat caused a read of the log.** A resumed node answers the 50 heartbeats per group that waited in its socket,
   which a partition would have dropped. For each answer Raft reads up to 256 KiB for a probe, one system call per entry, on the worker.
   `sendAppend` already removed those entries from the message, but only after the read. A probe now has one entry.

**Wrong guess:** I took the first two for the cause, because the profile showed them. The difference between a pause and a partition
pointed to the third.

## Measurements

Single runs on a machine with other load (load average 15–65). The gap is the longest write gap of the pause phase.

| Build | Scale 1: gap (ms) | Write p99 (ms) | 4 cores, 55,000/s, 5 s pause: gap | 4 cores, 60,000/s, 7 s pause: gap |
|---|--:|--:|--:|--:|
| Before | 11,074 | 8,192 | | |
| 1 | | | 1,085 | |
| 1 and 2 | 4,667 | 5,177 | 980 | 4,546 |
| 1, 2 and 3 | 998 | 598 | | 824 |

The third change was not measured without the others. 2,000 simulated schedules pass with all three.

## Open

The last run had a gap of 1,397 ms in the isolation phase (target 1,200) and 1,863 ms in the kill phase (target 500). The run before it
had 1,189 and 879 ms. A phase includes the node's return, and its catch-up took over 10 s after the kill, with raised write latency. Whether
that is the machine's other load or a further cause is not known.
