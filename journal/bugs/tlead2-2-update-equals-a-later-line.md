# tlead2-2: `undo` took a service's update for a later line of the import

- **Found by:** an independent tester of the fixes of `undo` (a model). No release has it.
- **Symptom:** If the update equalled a later line of the same key, `undo` deleted it.
- **Cause:** A change counted as the import's if any intent had its value, even a later one.
- **Fix:** The intent must precede the saved root that holds the change.
- **Test:** `TestUndoRestoresUpdateThatEqualsALaterLineOfItsKey`.
- **Cost:** None. An update that equals an earlier line still counts as that line, since a key has no author.
