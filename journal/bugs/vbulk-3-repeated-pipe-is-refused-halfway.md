# vbulk-3 (partly open): a repeated pipe is refused halfway

- **Found by:** an independent tester (a model).
- **Symptom:** A saved output of `follow` was piped into `import` twice. The second run exited with 2 after it had set about 50 of 240 records back. The fix of known-7 caused it.
- **Cause:** The surplus keys of a snapshot were refused at its end, although later lines added them.
- **Fix:** The import continues, and refuses at the end of the input, or after it has waited for input for 10 s in total. Rejected: only the end, which a live `follow` never reaches; only an idle input, which a busy source never has.
- **Cost:** A restarted live pipe is refused 10 s later.
- **Tests:** `TestPipedSnapshotAndItsChangesCanBeRepeated`, `TestPendingRefusalEndsAnOpenPipe`.
- **Second symptom:** With a pause of 13 s in the pipe, the refusal still came halfway, and left 149 of 240 records set back.
- **Failed attempt (9a383885, undone):** A stalled saved output and an idle live one are the same bytes, so the refusal cannot be avoided. The attempt moved it before the first write: if a pipe began with a snapshot and the cluster had a key in its filter, the import only recorded and checked the input, until every shard's snapshot had begun and all keys of the cluster were named, and then replayed the recording.
  It passed the case above, but broke three plain uses: a live pipe without cursor lines was never written ([timports-1](timports-1-pipe-without-cursor-lines.md)), a steady producer was refused ([timports-3](timports-3-steady-pipe-is-refused.md)), and a bad line within the snapshots discarded the lines before it. It also missed the snapshots of a second prefix ([timports-2](timports-2-second-snapshot-is-refused-after-writes.md)).
- **Why no rule remains:** "No write precedes a refusal" needs the end of the input, since any later line may begin another snapshot, and a change line says only in its later cursor line that it belongs to one. "A live pipe is written as it arrives" forbids that wait. Each compromise is another timeout that guesses the producer.
- **Also rejected:** an automatic undo, which shows consumers the records going back and forth; telling saved from live output by a time in its lines, which earlier outputs lack, and which would never refuse `tail -f`.
- **Open:** A refused pipe has been written up to its refusal. A file is checked before the first write.
- **Second tests:** `TestRefusalOfAStalledPipeSetsNoRecordBack` (an expected failure), `TestPipedSnapshotIsImportedUpToItsFirstBadLine`.
