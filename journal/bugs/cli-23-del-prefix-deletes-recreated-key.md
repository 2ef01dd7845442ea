# cli-23: del prefix deletes recreated key

- **Found by:** an independent tester of the command line (a model).
- **Symptom:** `del --prefix` deleted a key that was deleted and created again with the same value.
- **Cause:** A condition compares only the value's hash.
- **Fix:** **Partial.** Before each chunk of writes, `del --prefix` and `undo` read the keys that have changed at all since their start (`DiffOptions.RevertedKeys`), and skip them. That attempt fails when both changes lie between two published roots: the state and the history are then identical to those without them, so no client can tell. Changes during the write's round trip are missed too. Closing both needs a condition on a key's version that every replica evaluates alike. The tree cannot hold one, since a root depends on the contents alone. The history cannot decide it: a change set omits such a pair, and a rebuilt replica applies writes with only a part of the history. A condition on the shard's position would fail at every write to another key. So no fix exists with the state that shards keep; it would take a new replicated index of versions, updated by every write.
- **Test:** `TestDeletePrefixAndItsUndoKeepConcurrentChanges`, `TestDeletePrefixKeepsKeyRecreatedBetweenTwoRoots` (the second is an expected failure).
- **Cost:** One more diff per chunk; measured with cli-7.
- **Resolution:** Closed by [operations](../bulk-commands.md), which replace the mechanism above. Every change leaves a version, also if the net change between two roots is empty. `TestDeletePrefixKeepsKeyRecreatedBetweenTwoRoots`.
