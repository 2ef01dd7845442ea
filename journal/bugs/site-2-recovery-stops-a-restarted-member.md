# site-2: a recovery stops a member that restarted in the lost interval

- **Found by:** an independent tester of the standby site (a model).
- **Symptom:** The link was cut, `follow --group archive --member m` was restarted, and the primary site was lost. After `cluster recover` the member exited with 4: "has left, or another process has joined with that ID". The manual says that clients continue. Nothing was lost, and another restart helped.
- **Reproduction:** `member_restart_in_lost_interval` in [`experiments/site-runbooks`](../../experiments/site-runbooks).
- **Cause:** The surviving metadata named the earlier process as the holder of the leases. The later one had adopted answers, so the coordinator took it for the replaced one.
- **Fix:** The lease IDs of a shard rise, so a replaced process never has a later one than the record. A process that has one, above all that are recorded for its member ID, replaces the recorded process, unless another with that ID has reached this coordinator.
- **The first fix was unsafe** (found by a model's review). It freed the shards, as for a process that has just started. But this one may be in a handler, and another member then got that shard. The coordinator now records the leases that the process lists. With deferred confirmation it inherits the shards, as before.
- **Remains:** Exclusion rests on the metadata that survives. A shard that passed to another member in the lost interval can be granted while that one is still in a handler; this was reproduced on the coordinator alone, and docs/operations.md says so. Of two processes that both restarted in that interval and both still run, the first to reach the coordinator stays.
- **Tests:** `TestMemberContinuesAfterARecoveryHasLostItsRestart`, `TestLostRestartDoesNotReplaceALaterProcess` and `TestLostRestartKeepsItsShardsUntilItsHandlerReturns`.
- **Resolution:** The second holder of a shard is [site-5](site-5-lost-lease-has-two-holders.md), whose fix replaces the restoration of leases.
