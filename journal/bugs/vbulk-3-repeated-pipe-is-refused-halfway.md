# vbulk-3: a repeated pipe was refused halfway

- **Found by:** an independent tester (a model).
- **Symptom:** A saved output of `follow` was piped into `import` twice. The second run exited with 2 after it had set about 50 of 240 records back. The fix of known-7 caused it.
- **Cause:** The surplus keys of a snapshot were refused at its end, although later lines added them.
- **Fix:** The import continues, and refuses at the end of the input, or after it has waited for input for 10 s in total. Rejected: only the end, which a live `follow` never reaches; only an idle input, which a busy source never has.
- **Cost:** A restarted live pipe is refused 10 s later. A slow producer of a saved output can still be refused halfway; the message names the way on, which is a file.
- **Tests:** `TestPipedSnapshotAndItsChangesCanBeRepeated`, `TestPendingRefusalEndsAnOpenPipe`.
