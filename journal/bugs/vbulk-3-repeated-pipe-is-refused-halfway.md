# vbulk-3: a repeated pipe was refused halfway

- **Found by:** an independent tester (a model).
- **Symptom:** A saved output of `follow` was piped into `import` twice. The second run exited with 2 after it had set about 50 of 240 records back. The fix of known-7 caused it.
- **Cause:** The surplus keys of a snapshot were refused at its end, although later lines added them.
- **Fix:** The import continues, and refuses at the end of the input, or after it has waited for input for 10 s in total. Rejected: only the end, which a live `follow` never reaches; only an idle input, which a busy source never has.
- **Cost:** A restarted live pipe is refused 10 s later.
- **Tests:** `TestPipedSnapshotAndItsChangesCanBeRepeated`, `TestPendingRefusalEndsAnOpenPipe`.
- **Second symptom:** With a pause of 13 s in the pipe, the refusal still came halfway, and left 149 of 240 records set back.
- **Second fix:** A stalled saved output and an idle live one are the same bytes, so the refusal cannot be avoided, but it can precede the first write, as for a file. If a pipe starts with a snapshot and the cluster has a key in its filter, the import only records and checks the input, until every shard's snapshot has begun and all keys of the cluster are named. Then it starts over from the recording.
  Rejected: an automatic undo, which shows consumers the records going back and forth; telling saved from live output by a time in its lines, which earlier outputs lack, and which would never refuse `tail -f`.
- **Second cost:** A pipe into a cluster with keys in its filter writes only after its snapshots, which it parses twice, and keeps in a temporary file beyond 32 MiB. Output of only some shards starts 10 s later there, and changes from another program 1 s later anywhere.
- **Limit:** If the pipe pauses for 10 s between two snapshots while no key is unnamed, it looks like the output of some shards, and the writes start. A second such pause can then be refused halfway.
- **Second tests:** `TestRefusedRepetitionOfAPipeSetsNoRecordBack`, `TestWritesOfAPipeWaitForTheVerdictOnItsSnapshots`.
