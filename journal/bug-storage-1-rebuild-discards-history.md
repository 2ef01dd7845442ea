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
| `multiraft.installSnapshot`, after a restore | The new state is durable, and the old log's applied roots were flushed first |
| `multiraft.handleLogReset` | The leader has flushed past the whole log. Its files are not verified |
| Raft's overwriting of a log's tail | Those entries were never committed |
| `raftlog.releaseFiles` | The file has no live entry, and the records that say so are durable |
| `replica.remove` and `Manager.Destroy`, after a move | Every desired node has all history, and a new one verified it while writing it. Or the replica is a learner of this term, filled from the voters |
| `Manager.Retire` | It deletes only unfinished replacements |
| `Manager.installSnapshot` | The replacement has all history: verified copies, replayed roots, or links to the same files. Otherwise the old store is retired |
| `releaseRetiredStoresIfComplete` | The live store is newer, complete, current and without known damage |
| `releaseRetiredStoresIfPeerIntact`, `releaseDamagedStoreIfDiskLow` | A peer with all history, flushed at least to the snapshot, has just verified every file |
| Removal of `.tmp`, `.fetch`, `.copy` and `.repair` | They are unfinished copies. Their source is not checked again |
| Merges and compactions of history and idempotency runs | Inputs are read with checksums, and deleted after the output is durable |
| Expiry | The horizon and the holds are replicated |
| `quarantineData` | It only renames |

## What remains

- Before format version 3, a leaving voter that is down or damaged, and a diverged replica, still delete their files without verification.
- A rebuilt replica drops the entries between its last flush and the snapshot before it has copied that history. They are lost if that part is unreadable on every other replica.
- If a node's replica is removed for re-creation and the shard then moves elsewhere, its retired files stay until the node hosts that shard again.
- A move that is cancelled after its target was promoted deletes the target's copy without verifying the original replicas again.
