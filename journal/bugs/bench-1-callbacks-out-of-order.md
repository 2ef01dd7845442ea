# bench-1 (fixed): the benchmark reported exact diffs as wrong

- **Found by:** `real-size` on 9 machines (a model). Four consumers of one shard had a "wrong" diff to the generation that was in flight when a stalled leader handed over. No following diff was wrong.
- **Cause:** The benchmark built its journal in the order of the callbacks, which is not always that of the writes. Several batches of a session are applied, and their answers lost. The new leader refuses one retry as `overloaded`,
  and answers the next from the session. If both batches changed one key in one log entry, the journal expected the older value.
- **Evidence:** The report fits a wrong acknowledged position just as well, so the failure was provoked: `real-size` with Zipf keys on 8 shards, a leader that is stopped until several messages wait, and again once it has replicated them,
  and nodes that refuse one batch in twelve. That run's own data was not kept, so its cause is inferred.

  | Benchmark | Violations among 30,000 diffs | Reordered acknowledgements |
  |---|---|---|
  | Before | 72; 66 | Not counted |
  | After | 0; 0 | 3,759; 3,954 |
  | Before, without the first stop, so that the batches are in different entries | 0; 0 | 7,993 and 5,084, in runs of the new one |

- **Fix:** A writer retires its writes to a shard in the order of sending. In that order, a position that decreases is now a violation in every workload, which none of these runs had. The client's documentation says that callbacks can pass each other.
- **Tests:** `TestCallbacksCanPassEachOtherAlthoughWritesApplyInOrder`, `TestDiffIsCheckedInTheOrderOfSendingNotOfCallbacks`, `TestGenerationThatDecreasesInTheOrderOfSendingIsAViolation`.
