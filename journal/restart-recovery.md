# Restarting on a disk that may be old

## Problem

Raft assumes that a replica remembers its votes and acknowledgements. A restored disk image breaks that silently. Let A and B
commit an entry, and roll B back: B and C are now a majority without it, and overwrite it. After a reboot the sync marker is
gone, so a rollback cannot be told from a power loss.

## Options

| Option | Why not |
|---|---|
| Trust the disk | Loses acknowledged writes, as above |
| Rebuild every possibly old replica | A power loss of the whole cluster leaves no replica to rebuild from, and every reboot copies all history |
| Ask a majority | That majority may be B and C |
| **Ask all other voters** | Chosen. A rebooted node plus a dead one stall until an operator confirms the disk |

## The four steps

1. Log an unproven flag before the marker is written again.
2. Ask every other voter for its term, last entry and configurations, and exchange no Raft messages.
3. Persist a term above all of theirs, with the vote used up, and the best last entry.
4. Until the log reaches that entry, neither campaign nor vote for a log behind it.

I removed each step in turn. Every removal fails a directed test.

| Removed | Test that fails | Random schedules that fail, of 100: at first | With the compound fault |
|---|---|--:|--:|
| The durable flag | `TestRecoveryStep1…` | 0 | 5 |
| Voters of newer configurations | `TestRecoveryStep2…` | 0 | 0 |
| One of the answers | Steps 1, 2 and 4 | 1 | 28 |
| The "+ 1" | `TestRecoveryStep3…` | 17 | 21 |
| The vote filter | `TestRecoveryStep4…` | 0 | 36 |
| The ban on campaigning | `TestRecoveryStep4…` | 0 | 28 |

**Independent random faults were nearly blind to these bugs.** The loss needs a commit on a bare majority, a rollback of one
member, and a failure of the other within milliseconds. The simulation now injects that sequence as one fault. It still does not
find the missing configuration step.

## Whom to ask

Waiting for every voter that any old disk names would never end once a dead node had been removed. The replica adopts the newest
committed configuration from any reply, tombstones included, and waits for its voters and for those in later, uncommitted
changes. That is enough because a leader proposes no data while a change is uncommitted: every data entry was committed under
the configuration before it.

- Only the polled replica itself can vouch. A wiped node, or a successor on the same node, cannot.
- Only voters' logs set the required entry. A learner cannot campaign, so an entry that only it holds could block every election.
- A peer answers after its reported entry is durable, for the same reason.
- A damaged replica answers, and may campaign. If it has the longest log, nobody else can win; it replicates that log and yields.
- A sole voter has nobody to ask. At first it trusted its disk after 1 s, which could fork a group that had grown; see [library-review.md](library-review.md).
- A bootstrap on a disk that was ever possibly old starts unproven, because it may repeat an earlier one.

## Failures in the simulation

**Five replicas waited for good.** After a power loss, four required an uncommitted entry that the fifth had reported. Then the
fifth was rolled back, and nobody had it. A replica that finds no leader for 3 s now polls again while it goes on voting, and a
complete set of new answers replaces the required entry. A second reboot would have done the same.

**Five of the first 200 schedules stalled, correctly.** They restored a disk from before a replica's creation and then rebooted a
second node. That is a wipe plus a reboot, which the design leaves to the operator. The fault generator had counted it as a mere
rollback, and now counts it as a wipe. `TestWipedPeerCannotVouchUntilDiskIsConfirmed` covers the stall itself.

## A crash during a snapshot

The state machine and the log cannot change atomically. An intent record was unnecessary. At a restart Raft never takes its commit
index from the machine, and entries up to the machine's index are skipped. So a restored machine beside an old log, even one with a
conflicting tail, is harmless. A machine beyond the end of the log was at first treated as damage, which could lose writes; see
[library-review.md](library-review.md).

## A clean stop

The witnesses of this section were later deleted; see [disk proof](disk-proof.md).

A planned reboot beside a dead node stalled every shard that they shared. Can the node leave a proof when it stops?

**Not for free.** Let N stop, with peers X and Y. Suppose that from this disk N may continue with either of them alone. Then run N with X, commit, restore the
disk, and run N with Y, which was cut off. N and Y see exactly what they see in a first start, so they continue, and the commits are lost. Any sound protocol must
therefore make every start from that disk reach a node that every confirmation needs. That includes a start with a current marker.

| Option | Why not |
|---|---|
| A "clean" flag on the disk | The restored copy has it too |
| A token at all peers, which any one confirms | The case above |
| A majority of the witnesses confirms, and half must hear of each start | Covers a node that dies during the reboot, but every graceful restart would then wait for peers outside its shards' quorums. With three nodes it gains nothing |
| Witnesses that store the token on disk | Their disks can be rolled back too. In memory, a restart safely forgets it |
| Take a refused connection as proof that the witness has restarted | A firewall looks the same |
| **All of up to three witnesses confirm, once; each start must reach one** | Chosen, and used only if a peer is down at the stop |

The price is a new stall: a node that is stopped beside a dead one waits for a witness, even if the dead one has returned and the witnesses have died. A shutdown of the
whole cluster would hit that, so a peer that announced its own stop within 10 s does not count as down.

The simulation stops a node beside a dead one, runs it while a random minority is cut off, restores the disk, and leaves it with that minority. 500 schedules pass.

| Removed | Schedules that fail, of 100 |
|---|--:|
| The wait for a witness | 4 |
| Confirming only to the first process | 43 |
| The witness's process ID | 23 |
| The need for all witnesses | 10 |

### An override that the witnesses miss

`confirm-disk` at first also ended the wait for a witness. That reopened the case above: the operator rightly confirms the first start, the node commits with Y, and the
witness, which heard nothing, later confirms a restored copy. No message can prevent it, since the node and the witness again see exactly a first start.

| Option | Why not |
|---|---|
| Keep asking the witnesses after the override, and let Y pass the claim on | Narrows the case, but the loss needs Y to be absent anyway |
| Make the operator also declare that the witnesses are dead | A wrong answer loses data much later, on an event that the model allows |
| Refuse the override until the witnesses are removed | With three nodes the metadata group then has no quorum |
| **The token expires: a witness confirms it for 10 minutes, and the node waits an eighth longer** | Chosen. It is the only use of a clock for safety, and needs only rates within 12% |

The price is that a reboot of over 10 minutes has no witnesses, and that the loss of all witnesses during a reboot costs up to 11 minutes. In return that stall now ends without an operator.
