# last1-2 (open): `import` accepts a gap in the output of `follow` if the filter changes

- **Found by** an independent model tester. It is the remainder of vbulk-5.
- **Symptom:** a second run of `follow` had a wider `--prefix` list and a later `--cursor`. `import` of both exited with 0, and a key that was deleted in the gap stayed, in 3 of 3 runs.
- **Cause (read):** `import_changes.go` checks that cursors are consecutive only within an identical filter.
- **Fix:** none was tried.
- **Test:** none.
