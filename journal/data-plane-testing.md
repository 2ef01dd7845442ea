# Testing the rewritten data plane

Model-labelled. A model that wrote none of the code tested frames, packed writes, the fast path, the direct log, arena trees, coded values, pushes and shared pages on real processes.
It found two defects, both fixed, and no lost write, stale get or wrong diff. It had three cores of a busy machine, so nothing here says how the system behaves above 12,000 writes/s.

## Why the checker was not enough

`rootdiff check` has 8 shards, small values and a retention of 8 s. A follower takes other paths with prefixes on more than 16 shards, and withholds empty batches only with a retention above about 50 s.
So a temporary program loaded a cluster through the Go client and HTTP, and compared everything with a model. It is not in the repository.

- Each key has one writer, which records the position of every acknowledged write. That gives the exact state at any position.
- Every completed diff must equal the net change between its positions. Gets, scans, `Changed`, old values, cursor swaps and `CaughtUp` are checked too.
- A shard that a heartbeat omits must have each change that was acknowledged 3 s earlier. At the end, every copy must converge.
- Keys are binary, nested or 4 KiB long. Values are empty, 1 MiB, random, runs of `0x00` or `0xff`, or JSON. A quarter of the writes revert their key, and mass deletes empty a third of a shard.
- 22 or more consumers are slow, fail their handlers, restart from their cursors, share a client or a store, or are groups. Some have prefixes that are almost never written, or a filter that cursors hold as a digest.
  Pollers lose responses or apply them in part.

## Runs

| Nodes and load | Faults | Writes | Exact diffs | Result |
|---|---|--:|--:|---|
| Small limits, 24 shards, retention 15 s | Kills, pauses, and power losses of one, two and all nodes | 105,000 | 197,000 | [plane-1](bugs/plane-1-shard-joins-an-ended-subscription.md). The same seed passes after the fix |
| Data and cursors of 8e7ec58, killed under load, then opened and written, twice | Kills of all nodes, pauses | 439,000 | 152,000 | Data and cursors were whole. plane-1 in the run before its fix |
| Retention 70 s, 80 s without writes; retention 100 s, 130 s without writes | Kills and pauses of one, two and all nodes | 105,000 | 337,000 | No idle cursor expired |
| Nodes and clients with `-race -tags invariants` | Kills, pauses | 30,000 | 141,000 | No report |
| 12,000 writes/s to 300,000 keys on 4 shards, cache 8 MiB, limit 300 MiB, six consumers that leave for up to 25 s | Kills, erased disks | 1,200,000 | 123,000 | Passed, with shared pages. Peak RSS was 334 MiB |
| Connections of clients that stall for up to 7 s, split reads and writes, and are reset | 1,464 of those, kills, pauses | 84,000 | 185,000 | Passed |
| Release limits, with the log's `O_DIRECT` confirmed on a node, twice | 12 power losses, 8 of them of a majority or all | 975,000 | 226,000 | Passed |
| `bench failover --scale 0.015 --shards 48 --spread-displays --tls --binary-keys --delete-heavy` | Its own | | | Passed |
| `bench storm --scale 0.02 --shards 48 --spread-displays --tls` | Its own | | | No violation. It **failed** the 2 s bound on the first doorbells with 6.2 s, on a saturated machine |

The storm's five nodes took 1.3 GiB each without a memory limit, and two runs exceeded the test's 8 GB. On a quieter machine, with `--duration 30s` and a limit of 800 MiB, it
failed the same bound with 5.8 s, and the code before the rewrite with 4.3 s, in one run each. That is the known issue K23. Whether it has become worse is open.

`check --seed 90211 --shards 18 --rate 1800` with small limits **failed** twice on the saturated cores: a drain was still fetching history after 60 s. It made progress throughout, and no answer was wrong.
In the first run, the held consumer's first root also expired before its hold was placed. A drain alone at that load took 23.5 s, and 35.9 s before the rewrite, in one run each.
So the failure is probably the known pause of repairs under overload. Those runs reached only two kinds of fault.

## Reading

The second defect, [plane-2](bugs/plane-2-poll-is-caught-up-with-a-backlog.md), came from reading. These suspicions were wrong:

| Suspicion | Why not |
|---|---|
| Two shared pages get one identity when a merge renumbers the runs | Only a merge changes the runs, and the identity has the merge count and the store's ID |
| A merged push misses a key that changed back | Equal fingerprints without old values refuse the merge |
| An inline handler keeps bytes of the reader's buffer | The paced stream copies keys and writes, and the client copies responses and pushes |
| An answer on a new stream completes an old attempt, since each stream numbers from 1 | A writer ignores the answers of any stream but its own |

## What remains untested here

Overload with short deadlines and unknown outcomes, a paused consumer process, trees of real size, holds beside withheld batches, arm64, and a real power loss.
The checker still lacks a follower with a rarely written prefix on more than 16 shards under a long retention. That gap hid plane-1.
