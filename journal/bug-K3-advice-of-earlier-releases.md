# K3: advice of earlier releases

- **Found by** the developers.
- **Symptom:** An earlier release advises emptying a directory of a later format version, and runs on a pre-upgrade image until its heartbeat is refused.
- **Cause:** Both are in the released programs.
- **Fix:** **Open**: those programs cannot change. This one gives no such advice (leads-11), and recovers the fields that such a run drops (mixed-4).
- **Tests:** `TestUpgradeFromRelease`.
