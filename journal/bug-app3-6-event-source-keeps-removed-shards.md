# app3-6: an EventSource of many shards keeps the shards that a restore removed (open)

- **Found by:** an independent tester of the clients and connectors (a model).
- **Symptom:** After a restore from 20 to 8 shards, a reconnect with `allow_resnapshot` got no batch of shards 8 to 19, and the copy kept their keys.
- **Cause:** The event ID `several-shards` names neither the cluster nor its shards.
- **Fix:** None was built. It needs another ID in place of that released and documented value, or the record of earlier shard counts that [cons-7](bug-cons-7-group-keeps-removed-shards.md) needs.
- **Test:** `TestEventIDOfManyShardsNamesTheShardsThatARestoreRemoves`, an expected failure.
- **Cost:** None.
