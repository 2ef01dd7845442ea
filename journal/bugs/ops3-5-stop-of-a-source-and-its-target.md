# ops3-5: `safe-to-stop` approved a zone with a move's source and target

- **Found by:** an independent tester of the operator's tools (a model).
- **Symptom:** After the approved stop of that zone, the shard had no leader.
- **Cause:** The check covered the present voters and the desired ones. Between the check and the stop the target was promoted, and four voters need three.
- **Fix:** It also covers the present voters with the stopping targets. The promotion of a target that keeps running adds a vote, and cannot cost the quorum.
- **Test:** `TestStopReasonsCoverThePromotionOfAStoppingTarget`.
- **Cost:** The stop of a zone waits for the moves within it.
- **Resolution:** The test was deleted in the change to [joint consensus](../joint-consensus.md).
