# tstore2-2: a rebooted node with a full disk waited to record its marker's path

- **Found by:** an independent tester of the storage fixes (a model).
- **Symptom:** That of [core-3](bug-core-3-reboot-on-a-full-disk.md), after a real reboot or the first start of an upgraded program.
- **Cause:** A regression from [replication-10](bug-replication-10-leftover-marker.md): the marker's path has the boot ID, and the start rewrote `log/MARKER` before it opened the log.
- **Fix:** The start still deletes the former marker first, but writes that file in the background.
- **Test:** `TestLogOpensWhileTheMarkerPathWaitsForSpace`.
- **Cost:** If the run ends before that write, a run with another `--marker-dir` leaves its marker behind. The recovery numbers of [hist-5](bug-hist-5-unreachable-marker.md) cover that.
