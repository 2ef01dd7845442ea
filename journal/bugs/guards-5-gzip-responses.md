# guards-5: Responses with gzip were outside the budget

- **Found by:** an independent tester of limits (a model).
- **Symptom:** Stalled gzip readers were never disconnected, and took a node beyond twice its memory limit.
- **Cause:** gRPC queues a compressed copy and frees the encoding, whose release ended the transfer.
- **Fix:** One interceptor tracks every message of every client stream. With gzip it compresses the message itself and queues it with the release notifier. gRPC sends a unary response after the interceptors, so that is not compressed. Decompressed requests are charged at their size.
- **Test:** `TestUnreadResponseToAGzipRequestIsChargedUntilItIsRead`.
- **Cost and limits:** A `Get` with gzip sends its value uncompressed. The send calls an undocumented method of gRPC's transport stream by reflection; the test fails if that changes.
