# K19: relays that reach no replica delayed a healthy one (partly open)

- **Found by:** a review of the project's code and notes (a model); an independent tester (a model) reproduced it on real processes.
- **Symptom:** With up to 7 relays cut off together, subscribers were up to 23.5 s late.
- **Cause:** The client tried one relay after another, with a growing backoff.
- **Fix:** While most shards are stale, hedges stay open and the next relay is asked 0.2 s later. The same case now takes 0.6 s.
- **Test:** `TestClientFindsTheOnlyRelayThatReachesTheReplicas`.
- **Cost and limits:** **Still open** if fewer than half of a client's shards are stale and no relay hosts them: the first hedge waits 4 to 8 s, so that an
  election does not make every client dial. `TestClientFindsTheRelayThatReachesOneShard` is its expected failure.
