# replication-10: A leftover sync marker declared a restored disk current

- **Found by:** an independent tester of replication (a model).
- **Symptom:** After one run with another `--marker-dir` and a restore of the earlier disk, the node voted at once, and an acknowledged write disappeared.
- **Cause:** A start erased only the marker at its own path. The marker in the first directory still matched the old disk.
- **Fix:** The log's directory records the last marker's path, and a start with another path deletes that marker before it writes. A file beside the marker holds the kernel's `diskseq`, so a volume that was attached elsewhere meanwhile counts as possibly old.
- **Test:** `TestMarkerInFormerDirectoryDoesNotProveRestoredDisk`, `TestMarkerDoesNotProveReattachedVolume`. The new file shifted the simulator's random numbers, on which the winner in `TestCandidateDoesNotLeadBeforeItsTermIsDurable` depended. That test now asserts its invariant on 20 seeds, and needs the stalled candidate to win in one.
- **Cost and limits:** One small synced write at the first start of each boot, in the background. A reattached volume recovers like a rebooted one. The cases that this left open are those of hist-5.
