# ops-3: `safe-to-stop` and `status --check` passed beside a hung disk

- **Found by:** an independent tester of the operator's procedures (a model).
- **Symptom:** Without writes, both commands passed while another node's filesystem was frozen. After the approved stop, every write failed.
- **Cause:** Health measures calls in progress, and an idle node made none.
- **Fix:** A node syncs one byte every 5 s through the monitored filesystem. A probe on demand would need a timeout of its own, which a busy disk misses, and would not reach `/readyz`. The verdict takes up to 10 s.
- **Test:** `TestIdleNodeWithAHungDiskBecomesUnhealthy`.
- **Cost:** One `fdatasync` per node in 5 s, and a file `PROBE` in the data directory.
