# review-4: Send timeouts had no effect over HTTP/2

- **Found by:** an independent reviewer of the dependencies (a model).
- **Symptom:** A paused `curl` kept its watch, or its shards in a group, without limit.
- **Cause:** In HTTP/2 a write deadline only queues a reset of the stream, which a full socket never sends.
- **Fix:** The connection is closed a second after the deadline.
- **Test:** `TestSendTimeoutEndsAnHTTP2ResponseBehindAFullSocket`.
- **Cost and limits:** Its other streams end too.
