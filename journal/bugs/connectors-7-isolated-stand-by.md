# connectors-7: A stand-by on an isolated node looked healthy

- **Found by:** An independent tester of the connectors (a model).
- **Symptom:** It got heartbeats without stale shards, and never took over.
- **Cause:** Only followed shards could be stale, and it had none.
- **Fix:** A member without shards lists all of the group's shards as stale once its lease has run out.
- **Test:** `TestStandByWithoutLeaseReportsStaleShards`.
- **Cost:** Stand-bys also reconnect when the coordinator is away for over 2 s.
