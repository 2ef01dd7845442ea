# A node that stops during a move gives another zone the majority (fixed)

- **Found by:** a test of moves under faults (a model).
- **Symptom:** A replica moved from B1 to B2, in zone B. A1 stopped and was drained or repaired, to A2. Zone B was lost, A1 returned, and the shard never
  had a leader again. It survives that loss both before and after the moves. The simulation failed for 5 of 6 seeds.
- **Cause:** A failed voter's vote went to the first current learner. That was no rare race: B2 waits as a learner while A1 is down, so it was always
  ready before A2 existed. The voters were then B1, B2 and C1 until A2 had all history. A wiped voter's vote took the same path.
- **Fix:** The leader knows each node's zone and host. A single vote passes only if the learner's zone and machine get no greater share than they have now or
  will have in the end.
- **Options:** Dropping the early promotion would make each repair wait for the history of an unrelated move. Storing pairs of source and target would need
  a new format, and a wiped voter has no pair. A limit by share alone stalled the growth from two voters to five, in 6 of 60 seeds; a growth is limited by count.
- **Test:** `TestZoneLossDuringOverlappingMoves`, `TestVoteOfAFailedSourceDoesNotPassToTheTargetOfAnotherMove`, `TestVoteOfAWipedReplicaDoesNotPassToTheTargetOfAMove`.
- **Cost and limits:** The group lacks a voter until that voter's own successor has the state, as it would without the other move.
