# guards-9: HTTP headers were outside the budget

- **Found by:** an independent tester of limits (a model).
- **Symptom:** 400 connections without a credential, each with 1 MB of short header lines, took a node beyond twice its memory limit.
- **Cause:** net/http parses headers before any check, and keeps them until the response is sent.
- **Fix:** Bytes between requests beyond 16 KiB reserve 24 times their size. Large parsed headers stay charged while their request runs, and while its response, also a refusal, waits for the client.
- **Test:** `TestLargeHeadersAreChargedUntilTheyEnd`, `TestHeadersOfAnUnreadHTTP2RefusalAreCharged`.
- **Cost and limits:** The resident size still reaches 990 MiB of a 1 GiB limit in that test. That is garbage and pages populated ahead of it: after a collection the heap had 136 MiB, with 204 MiB charged. On an HTTP/2 connection that has an open stream, the one unfinished header block of up to 1 MiB is not charged.
