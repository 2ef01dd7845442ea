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

## No fix: a leader that crashes before it steps down

`TestRecoverAppliesNoRefusedWriteOfACrashedLeader` expects this failure. Leader A stores the conditional write W, sends it, and crashes. Then B and C are lost, before A hears from them again.

| History | B and C | The client is told | The recovery should |
|---|---|---|---|
| 1 | Receive W, and commit it | Success, by A or by its successor | Keep W |
| 2 | Never receive W, and accept a rival | `condition_failed` | Omit W |

A's disk is the same in both, and everything that differs was on B and C. So every rule errs in one of them. A follower that alone has the tail of a lost leader is in the same position.

Storing A's commit index before each acknowledgement, even without a sync, does not separate them: in history 1 the successor may be the one that acknowledges. It would only let the recovery choose the other error, as after a step-down, at the cost of a write per commit.
After a step-down, A has been without a quorum for an election timeout, so history 2 is likely. At a crash, its last entries have normally been sent, so history 1 is likely, and it is the only one if all three fail at once. The recovery therefore keeps W.
