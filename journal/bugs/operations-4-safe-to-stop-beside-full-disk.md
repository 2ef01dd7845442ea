# operations-4: `safe-to-stop` beside full disk

- **Found by** an independent tester of the operator's procedures (a model).
- **Symptom:** `safe-to-stop` approved a stop beside a full disk, and writes then failed with `disk_full`.
- **Cause:** The check ignored the disk and health fields of its reports.
- **Fix:** The remaining quorum must have disk space and be healthy.
- **Tests:** `TestChecksCountOnlyVotersThatCanAppend`.
- **Cost:** A rolling restart waits until an unhealthy node has recovered.
