# K3: advice of earlier releases

- **Found by** the developers.
- **Symptom:** An earlier release advises emptying a directory of a later format version, and runs on a pre-upgrade image until its heartbeat is refused.
- **Cause:** Both are in the released programs.
- **Fix:** **Open**: those programs cannot change. This one gives no such advice (leads-11), and recovers the fields that such a run drops (mixed-4).
- **Considered:** Both releases give the advice for every error in the membership file, and that file is what stops them. Leaving it readable would let them open the shards and the log before a later check failed, and an unusable directory or lock gives an error that names no version. Neither is worth a message.
- **Tried by hand:** With a regular file named `placement`, both releases exit with `mkdir .../placement: not a directory`, without the advice and without a version. That is their only use of the data directory before the membership file, so no layout yields a message that names the cause and omits the advice. The migration to such a layout was not built: it would move the node's identity, and end the error that `TestUpgradeFromRelease` requires.
- **Tests:** `TestUpgradeFromRelease`.
- **Resolution:** Closed in format version 4 ([design](../one-protocol-version.md)). A start now moves `placement/` to `cluster/` and leaves a regular file, at which all three releases exit with `not a directory` and change nothing. `TestUpgradeFromReleases/*/refusals`.
