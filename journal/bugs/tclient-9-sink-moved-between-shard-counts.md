# tclient-9: an abandoned move of the sink to another shard count leaves rows wrong

- **Found by** an independent model tester, on real processes.
- **Symptom:** a sink was started on a restored cluster with 100 shards in place of 64, stopped during its reconciliation, and moved back. 7,030 and 10,756 of 100,000 rows kept the restored cluster's values, without a message.
- **Cause:** "a shard's rows change only with its cursor" assumes one division into shards. Reconciling one new shard changed rows of most old ones, whose cursors stayed valid.
- **Fix:** the table's claim has the cluster ID beside the prefixes. A sink of another cluster deletes all cursors as it claims the table, and needs no `--force`. The former cluster's sinks can store no cursor from then on, and exit.
- **Rejected:** deleting the foreign cursors at the start does not stop a sink that is still running on the first cluster. Claiming the shard count alone lets the sinks of two clusters overwrite each other indefinitely.
- **Cost:** a sink that returns reconciles every shard. The selection table has new columns; no release had that table. The Go client has the new `GetClusterID`.
- **Remains (by reading):** another `ReadCopy` consumer must likewise delete its cursors before it moves its rows to other shards.
- **Tests:** `TestInterruptedMoveToAnotherShardCountIsReverted`, `TestSinkEndsOnceAnotherClusterHasItsTable`.
