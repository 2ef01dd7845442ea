# tlang-2: a replaced sink left rows of its prefix in the table

- **Found by:** an [independent test](../language-test.md) (a model).
- **Symptom:** `--force` with another `--prefix`, beside a sink in its initial load, ended with 63 rows of the former prefix, which no later run removes.
- **Cause:** A claim fences other sinks by deleting the cursors. The first batch of a shard expects no cursor, so it passed.
- **Fix:** The insert of a first cursor also requires that the table is still claimed for the prefixes of the sink.
- **Test:** `TestReplacedSinkCannotStartAShard`.
- **Cost:** None.
