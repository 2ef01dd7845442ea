# Moves by joint consensus

## The problem

A stress test (stress-1) drained a node whose zone had a second node, and destroyed that zone during the move. The shard never had a leader again, although two of its three replicas were intact.
The leader had promoted the target as soon as it had the state, and kept the source's vote until the history had arrived. That left four voters with a quorum of three, and two of them in one zone.
Under load, 13 of 18 samples during a replacement had such a shard.

The arithmetic is general. Every quorum of 2k+2 voters contains a quorum of the 2k+1 from which it grew, so the step from an odd to an even number never helps. Reading the code for that step found it five more times:

| Path | Voters | Fatal loss, which both ends survive |
|---|---|---|
| A move with five replicas | 5, 6, 5 | The zone of the source, the target and one more replica |
| The metadata group grows | 1, 2, 3 and 3, 4, 5 | The second node; a zone with two of the four |
| The metadata group shrinks. The planner itself asked for four | 5, 4, 3 | A zone with two of the four |
| Two wiped replicas of five return | 3, 4, 5 | The same |
| Several replicas move at once | Up to 6 | Several pairs of nodes |

## Options

| Option | Result |
|---|---|
| Demote the source right after the promotion | Rejected. The window shrinks to a heartbeat, but a crash of the leader inside it extends it without bound. With this planted in the new code, the cluster simulation still lost a group in 2 of 24 runs |
| Demote first, then promote | Rejected. Two voters survive no loss |
| Give the leader the zones, and let it order single changes | Rejected. No order exists for a move within a zone |
| Joint consensus, as soon as the target has the state | Rejected. The quorums are right, but a working source would hand its vote to a replica that may still run out of disk space or die during its copy, and only two replicas would serve old diffs meanwhile |
| **Joint consensus, once the target has all history or the source has failed** | Chosen. A joint quorum is a majority of the old voters and one of the new, so it survives whatever both ends survive, for any assignment of nodes to zones and machines |

## Decisions

- **All votes pass at once.** Pairing sources with targets would need the zones. Only a failed voter gives its vote to any current learner, since that is better than no vote.
- **The joint configuration is left explicitly.** The automatic exit of etcd raft writes an empty entry. Ours carry the whole configuration, which recovery reads without the log. It could also demote the leader.
- **A voter becomes a learner before it is removed.** etcd raft applies a configuration when it is committed, not when it is appended. A replica that does not know that the exit is committed still needs the old majority, so the source must go on answering.
  If the source then has the longest log, it can neither campaign nor vote for the others. They learn the exit from it through the polls of a leaderless replica.
- **The state is derived**, from the configuration and the desired nodes. A new leader, a restart and a directory of an earlier release therefore need no further code. Four stored voters are the state `Even`, which reverts the promotion unless the target is complete.
- **A sole voter still moves through two voters.** The joint configuration of {A} and {B} needs both, just as two voters do, and only the latter lets the first continue alone. The remaining window, from the stored demotion on, is replication-9.
- **Members are stored in the order of their addition.** A removed replica deletes its files only if a later member has copied and verified the history. The order of promotion used to show that, but a demoted source and a cancelled target are both learners.

## The planner

- The metadata group shrinks in one change, and keeps voters in distinct zones and on distinct hosts.
- It stays at three voters if five would put a majority in one of three zones or hosts. With five replicas it grows anyway, since the shards then survive two nodes and no zone.
- A drain or a growth waits for a node that is down for less than the repair grace, if only that node keeps the tolerance. A repair never waits. Nor does a drain wait for a low disk, which may last.
- A move's targets are stored (move-2). A target rarely votes beside its source now, but it does if the source was down for a while.

## Wrong guesses

- One health value, "current and has stored the configuration", looked sufficient until it was traced by hand. Right after its promotion a sole voter's successor has not reported the new configuration, so it would have been demoted again each time. They are two fields.
- A demoted source on a live node was taken for complete, without a report. After a reversal the planner saw a draining learner that was not complete, and reversed again in each round. Leaders now report current learners.
- A voter that took its replica back counted as a target. The random planner test then moved a shard to a draining node.

## Evidence

`TestSimulationOfMovesWithEveryToleratedLossAtEveryStep` runs 11 kinds of move. After each change of any replica's configuration, leader or machine state, it destroys each maximal set of nodes that both ends survive.
Before the change, a sample of every fifth step failed for 21 pairs of move and loss. After it, all steps pass, and so do a crash of all nodes and a cancellation at each step.
`TestZoneIsLostDuringAMoveInsideIt` repeats the report on real processes, and failed before.

## Costs and limits

- A move takes four configuration entries instead of three: addition, entry into the joint configuration, exit, removal. Writes pause for one commit at each.
- Readiness and the metrics of stalled replicas leave learners out, or a new node would be unready and page during its first copies.
- A target serves no reads during its copy, and counts toward its node's limit of incoming moves for that long.
- A failed or wiped voter's vote [waits for a learner that keeps the spread](bugs/vote-passes-to-another-zone.md) over zones and machines. Only that step needs the zones.
- Of five replicas with two wiped, the first to return stays a learner until the second is current or replaced.
