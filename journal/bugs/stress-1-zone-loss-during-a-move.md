# stress-1: losing one zone during a move inside it ended the shard

- **Found by:** a stress test on real processes (a model).
- **Symptom:** A node was drained, and its zone was lost while the new replica fetched its history. The shard never had a leader again, although two of three replicas were intact.
- **Cause:** The target was promoted beside its source. Four voters need three, and two were in that zone.
- **Fix:** The vote passes in a joint configuration, once the target has all history. See [joint consensus](../joint-consensus.md).
- **Test:** `TestZoneIsLostDuringAMoveInsideIt` and `TestSimulationOfMovesWithEveryToleratedLossAtEveryStep`, which fail without the fix; `TestZoneLossDuringMoves`.
- **Cost:** One more configuration entry per move.
