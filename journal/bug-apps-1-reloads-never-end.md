# apps-1: one handler error restarted a `Follow`'s snapshots without end

- **Found by:** an independent tester of the clients (a model). The fix of [client-7](bug-client-7-handler-error-stalls-all-shards.md) caused it; no release has it.
- **Symptom:** With `Concurrency` above 1 and cursors that are stored only at `Done`, no shard had a copy 60 s after one error.
- **Cause:** A reload stopped each busy shard whose stored cursor trailed its handler, and the further reload for those stopped the shards that were busy then.
- **Fix:** Only the first reload after an error decides for all shards.
- **Test:** `TestOneHandlerErrorRestartsEachShardWithATrailingCursorOnce`.
- **Cost:** None.
