# last1-2: `import` accepted a gap in the output of `follow` if the filter changed

- **Found by** an independent model tester. It is the remainder of vbulk-5.
- **Symptom:** a second run of `follow` had a wider `--prefix` list and a later `--cursor`. `import` of both exited with 0, and a key that was deleted in the gap stayed, in 3 of 3 runs.
- **Cause:** the import checked that cursors are consecutive only within an identical filter.
- **Fix:** a batch must continue the latest earlier lines of every key in its filter, under whichever filter those were.
- **Rejected:** comparing with every overlapping filter, which refuses the second batch after a valid change of the filter; comparing only with the shard's last line, which refuses disjoint filters, and misses a prefix that was left out for a while.
- **Cost:** a filter of over 256 bytes has only a digest in its cursors, so it counts as overlapping every other one, as it did for snapshots.
- **Test:** `TestChangesContinueEveryOverlappingFilter`.
