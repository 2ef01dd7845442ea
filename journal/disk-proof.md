# Disk proof without witnesses or clocks

## Problem

[Restart recovery](restart-recovery.md) had grown four ways to believe a disk: the sync marker, the answers of all voters, stop witnesses,
and for a sole voter a wait of 1 s. The last two, and `confirm-disk` beside a leftover marker, each had a test that expected the loss of an
acknowledged write: [K2](bugs/K2-single-replica-rollback.md), [K4](bugs/K4-witness-clock-rates.md) and
[hist-5](bugs/hist-5-unreachable-marker.md). The witnesses also stalled a start for up to 11 minutes ([K11](bugs/K11-wait-for-witnesses.md)).
Earlier fixes had narrowed each case with one more clock or poll, and closed none.

**A replica now votes only if its marker names the end of its log, all other voters have logged its recovery number, or an operator has
confirmed the disk while no earlier marker can exist.**

| Option | Why not |
|---|---|
| Keep the witnesses, with safer clocks | Their token must expire, or a lost witness stalls for good. Any expiry trusts a clock |
| Drop the marker too | Each restart of a process beside a dead node would stall |
| Drop the recovery numbers | Every new container would need an operator, since its predecessor's marker may exist |
| Allow one replica only in `dev` | Existing directories must open |
| Demote a dead voter, so that one peer suffices | Losing that peer then ends the shard |

The price: a planned reboot beside a dead node, and every reboot with one replica, waits for `node confirm-disk`. The log, `/readyz` and
`status` name the command.

## Which markers can exist

`log/MARKER` records the machine ID, host name, boot ID, path, and the directory's device and inode. A marker is gone if the same machine has
rebooted, or this run has erased it in the same directory and boot. A file at the same path proves nothing, because each container has its own.

The design recorded only the last run. That fails after two starts: the first cannot reach the marker and stalls, and the second finds its
predecessor's marker erased, and would accept a confirmation. The record therefore lists all leftovers, and is replaced atomically. They are
dropped when no replica polls any more, or by `--marker-deleted`. Keeping the list in the log's node record was simpler, but a crash
between the two writes would lose an entry.

## Four holes that remained

All four need a leftover marker and a restored disk. Each has a directed test, which fails without the fix.

| Hole | Fix |
|---|---|
| A recovery number was the wall clock, or the last number plus one. With a stopped clock, two copies of a disk got the same number | A random step of up to 2³². A peer that knows a higher number says so, and the replica takes another |
| Without the clock, a confirmed run that reached no voter could have a higher number than a later recovery from an older copy | A confirmed replica waits for one voter, which it needs for a quorum anyway |
| With one replica, the first of two voters during a move can drop the second, so nobody would refuse its earlier disk | It counts as a sole voter |
| Only the *sender's* number was checked. A leader's heartbeat commits up to the follower's match index without comparing terms, so a restored follower applied its stale tail | The heartbeat names the receiver's number |

The last one is in every release that has the numbers, and no random schedule had found it. My first test of it passed too: the restored
replica's own pre-vote was refused before a heartbeat arrived. It fails once the replica's outgoing packets are delayed.

The cluster simulation then found a stall, in 7 of 60 seeds. Only one follower had answered the later run, and followers do not hear each
other, so the restored disk began to recover at the next election, with a voter missing. Followers now report their numbers to the leader.

## The state machine

Package `multiraft/recovery` has five states and one transition function, `Machine.Step`. The former code kept the same states as a `proof`
value combined with a nil or non-nil pointer, and changed them in eight methods of the replica.

The number moved from Raft's `RejectHint` and two message bodies into the header of every message. One check now replaces three. Entries
and heartbeats grow by 1 byte each for the two numbers, and by about 4 more for a number that is set. That was not timed.

Each row removes one rule. All fail a directed test.

| Removed | Random schedules that fail |
|---|---|
| The durable state of step 1 | 1 of 500, as before this change. With an immediate second restart, which I added, within 50 |
| Adopting newer configurations | 23 of 100 |
| One of the answers | 6 before Raft panicked |
| The "+ 1" of the term | 23 of 100 |
| The vote filter | 31 of 100 |
| The ban on campaigning | 8 before Raft panicked |
| The check of the sender's number | 15 of 25 |
| The random step, with stopped clocks | 5 of 25 |
| The refusal beside a leftover marker | 6 of 25 |
| The wait of a sole voter | 25 of 25 |
| The wait of a confirmed replica for one voter | None of 75 |

## Tokens

A restored disk can lack a revocation that its node had confirmed. A file used to record whether the node might count itself in a token
majority, and a leftover marker defeated it too. Now no node counts until it has had a lease from others since its start. That deletes the file
and its goroutine. A majority that restarts without the metadata group refuses tokens, as it did after a reboot.
