# sink-1: each batch scanned a table whose key has another collation than "C"

- **Found by:** `EXPLAIN` of the sink's statement on a user's table (a model).
- **Symptom:** With `key text PRIMARY KEY`, a million rows took 7,200 updates a second, at 433 µs of the database's CPU time each (one run). With `COLLATE "POSIX"`, a deletion was never applied.
- **Cause:** `convert_from` inherits the collation "C" from the encoding's name. The `DELETE` then could use no index of the default collation, and conflicted with any third one. The benchmark used the sink's own table, which has "C".
- **Fix:** The converted key has the collation "default", which yields to the column's.
- **Test:** `TestDeletionsUseTheIndexOfAnyCollation`. The benchmark now creates its table.
- **Cost:** None.
