# usage-2: a damaged log raises no alert (open)

- **Found by:** an independent tester of everyday use (a model).
- **Symptom:** A node lost its log and discarded its replicas, but `RootdiffReplicaDamaged` did not fire.
- **Cause:** Neither the quarantine of a log nor a rewrite by its scrub increments a counter of that rule.
- **Fix:** Not attempted yet.
- **Test:** `TestLostLogRaisesTheDamageAlert` in `internal/simulation` expects the failure. It covers a lost log, not the scrub.
