# tstore2-2: a rebooted node with a full disk waited to record its marker's path

- **Found by:** an independent tester of the storage fixes (a model).
- **Symptom:** That of [core-3](core-3-reboot-on-a-full-disk.md), after a real reboot or the first start of an upgraded program.
- **Cause:** A regression from [replication-10](replication-10-leftover-marker.md): the marker's path has the boot ID, and the start rewrote `log/MARKER` before it opened the log.
- **Fix:** The start still deletes the former marker first, but writes that file in the background.
- **Test:** `TestLogOpensWhileTheMarkerPathWaitsForSpace`.
- **Cost:** See [tlate-1](tlate-1-unrecorded-marker.md).
