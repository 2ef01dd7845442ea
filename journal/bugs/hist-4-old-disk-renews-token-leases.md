# hist-4: A restored disk completed a majority that had missed a revocation

- **Found by:** an independent tester of recorded histories (a model).
- **Symptom:** Three of five nodes had a revocation. One of them returned with an older disk beside the two that lacked it, and the token worked without limit.
- **Cause:** The lease relies on two majorities sharing a node that remembers the revocation.
- **Fix:** A node whose disk may be old neither answers other nodes' requests for its state nor counts itself, until it has had a lease from the metadata leader, from a node that has one, or from a majority without it. A file keeps that across restarts.
- **Test:** `TestRestoredDiskDoesNotCompleteAMajorityThatMissedARevocation`.
- **Cost and limits:** A reboot looks like a restore. Without the metadata group, a majority that needs a rebooted node refuses tokens (K12).
