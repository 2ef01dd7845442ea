# tlang-5: a record that a trigger refused blocked its shard

- **Found by:** an [independent test](../language-test.md) (a model).
- **Symptom:** One `RAISE EXCEPTION`, or the check option of a view, stopped all changes of the shard.
- **Cause:** Only the SQLSTATE classes 22, 23 and 54 counted as errors of a record.
- **Fix:** So do the classes 44 and `P0`. The first fix took only `P0001`, and a second tester (a model) blocked a shard with `ASSERT`.
- **Test:** `TestTriggersAndViewsRejectOnlyTheirRecords`.
- **Cost:** A trigger that raises for every row moves each changed record to the rejections, as a constraint does. A row security policy shares its code with missing privileges, and still blocks.
