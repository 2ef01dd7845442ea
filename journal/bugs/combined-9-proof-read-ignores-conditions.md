# combined-9: a read with a proof ignored its conditions

- **Found by:** an independent tester (a model).
- **Symptom:** `GET /v1/kv/KEY?proof=true` with another hash in `If-Match` had status 200.
- **Cause:** The handler returned before it parsed the headers.
- **Fix:** It refuses every condition. The response also proves absence and changes with each root, so the value's hash is not its entity tag.
- **Cost:** None.
- **Tests:** `TestGateway/MalformedConditionsWriteNothing`.
