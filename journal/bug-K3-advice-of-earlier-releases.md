# K3: advice of earlier releases

- **Found by** the developers.
- **Symptom:** An earlier release advises emptying a directory of a later format version, and runs on a pre-upgrade image until its heartbeat is refused.
- **Cause:** Both are in the released programs.
- **Fix:** **Open**: those programs cannot change. This one gives no such advice (leads-11), and recovers the fields that such a run drops (mixed-4).
- **Considered:** Both releases give the advice for every error in the membership file, and that file is what stops them. Leaving it readable would let them open the shards and the log before a later check failed, and an unusable directory or lock gives an error that names no version. Neither is worth a message.
- **Tests:** `TestUpgradeFromRelease`.
