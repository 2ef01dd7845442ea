# tclient-6: the Python and TypeScript packages take a proxy's JSON error for a refusal

- **Found by** an independent model tester, with a proxy of its own in front of a real node.
- **Symptom:** the proxy forwarded a write and answered `504 {"code":"GatewayTimeout",...}`. Both packages raised that code, which means "not applied", and the key was stored.
- **Cause:** any `code` counted as a node's.
- **Fix:** only a code of the API with its own HTTP status does. Every other answer is retried, and leaves a write's outcome unknown.
- **Rejected:** treating a node's own `unavailable` as uncertain would weaken a correct answer.
- **Cost:** a code that a later release adds is retried until the timeout.
- **Remains:** a proxy that forwards a write and then imitates both, as with `503 {"code":"unavailable"}`. That is retried, but is reported as not applied if no later attempt succeeds.
- **Test:** `TestErrorOfAProxyIsNoRefusal`.
