# tguard-1: small HTTPS writes lost their connection while the budget was full

- **Found by:** an independent tester of the memory fixes (a model). The fix of [guards-9](guards-9-unbounded-headers.md) caused it; no release has it.
- **Symptom:** Beside 300 slow follows, 12 to 21% of the puts of 20 or 60 KiB were reset without a response.
- **Cause:** Bytes are counted below TLS, which reads a whole record and more before net/http sees the headers. The body counted as headers, and its reservation was refused.
- **Fix:** A read between requests takes at most 4 KiB. What can be such a record is charged, but never refused.
- **Test:** `TestBodyThatTLSReadsWithTheHeadersNeedsNoRoomInTheBudget`.
- **Cost:** Headers of 16 to 37 KiB are charged beyond a full budget, until their connection is evicted as stalled. With 3,000 such connections and a limit of 256 MiB, a tester saw peaks of 734 to 1,050 MiB, against 271 to 784 before and 1,428 in the last release.
