# cli-7: undo file not synced

- **Found by:** an independent tester of the command line (a model).
- **Symptom:** After a power loss, `undo` restored a part of the keys and exited with 0.
- **Cause:** The undo file was never synced, and did not record its length.
- **Fix:** Intents are synced before their writes are sent. The header holds the synced length, and a shorter file is refused. Removals of state files are synced too.
- **Test:** `TestCommandFilesSurvivePowerLoss`, `TestUndoRefusesTruncatedFile`.
- **Cost:** Shared with cli-1 and cli-23. On 4 cores, 3 nodes, 64 shards and 500,000 keys, two runs each: `del --prefix` went from 1.0-1.2 s to 1.4-1.8 s and `undo` from 1.6 s to 2.2 s; `import` stayed at 2.0-2.3 s.
