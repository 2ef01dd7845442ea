# connectors-5: A lost member under back-pressure kept its shards (partly open)

- **Found by:** An independent tester of the connectors (a model).
- **Symptom:** It was replaced after 2 minutes instead of 3 s.
- **Cause:** With a closed receive window the kernel sends probes and no data, and only retransmitted data counted as silence.
- **Fix:** Two unanswered probes count too. Three trials then took 2.0 s each. The kernel spaces probes further apart the longer a window stays closed. From Linux 6.15, the limit on
  the retransmission interval ([record-8](record-8-tcp-backoff.md)) keeps them 1 s apart.
- **Open:** An earlier kernel has no such option, and sends no keep-alive while data is queued. A member that had long stopped reading is then found later, like a paused one (K20).
- **Test:** `TestLostPeerWithClosedWindowIsUnacknowledged`; `TestPeerThatIsLostAfterLongBackPressureIsFoundPromptly`, an expected failure before Linux 6.15.
