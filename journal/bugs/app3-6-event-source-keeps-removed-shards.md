# app3-6: an EventSource of many shards keeps the shards that a restore removed

- **Found by:** an independent tester of the clients and connectors (a model).
- **Symptom:** After a restore from 20 to 8 shards, a reconnect with `allow_resnapshot` got no batch of shards 8 to 19, and the copy kept their keys.
- **Cause:** The event ID `several-shards` names neither the cluster nor its shards.
- **Fix:** From format version 3 on, a follow with `allow_resnapshot` and no `cursor` appends its cluster ID and a bound of its shards. Another cluster turns those into foreign cursors, whose vacated shards `Follow` clears. The clearing batches still name the earlier cluster, so a connection may end between them. Before, that lost the remaining shards with up to 16 shards too.
- **Rejected:** A block with only an `id` after each event would keep the released value. A connection can end before it, and the released dock display parses it as a batch.
- **Test:** `TestEventIDOfManyShardsNamesTheShardsThatARestoreRemoves`, now on real nodes. The finder's script passes.
- **Cost:** A documented value changes for those streams, which is an upgrade step. An ID from before format version 3 still clears nothing.
