# tguard-3: a new leader refused a token's open sessions on a full shard

- **Found by:** an independent tester of the session limits (a model). The fix of [guards-2](guards-2-closed-clients-block-writes.md) caused it; no release has it.
- **Symptom:** At 100,000 sessions, 19 of 20 long-lived clients got `overloaded` after a leader change.
- **Cause:** A leader counted every session that it had not proposed itself as new.
- **Fix:** The quota never refuses a session that the state has.
- **Test:** `TestSessionsOfAnEarlierLeaderContinueOnAFullShard`.
- **Cost:** A lock when a session opens or expires.
