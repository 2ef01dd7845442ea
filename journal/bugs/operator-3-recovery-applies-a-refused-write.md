# operator-3: a recovery applied a write that had been refused (fixed where the survivors can tell)

- **Found by:** an independent tester of recoveries (a model).
- **Symptom:** A cut-off leader appended `put --if-absent`. Its peers accepted a rival, refused the retry and were lost. After the recovery the key had the refused value.
- **Cause:** The force applied the whole log.
- **Fix:** A leader that steps down with uncommitted entries stores its commit index. The plan omits that term's later entries from the first refusable one on, from every survivor, also from a standby replica.
- **Cost:** One more field in the replica's record, written only at such a step-down. If the successor had committed the omitted entries, they are lost, within the reported interval.
- **Tests:** `TestRecoverAppliesNoRefusedWrite` and `TestRecoveryOmitsEntriesThatTheirSurvivingLeaderHasNotCommitted`.

| Option | Verdict |
|---|---|
| Apply only up to the survivor's commit index | A follower learns that index late, and it is stored only with entries. Every recovery would lose acknowledged writes that it has, and the cursors of standby-only consumers |
| Omit every survivor's tail from its first conditional write | The same loss, for those writes |
| Omit the former leader's whole tail | Built first. It lost acknowledged unconditional writes; see [vrecovery-2](vrecovery-2-recovery-omits-acknowledged-writes.md) |
| Store the commit index before each acknowledgement | A second sync per write, and it helps no follower |

## What remains

If the leader crashes before it steps down, or is lost while a minority follower has its tail, the survivor's disk is the same whether the last entries were acknowledged or refused. They are applied, because the refusal needs a further fault before the loss.
