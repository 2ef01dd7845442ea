# A reserve that is there when the disk is full

## The problem

The reserve was a threshold: below it a shard refuses writes if its quorum needs the node. Two things used it up anyway: another program, and a follower's own appends while its two peers had space. With no free byte, a node could not
write the base run that lets it delete expired history (K14), and a quorum of such nodes could not store the publish point that a scan waits for (ops4-1). A plain ballast file had been rejected, because the log's backlog would take its space first.

## The design

`RESERVE` is a preallocated file that shrinks by the size of each write that has just failed with `ENOSPC`, if that write may use it:

| Write | With no free space |
|---|---|
| The log, and the cluster's state | Uses the log's part, and then waits |
| Expiry, compaction, and the last attempt of a snapshot | Uses all. Each frees more than it takes |
| Other merges | Fail, and are repeated. A waiting one kept its partial output and its store's only maintenance slot, so expiry never began |
| Flushes, repairs | Wait. Freed space refills the file before they retry |

A replica that cannot append never learns that the retention was shortened. So the answer to its report of a full disk carries each leader's committed horizon and holds, with their log index. The store takes whichever has the higher index,
so replaying the backlog cannot restore older holds under the newer horizon. Computing a horizon locally was rejected: replicas would then expire roots by different settings.

The file's size follows the node: one copy of the largest shard's live data, which was already counted as not free, and four times the log, up to 160 MiB. The threshold's 5% of the filesystem would take 4 GiB for every node of a test.
It needs `fallocate`. Elsewhere, and in the simulation, whose disk counts no bytes, there is no file.

## What went wrong on the way

- One of two runs of the lagging follower's test failed: its expiry ran out of space, and was never admitted again. By the code, each release leaves up to 256 KiB free, which the waiting flush took. Waiters now do not retry while expiry's part is short, and that part has 1 MiB more.
- The file first grew on a low disk too. It took the space of a replay that just fitted, so the replica lost its history. `TestScenarioReturningReplicaFinishesAReplayThatIsSmallerThanTheState` found that.
- With the small limits of tests, no flush was a checkpoint, and nothing could expire. That limit is real: history since the last checkpoint needs a flush, which may not use the file.

## A disk that hangs

Such a node kept sending heartbeats, so it was unhealthy but never replaced, and its shards stayed one failure from an outage. Its report now has the age of its oldest file operation, and from the repair grace on the planner takes it for dead.

## What remains

- A follower spends the log's part as soon as its disk is full, since it cannot know that a peer will fail later.
- tnode-3: a returning node's last attempt may use the file, but the finder's sizes were not rerun.
- restore-6: a disk that has no room for expiry refuses writes after an upgrade, and gets the file only once it has space. Accepting writes there would make it fill for good.
