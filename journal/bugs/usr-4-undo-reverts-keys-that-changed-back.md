# usr-4: undo reverted keys that others had changed and changed back

- **Found by:** an independent tester of the clients and the command line (a model).
- **Symptom:** After a bulk delete, a service created and deleted one of its keys. `undo` brought the oldest value back, and exited with 0.
- **Cause:** The undo looked for such changes only from its own start on.
- **Fix:** With `--until`, it looks from those roots on. `undo FILE` is unchanged. It could start at roots saved when the command ended, but a change has no author: a later command and its undo look exactly like another writer that changes a key back, so the documented undo of several commands in turn would then revert nothing.
- **Tried and rejected:** Saving the roots at each command's end and looking from them on was built. It kept the key, but after `import`, `del --prefix` and their undos in reverse order, all 200 imported keys remained, with exit code 0 (`TestInterruptedCommandsContinueTheirUndoFile`).
- **Why no fix exists:** In both cases `undo FILE` gets the same file and the same history, since the later command does not know `FILE`, and the right results are opposite. Only [an earlier undo of the same file](undo-1-repeated-undo-reverts-later-changes.md) can leave a record. A node of 0.1.0 lists no key that changed back at all.
- **Test:** The test of `--until` in `test/cli/undo_test.go`; expected failure: `TestUndoFileKeepsKeyThatChangedBackBeforeTheUndo`.
- **Cost:** Two periods that changed the same keys must be reverted with one `--until`.
- **Resolution:** Closed by [operations](../bulk-commands.md), which replace the mechanism above. History tells an undo's write from another writer's equal one. `TestUndoFileKeepsKeyThatChangedBackBeforeTheUndo`.
