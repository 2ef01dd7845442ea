# toperator-1: the upgrade blocked the exclusive groups of a cluster that had once been recovered

- **Found by:** an independent tester of this round (a model).
- **Symptom:** Every shard waited for an unknown holder, although the group had run and stopped cleanly since the recovery.
- **Cause:** Format 4 stores the version of the recovery in the state, and not in the group records, so the coordinator took it for a new one.
- **Fix:** The coordinator ignores a recovery that has left no `is_unconfirmed` in the state. Stamping the records in the migration would also need to handle a recovery that precedes the migration entry.
- **Tests:** `TestRecoveryOfAnEarlierFormatBlocksNoGroup`.
