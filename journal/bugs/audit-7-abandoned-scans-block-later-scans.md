# audit-7: Scans whose callers had left blocked every later scan

- **Found by:** an independent model tester.
- **Symptom:** After 10 s of HTTP scans that timed out, a scan of one record through that node failed for 24 to 45 s.
- **Cause:** As for [audit-1](audit-1-abandoned-reads-block-later-reads.md), with page requests.
- **Fix:** The same cancellation. A queued page request is answered with an error when its turn comes. The scan now takes 0.1 s.
- **Test:** `TestCancelledReadsAreNotServed/pages`.
- **Cost and limits:** See [the design](../read-cancellation.md).
