# tclient-7: a Unicode escape blocks a shard of the sink, and `--force` keeps rows without a key

- **Found by** an independent model tester, on real processes.
- **Symptom:** (a) in an `SQL_ASCII` database, one `jsonb` value with `\u00f6` was retried indefinitely, and 181 of 200 records arrived. (b) `--force` left the rows whose key is empty or NULL.
- **Cause:** (a) SQLSTATE class 0A did not count as a record's error. (b) No key range contains such a key, so no reconciliation visits it.
- **Fix:** (a) the class is added. An unsupported statement also fails without records, and so still blocks instead of rejecting them. (b) A forced claim deletes those rows, like the ones outside the prefixes.
- **Rejected:** deleting them at every claim scans a table that is empty or known, which `TestDeletionsUseTheIndexOfAnyCollation` noticed.
- **Cost:** `--force` without `--prefix` scans the table once more.
- **Tests:** `TestUnicodeEscapeIsRejectedInAnASCIIDatabase`, `TestForceDeletesRowsWithAnEmptyOrNullKey`.
