# Operations: the author of a change is in the shard

## Problem

`import`, `del --prefix` and `undo` were client programs that inferred from values which writes were theirs. Nine bug reports remained
(cli-1, cli-4, cli-21, cli-23, usr-4, tcmd-7, tundo-2, tredo-2, tcont-1), and several argue that no fix exists: two histories with opposite right results
looked the same. Three facts were missing: who made a change, a change whose net effect within one root is empty, and a value that is overwritten before its publish.
[bulk-commands.md](bulk-commands.md) has the commands; this entry has the shard.

## Options

| Option | Verdict |
|---|---|
| More records in the undo file and its log | What the released code did, in about 2,000 lines. Each fix moved the ambiguity |
| A version number in every record | Not built. An estimated 8 bytes per key and five changed encodings. An absent key still has none, and an unpublished value is still lost |
| An author in every version of history | Not built. It changes the encodings of segments and runs, and every writer pays |
| **Each step is a root of its own, and the shard state lists those generations** | Built. No encoding of history changes, and consecutive steps share one span |

## Decisions

**Every change leaves a version.** `recordPendingWrites` dropped a key whose net change was empty. It now keeps it, and a repair replays it with `StageVersion`.
Ordinary diffs already compared values across roots, so they stay exact.

**A step publishes what precedes it.** The first plan was to refuse a step while a write is staged, and have the proposer send an empty publish point first. Publishing
twice in one entry is as deterministic, and has no refusal to retry. Only the second root gets a digest: a peer that compared the first would see a divergence.

**The leader selects, and apply checks one position.** History differs between replicas, so apply cannot read it. A position check alone would starve on a busy shard.

| How to keep a selection valid | Verdict |
|---|---|
| Retry until the position holds | Not built. It fails at every write to another key |
| Drop the keys of the writes that the proposer has queued since | Not built. It would drop keys for writes that change nothing, and parse every transaction on the write path |
| **A barrier: commit an empty entry, hold the queue, drop the keys that history shows as changed, propose the step first** | Built. Other writes wait for one commit, and a hot key is skipped, not retried |

The barrier and the step are ordinary `Write`s, so admission, the store's rate limit and the loss of leadership needed no new code. While other writes arrive, a step is followed
by a pause of three times the delay that it caused.

**A Begin queues among the steps.** A step is refused if any operation has begun since its sender last heard from the shard, which excludes dead senders without a clock. If a Begin could overtake
a step during its selection, a stream of short imports would refuse a long undo forever. Now it can only overtake one in the network.

**The client names the starting roots.** The first design stored them, with a mode that told a continuation from a first run. But a record expires, and a later run creates it again without the earlier steps.
A root from before the first step is the proof that nothing is missing: it expires no later than the record. So the record has no starting root, and a missing one means "no steps here".

**An expiry advances the fence.** It forgets the run's last sequence, so a delayed step could otherwise apply again. A live sender continues; one with a lost answer gets `outcome_unknown`.

**Spans go when the first step's root expires.** A stamp per step would let them expire singly, but such an operation can no longer be reverted and equals an outside writer.
So an endless import from a pipe uses at most one retention period of spans. Undos keep theirs, since a key whose alias is unknown must be skipped, not guessed.
Only undos may use the last quarter of the 8 MiB: a full table must not prevent the undo.

**Consecutive versions of one author are one node.** A repair may record a version twice, at invented generations. Mapping each to its root needs the root table; merging needs only the spans,
and also makes a hot key's nodes independent of its write rate.

## Measurements

Three nodes and the command on 4 shared cores, one shard, keys of 10 bytes and values of about 110, one run each. The writer puts one of 50 keys under the prefix, and then sleeps for 1 ms.
Alone, its p99 was 2.7 ms and 9.8 ms in the two runs.

| Seconds | 1 M keys | 4 M keys | 1 M with the writer; its p99, ms | 4 M with the writer; its p99, ms |
|---|--:|--:|--:|--:|
| `import` | 7.1 | 29.8 | 22.3; 25 | 109; 38 |
| `del --prefix` | 3.3 | 14.1 | 9.1; 13 | 31.8; 12 |
| `undo` of the deletion | 3.8 | 15.6 | 9.6; 16 | 40.5; 16 |
| `undo` of the import | 4.7 | 12.9 | 8.5; 12 | 37.1; 13 |

The time is linear. The writer's median stayed below 1.8 ms, and its slowest write took 505 ms, during the larger import. One steady writer makes an operation on that shard 2 to 4 times slower, which is the price of the quarter.

## What the tests found

`internal/testing/undomodel` keeps all history and computes forward. The selection equalled it in 1,000,000 histories with 7.6 million undos, of which 66 selections skipped a key for an expired target.
Three replicas with a scripted log equalled it over 1,500 seeds. Each of seven mutations failed one of the two tests: no `StageVersion` in a repair or in an undo, no version for an equal value,
no dropping at the barrier, no fence, no widening of the window, and no merging of versions.

Two things were wrong. A repeated undo counted a key as skipped after it had passed through an older write of its target; a key whose state predates the target's last write is now never counted.
And a record above gRPC's message limit was retried until the timeout and ended as `outcome_unknown`; the client now checks sizes first.

## Limits

- The table has no quota per token. A writer that begins about 49,000 operations within one retention period blocks other imports until they expire.
- A step whose upload takes longer than the interval between other operations' starts is fenced each time.
- An attempt at a paused leader takes 5 s to time out; these calls have no heartbeat.
