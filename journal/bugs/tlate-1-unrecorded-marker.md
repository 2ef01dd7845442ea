# tlate-1: a run on a full disk left a marker that no later run erased

- **Found by:** an independent tester of the last fixes (a model).
- **Symptom:** After such a run, one with another `--marker-dir` and a restore, an acknowledged write disappeared, in format version 2 or after `confirm-disk`.
- **Cause:** A regression from [tstore2-2](tstore2-2-marker-path-on-a-full-disk.md): the run kept a marker whose path it had not recorded.
- **Fix:** A run has no marker until its path is recorded.
- **Test:** `TestLogOpensWhileTheMarkerPathWaitsForSpace`.
- **Cost:** On a full disk, the first start of a boot takes 1 s longer, and until there is space a restart counts as a reboot.
