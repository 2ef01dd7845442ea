# client-2: an old cursor was ignored after a restore to another shard count

- **Found by:** an independent tester of each of the Go client, the connectors (connectors-3) and operations (operations-10) (a model).
- **Symptom:** a consumer of one `{tag}` got a snapshot that it had not allowed, and billed each delivery twice. With `AllowResnapshot`, a copy kept the keys of removed shards.
- **Cause:** `Follow` parsed only the cursors of its selected shards. `Diff`, `Watch` and `Last-Event-ID` checked the shard before the cluster.
- **Fix:** every load of cursors is checked as a whole, for groups too, and the cluster is compared first. With `AllowResnapshot`, a shard that can no longer hold a selected key gets an empty snapshot; with `ReadCopy`, rows left under it are reported. gRPC, HTTP and the CLI use the same code.
- **Test:** `TestForeignCursorOfAnUnselectedShard`, and `testManyShardsAreRefused` in the gateway.
- **Cost:** None measured.
