# client-6: `mirror` denied existing keys after a restore to fewer shards

- **Found by:** an independent tester of the Go client (a model).
- **Symptom:** `Get` returned `ErrNotFound` for stored keys, and `GetStates` kept the removed shards.
- **Cause:** a copy was dropped only when its shard was reconciled, and only if it had a key of another shard.
- **Fix:** all copies of another shard count are dropped when the cursors are loaded. `Get` returns `ErrNoCopy` for a key that the copy's shard could not hold.
- **Test:** `TestMirrorStartsAnewWithFewerShards`.
- **Cost:** None measured.
