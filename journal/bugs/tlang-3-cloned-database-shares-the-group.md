# tlang-3: the sink of a cloned database joined the group of the original

- **Found by:** an [independent test](../language-test.md) (a model).
- **Symptom:** Sinks on a database and on its physical copy had the same default group. Members divide the shards, so each table would follow only a part of them, without an error.
- **Cause:** The name came from `system_identifier`, the OID of the database and the table, which a physical copy keeps.
- **Fix:** The name also depends on the host and the port of `--dsn`.
- **Test:** `TestPhysicalCopyOfTheDatabaseHasItsOwnGroup`.
- **Cost:** Two spellings of one server give two groups, which is exact but repeats work. For a clone on `localhost`, see [tclient-3](tclient-3-clones-share-a-local-address.md).
