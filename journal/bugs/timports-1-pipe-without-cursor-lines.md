# timports-1: a live pipe without cursor lines was never imported

- **Found by:** an independent model tester, on real processes.
- **Symptom:** `follow | grep '"key":' | import` had written 0 of 200 records after 25 s, without a message, in 3 of 3 runs. No release has this bug.
- **Cause:** The second fix of [vbulk-3](vbulk-3-repeated-pipe-is-refused-halfway.md) recorded change lines with a shard until their cursor line, without a timeout.
- **Fix:** That fix is undone, so a pipe is written as it arrives. Rejected: a timeout for this wait too, which delays every such pipe and leaves the other regressions.
- **Cost:** vbulk-3 is open again.
- **Test:** `TestOpenPipeWithoutCursorLinesIsImported`.
