# cli-20: names differing in case

- **Found by:** an independent tester of the command line (a model).
- **Symptom:** `--key-template` refused names that differ only in case.
- **Cause:** It used the check for struct decoding, which folds case.
- **Fix:** Names of tables and objects are compared exactly.
- **Test:** `TestNamesAreStoredAsWritten`.
