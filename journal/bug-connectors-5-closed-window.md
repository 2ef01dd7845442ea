# connectors-5: A lost member under back-pressure kept its shards

- **Found by:** An independent tester of the connectors (a model).
- **Symptom:** It was replaced after 2 minutes instead of 3 s.
- **Cause:** With a closed receive window the kernel sends probes and no data, and only retransmitted data counted as silence.
- **Fix:** Two unanswered probes count too. Three trials then took 2.0 s each. The kernel spaces probes further apart the longer a window stays closed, so a member that
  had long stopped reading is found later, like a paused one (K20).
- **Test:** `TestLostPeerWithClosedWindowIsUnacknowledged`.
