# tlang-1: the sink accepted tables that cannot stay exact

- **Found by:** an [independent test](../language-test.md) (a model).
- **Symptom:** After a crash of PostgreSQL, an `UNLOGGED` table had 50 of 199 rows, and the sink reported nothing. With a deferrable primary key, the load succeeded and every update failed.
- **Cause:** Recovery empties an unlogged table, but the cursors are logged. `ON CONFLICT` refuses a deferrable arbiter only when it executes, so `EXPLAIN` passed.
- **Fix:** Both are refused at the start, as are temporary tables and unlogged partitions.
- **Test:** `TestTablesThatCannotStayExactAreRefused`.
- **Cost:** An unlogged table behind a view is not detected.
