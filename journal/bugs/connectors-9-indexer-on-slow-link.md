# connectors-9: The indexer never got past a slow message

- **Found by:** An independent tester of the connectors (a model).
- **Symptom:** At 2 Mbit/s it requested a value of 1 MiB again and again.
- **Cause:** Its fixed silence timeout of 3 s counted whole messages.
- **Fix:** The timeout doubles each time it ends a connected stream, and returns to 3 s after a minute without a slow message. The gRPC stream delivers only whole
  messages, so the indexer cannot count bytes.
- **Test:** `examples/test/indexer-slow-link.test.ts`.
- **Cost:** A second silent node within that minute is noticed later.
