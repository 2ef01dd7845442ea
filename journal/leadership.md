# One rule for leadership transfers

## Problem

A leader had nine causes of a transfer, each with its own test of a target. Whether a target could lead was inferred from flags that remembered failures for up to a minute.
Five bugs followed from that inference: [hist-3](bugs/hist-3-leader-that-receives-no-large-packets.md), [tyield-1](bugs/tyield-1-slow-successor-transfers-back.md),
[tback-1](bugs/tback-1-transfer-back-beside-a-low-disk.md), [ttiming-2](bugs/ttiming-2-all-peers-have-yielded.md) and [tcli-6](bugs/tcli-6-handover-counts-a-stalled-peer.md).
Earlier fixes had each added a flag or an exception. A design review (a model) proposed one rule instead.

## Options

Both order the replicas by one impairment, and transfer to a less impaired voter.

- **Probe** (kept, package `multiraft/transfer`). A candidate must first sync its log and exchange 18 KB, in both directions, with a quorum that syncs too.
  A leader checks its own links with the same packets every 4 s, without a sync.
- **Step down** (`experiments/leadership-patches/step-down.patch`). No probes. A leader that commits nothing for 2 s steps down, tells its followers, and campaigns after a backoff of 2 to 32 s.

The table counts failures in 40 random streams (`-simulation.stream`) of the Raft simulation, and in 40 seeds of the cluster simulation. Of 43 Raft tests on transfers, the others never failed.

| Test | Nine causes | Step down | Probe |
|---|--:|--:|--:|
| hist-3; tyield-1; tcli-6 (each) | 40 | 40 | 0 |
| tback-1; ttiming-2 (each) | 40 | 0 | 0 |
| `TestYieldsTryEachSlowReplicaOnce` | 0 | 40 | 0 |
| `TestNoisyOverloadMovesNoLeader` | 0 | 0 | 0 |
| `TestLeaderStaysIfOnlySlowSyncsDelayItsCommits` | 0 | 39 | 0 |
| `TestLeaderStaysWhileAllDisksStallRepeatedly`, `TestLeaderKeepsServingReadsIfNoQuorumCanStoreVotes`, `TestLeaderWaitsForEntriesThatTheNetworkIsDelivering`, both `TestLeadershipSettles…`, `TestSlowSuccessorDoesNotTransferBackToALeaderThatHasYielded` (each) | 0 | 40 | 0 |
| `TestYieldRepeatsALostRequest`, which a rule without that request cannot pass | 0 | 40 | 0 |
| `TestStoppingNodeHandsOverBesideASlowFollower` | 3 | 3 | 0 |
| `TestStallingLeaderYieldsLongBeforeTheVerdict` | 10 | 0 | 1 |
| `TestHalfDeadNodeLosesItsLeadersUntilItRecovers` | 9 | 9 | 8 |
| Cluster: `TestLeadershipStaysWithoutAQuorumOfWorkingDisks` | 36 | 40 | 0 |
| Cluster: `TestLeadershipLeavesAHungDisk` | 0 | 0 of 35 | 0 |
| The same: time until all shards took writes | 426–524 ms | not recorded | 434–528 ms |

A leader that steps down cannot tell its own fault from one that all replicas share. With equally slow disks it leaves the shard without a leader, and so without reads, for no gain.

On real processes, with packets above 1,400 bytes dropped (`TestLeaderThatLosesLargePacketsTransfersItsLeadership`, one run each):

| Lost | Nine causes | Probe |
|---|--:|--:|
| To the leader | No write in 30 s | Writes after 10.3 s |
| From the leader | 2.1 s | 2.0 s |

Idle CPU in ms per second and node, for two clusters of three nodes that ran side by side, in three intervals of 16 s:

| Shards | Nine causes | Probe |
|--:|---|---|
| 4 | 14.0, 13.3, 16.3 | 14.4, 13.3, 16.7 |
| 256 | 57.7, 57.1, 60.1 | 55.0, 58.5, 59.3 |

## Decisions within the probe rule

- **Synced probes only on demand.** The first design had one a second for each pair of nodes, which makes every idle node sync. A probe that follows the cause is also fresher.
  Only hist-3 needs periodic packets, and those need no sync. They go from leaders to their own voters, on a clock grid, so a worker's groups share one padded packet per peer.
- **A third connection.** A lost probe blocks whatever is behind it, so on the Bulk connection a path that loses only large packets would stop small writes too.
- **18 KB** fills two jumbo frames, so the size needs no knowledge of the path.
- **The election after a forced transfer gets three times the probe's duration,** and at least 2 s. A fixed 2 s is shorter than a vote beside syncs of 1.5 s.
  Together with ignoring the flag of a stalled disk there, which flickers, that removed tyield-1's second symptom. The two were not measured apart.

## What failed

- **A probe does not replace all memory.** Entries can fail where 18 KB passes, as on a slow network. Without any exception, an unhealthy leader gave the shard back to the voter whose commit failure had
  elected it (12 of 12 streams). So the flag of a commit failure stays, but a failed link check of the leader overrides it.
- **A probe adds round trips,** which a leader that runs 20 ms of every 520 may not have. That test first failed in 17 streams. Judging a candidate by the last heartbeat's state, instead of by a reply
  that arrives during the probe, gave 9; a heartbeat directly after each pause gave 1. The step-down variant has both changes.
- **Returning only to an unimpaired voter** kept restarted nodes from leading on [hosts that all pause](bugs/ci-cluster-step-on-a-slow-machine.md).
- **The order of successors matters.** Trying the preferred one first ended a series of failures at the least preferred. Equally impaired voters are now tried in reverse.

## Still open

- `TestHalfDeadNodeLosesItsLeadersUntilItRecovers` counts one election too many in some streams under every rule. With 5% retransmissions and 3 nodes that was 6 of 240 before and 8 after.
  The cause is probably a health status that ends during a fault near its limit; that was not verified.
- [K28](bugs/K28-long-health-hold.md) concerns the health status, which also moves consumers. No transfer rule changes it.
- [ttiming-5](bugs/ttiming-5-disks-fill-during-a-handover.md): a disk can fail between the probe and the vote.
- If no large packet passes between any of a shard's nodes, no probe succeeds, so a stopping leader leaves an election instead of a transfer.

## The split

Elections became package `multiraft/election` first, without a change of behaviour: four streams of the transfer tests logged identical times before and after.
`multiraft.replica` had 63 fields and 193 methods at 8e7ec58, and has 49 and 158 after this and the splits of recovery and membership. This work removed 16 of the methods.
Later work, such as [the fast path](raft-fast-path.md), raised them to 60, counting those of embedded structs, and 209.
