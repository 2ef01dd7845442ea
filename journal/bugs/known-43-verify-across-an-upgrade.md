# known-43: `verify` fails for the files of two members that both span an upgrade

- **Found by** a model's rerun of earlier scripts, and reproduced at 1f3fee5a by an independent model tester.
- **Cause:** a line without `version` took the highest version so far, and so replaced the other file's newer lines.
- **Fix:** a line of a release without versions precedes every line that has one.
- **Test:** `TestFollowLinesWithoutAVersionPrecedeThoseWithOne`.
