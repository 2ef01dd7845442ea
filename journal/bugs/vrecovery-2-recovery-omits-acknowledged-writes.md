# vrecovery-2: a recovery omitted acknowledged writes that the survivor had

- **Found by:** an independent tester of this round (a model). It was a regression of the fix of [operator-3](operator-3-recovery-applies-a-refused-write.md).
- **Symptom:** A leader replicated a plain `put`, received no replies and stepped down. Its successor acknowledged the retry and was lost. The recovery from the former leader lacked the key.
- **Cause:** The plan omitted all entries after the former leader's commit index, although no successor can refuse the retry of an unconditional write.
- **Fix:** The inspection reads that tail, and the plan omits it from its first refusable entry: one with a client's condition, an operation's command or a metadata change. Expiry deletes, barriers and `ConditionAny` are not refusable.
- **Cost:** Each inspection reads and decodes the uncommitted entries of leaders and former leaders, outside the Raft workers.
- **Tests:** `TestRecoverKeepsUnconditionalWritesOfAFormerLeader` and `TestOnlyConditionsAndOperationsAreRefusable`.

| Option (the others were not built) | Verdict |
|---|---|
| Skip only the refusable commands | Later commands of their sessions would have sequence gaps, and a write could apply without an earlier one that it depends on |
| Count an idempotency key as a condition | It would lose the acknowledged writes of every client that uses keys, to protect one that uses a key for two different writes |
| Classify each entry when it is proposed | It adds work to the write path, for a rare command |

## What remains

The former leader's disk is the same whether its successor acknowledged or refused a conditional write. That entry and all later ones are lost, with any unconditional writes in them, within the reported interval.
If a client uses one idempotency key for two different writes during that failover, the refused one can apply.
