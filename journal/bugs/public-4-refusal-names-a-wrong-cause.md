# public-4: `import` names a wrong cause for an edited change line (open)

- **Found by:** an independent tester of imports (a model).
- **Symptom:** For `"shard":"0"` it said "is a JSON string, expected a string". For `"kind":"ADD"` it blamed the field `shard`.
- **Cause:** `jsonlines.go` has one message for all type errors, and decodes a line of an unknown kind as a plain record.
- **Fix:** Not attempted yet.
- **Test:** `TestRefusalOfAnEditedChangeLineNamesTheCause` in `internal/tools/recordfile` expects the failure.
