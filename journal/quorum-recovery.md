# Recovery from a lost quorum

Options without figures were rejected by reasoning and not built.

## Problem

Two lost disks of one shard left its third copy unreadable for good, and `backup create` then saved no shard (stress-2). Three lost metadata voters ended joins, repairs and expiry (stress-3).

**After `cluster recover`, a shard's history is a prefix of the former one, followed by positions above every lost one, and no lost disk exchanges a message with a survivor.**

## The fence

A forced group has a higher term. A returning majority would adopt that term, win the next election and overwrite the survivors, so the fence must precede the force.

| Option | Verdict |
|---|---|
| Drop the messages of the lost node IDs | A wiped node takes the ID of its address, and a lost metadata majority can admit new IDs |
| Restart every survivor in a new epoch, and force offline | The simplest to reason about, but it interrupts all healthy shards for the loss of one, and the coordinator restarts under its own call |
| **An epoch in every peer call, and a list of surviving disks** | Chosen. Two interceptors cover Raft, snapshots, feeds, history and placement, and no code on the data path knows of it |

A node that refuses a call for its epoch exchanges fences with the caller. A silent member therefore adopts the fence when it returns, and a lost one exits. Fences only grow: two concurrent commands with
different lists merge into a third epoch, in which both fail and can be repeated. A node ignores the fence of a node that it has lost, so if both sides of a partition were recovered, neither stops the other,
except that [the removal of a standby site yields to a failover](bugs/site-3-removed-standby-cannot-fence.md).

## Which groups are lost

A group is forced only if its newest committed configuration has no quorum of replicas that exist or may exist. That never changes back, so no group is forced while it can still commit.

- The first design also counted pending configurations. A stale one on a follower would then force a live group. The coordinator now waits until the survivors have committed it.
- A replica is lost by its ID, not by its node. Nodes that have rejoined with empty disks can so be declared, as stress-2 does, and they stay members.
- A survey is not atomic, so "this node lacks that replica" counts only for a configuration that the previous survey had too.
- A lost metadata majority can have moved the group to any node. It is forced only if every undeclared member answers.

## The force

The best replica applies its whole log, publishes that root, publishes it again at the new position, flushes, and installs that state as a snapshot with itself as the only member.

- The design committed the log first. A crash after that would have made a pending configuration effective, perhaps one with a quorum. The machine now reads the log without any change of the commit index.
- The design kept the other survivors as learners. One of them can have applied an entry that the longest log lacks, as in figure 8 of the Raft paper. They are now removed and rebuilt. Their retired files
  are no source for repairs if they end in the skipped generations.
- The lost nodes stay in the placements as dead ones, and the planner replaces them. A placement without them would have needed a planner that grows shards, for clusters with too few survivors.
- The session of a client whose acknowledged batch was lost needed no change: `session_expired`, from [rollback detection](rollback-detection.md), already moves it to a new session, and no pending batch can be in the old one.

## Stored cursors

A cursor that the cluster stores trails its sink, so it can be valid while the sink holds a lost value, which no diff would revert.

| Option | Verdict |
|---|---|
| Delete the cursors of the lost shards (the design) | It needs new leases too, which breaks exclusivity for a moment. And a billing group would get a snapshot that it never allowed |
| **The shard refuses a diff with reverted keys across a recovery** | Chosen. Exactly the readers whose cursor may trail ask for those keys. It needs no metadata, and so survives the loss of that too |

My first version read the recovery from the epoch's high bits, to store nothing. The checker failed at once: a doorbell has 40 bits for the epoch. The directed tests had passed, probably because a follower
that gets a wrong doorbell asks for the current root. The confirmation of a sole voter also raises the epoch to the wall clock, and would have looked like a recovery. The shard's state now has the generation.

The test on real processes found that `status` was healthy while a shard was in the joint configuration from its one voter to three, and so still needed that voter.

## Tests

The simulation lets the lost side acknowledge writes, recovers, and lets it return. It validates each consumer's copy against the root of each batch, and that every shard keeps a prefix of its writes.
The checker's fault `lost_quorum` loses no write, so every promise must hold across it.

| Run | Result |
|---|---|
| 11 simulation tests, 12 seeds each: power losses at successive disk operations, concurrent commands, moves, clock jumps, partial history, damage | All pass |
| Without the refusal of a stored cursor | 3 of 3 seeds fail |
| Without the epoch in peer calls | 3 of 3 seeds fail, at the lost nodes that keep running. The overwriting of survivors was seen only in the design's prototype |
| stress-2 and stress-3, with the command where they mark it | Both pass |
| 4 of 6 nodes lost, with 512 idle shards and 300,000 records, on 3 cores | All 513 groups restarted in 1.1–1.4 s with equal roots, and were healthy 10.9–11.8 s after the replacements started (3 runs) |

The force replays each shard's unflushed log, so it takes longer on large, busy shards. That was not measured.

## What remains

- No protocol can stop a lost node that only its own clients reach.
- If the metadata group is forced, an exclusive group whose members do not all survive [needs an operator](bugs/site-5-lost-lease-has-two-holders.md).
- A forced shard has one voter until as many nodes as replicas are current. A second survivor is only a learner meanwhile.
- If the best replica lacks old history, that history is given up even if another survivor has a part of it.
