# storage-1: rebuilds deleted the only readable copies of history

- **Found by:** an independent tester of the storage engine (a model).
- **Symptom:** two replicas were rebuilt from a third whose undo run had unread damage. Recent cursors were no longer diffable.
- **Cause:** a rebuild deleted the files first, because another replica had reported no damage.
- **Fix:** a store whose replacement lacks history moves to `NNNN.retired`, and answers the history queries that the live store cannot. A leaving voter that is down or damaged becomes a learner until the desired nodes are complete.
- **Test:** `TestPartialReplacementKeepsTheOldStoreAsASource`, with a crash before and after the rename; `TestSimulationKeepsTheLastReadableCopy`, which checks at each deletion that a readable copy remains.
- **Cost:** the old files stay on disk during the copy of the history. Moving a replica off a dead node ends only after that copy.

## Where stored data is deleted or truncated

| Place | What makes it safe |
|---|---|
| `multiraft.truncateLogs` | The local state machine has flushed those entries |
| `multiraft.installSnapshot`, after a restore | The new state is durable. The old log's applied roots were flushed first or, in a rebuild, have just been read from the peers |
| `multiraft.handleLogReset` | Only before format version 3. The leader has flushed past the whole log, but its files are not verified |
| Raft's overwriting of a log's tail | Those entries were never committed |
| `raftlog.releaseFiles` | The file has no live entry, and the records that say so are durable |
| `replica.remove` and `Manager.Destroy`, after a move | Every desired node has all history, and a new one verified it while writing it. Every other removal retires the files, unless they have diverged |
| The log of a replica that is retired | From format version 3 on, its published entries are flushed, or their versions have just been read from the members |
| `releaseRetiredStoresIfPeerIntact` | A member that has reached the retired stores' last roots has just verified every file |
| `Manager.Retire` | It deletes only unfinished replacements |
| `Manager.installSnapshot` | The replacement has all history: verified copies, replayed roots, or links to the same files. Otherwise the old store is retired |
| `releaseRetiredStoresIfComplete` | The live store is newer, complete, current and without known damage |
| `releaseDamagedStoreIfDiskLow` | A peer with all history, flushed at least to the snapshot, has just verified every file |
| Removal of `.tmp`, `.fetch`, `.copy` and `.repair` | They are unfinished copies. Their source is not checked again |
| Merges and compactions of history and idempotency runs | Inputs are read with checksums, and deleted after the output is durable |
| Expiry | The horizon and the holds are replicated |
| `quarantineData` | It only renames and links |
| `raftlog.releaseDamagedFile` | The file's live entries have been appended again, and are durable |

## Gaps of the first fix

- **A rebuild dropped the entries since the last flush.** It now first reads those change sets from the peers, and otherwise fails, so that the replica repairs itself and applies its log. A damaged replica behind the leader's log gets such a snapshot too, and no longer a reset of its log. Tests: `TestRebuildKeepsTheLastReadableCopyOfAnUnflushedValue`, `TestDamagedReplicaBehindTheLeadersLogKeepsItsUnflushedEntries`.
- **A cancelled move deleted its target, and a move before format version 3 a source that was down or damaged.** Such a node now retires its files, announces them to the members, and deletes them after one has verified its own. That also frees retired files that used to stay for good. Tests: `TestFormerMemberKeepsTheLastReadableCopyOfAValue`, `TestCancelledMoveRetiresItsTarget`, `TestMoveInFormatVersion2RetiresASourceThatWasDown`.
- **Cost:** those removals transfer the shard's files once more. A damaged replica behind the leader's log stores no entries until its snapshot is installed.

## The log of a removed replica

- **Cause:** the removal discarded the log at once. A replica that was damaged, on a low disk or between two publishes had not flushed it.
- **Fix:** the entries stay beside the tombstone, where they need no further space and survive a crash. `Manager.PreserveEntries` applies them to the store, without serving it. If that fails or the disk is low, it reads their versions from the members. If that fails too, it builds the state of its last flush from its own intact blocks and the members', and applies them to that. It repeats these steps until one succeeds, and the store stays a source meanwhile.
- **Test:** `TestRemovedReplicaKeepsTheLastReadableCopyOfAnUnflushedVersion`, with a power loss before each write; `TestRemovedReplicaOnALowDiskKeepsEntriesThatNoMemberCanRead`; `TestCancelledMoveKeepsItsTargetsEntriesUntilTheyArePreserved`.
- **Cost:** until then the entries hold their log files, as a damaged member's do, and the node gets no new replica of the shard. A request for a replica that itself causes the removal is answered at its repetition, 0.5 s later.

## What remains

- Before format version 3, a rebuild or a reset still drops a damaged replica's unflushed entries. The released leaders remove the replica or reset its log, and the released followers accept nothing else. `TestDamagedReplicaKeepsItsUnflushedEntriesInFormatVersion2` expects that failure.
  Two fixes were tried in the simulator. A follower that ignores the reset still loses the entries, because its leader removes it. If the leader keeps it too, the test passes, but damaged replicas are no longer rebuilt, and the simulations and scenarios of format version 2 fail to converge. What is missing is the rebuild in place, which is format version 3.
- So does a removal before format version 3, since a released program would never discard a tombstone's entries after a downgrade.
- Entries are no copy of a version without the shard state that precedes them, or without the publish that follows them. A removal discards those.
- A diverged store is never a source, since its roots cannot be told from the right ones.
- **Not shown on real processes:** Two independent testers (models) found no regression in drains and removals, but neither reached a removal that had to keep its entries. Only the project's tests cover that path.
- **Resolution:** Closed in format version 4 ([design](../one-protocol-version.md)). No node runs in an earlier format, so a rebuild or a removal always keeps the unflushed entries.
