# cons-10: A confirmation of many cursors was refused

- **Found by:** A developer of the project (a model), from a lead of an independent tester of consumer groups and holds (a model).
- **Symptom:** A group of one shard got `too_large` for 400 cursors (75 kB) in one call, and for 110 with a long prefix (1.2 MB), on real nodes of this and the previous
  release. The manual allowed "many".
- **Cause:** The limit was that of a heartbeat, which has at most three receipts per shard.
- **Fix:** A confirmation may have 4 MiB of cursors in any group, and the manual says so.
- **Test:** `TestConfirmationMayHaveManyCursorsOfOneShard`.
- **Cost:** None: a group of 512 shards could already send more.
