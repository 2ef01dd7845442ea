# operator-1, tcore-2: versions fell across a restore

- **Found by:** two independent testers (models).
- **Symptom:** A fenced sink ignored the restored cluster: 20 of 20 records stayed wrong, without an error. It took a target that was initialized before the source or before its last recovery, or one wrong clock at either `cluster init`.
- **Cause:** The version base was the time of `cluster init`, and a restore neither knew nor raised it.
- **Fix:** The manifest has the source's `version_base` (format 3). Before its first write, a restore raises the target's base to the present, and above the backup's highest version plus its age in microseconds and a recovery's 2^24.
  A client adopts a higher base from any topology, a fenced sink asks for one when it starts, and a node passes its own to its embedded client.
  Refusing such a target was rejected: it forbids a cluster that stands ready, and misses a recovery of the source after the backup.
- **Cost:** Earlier releases cannot read the new backups, and every restore needs the `admin` right. A fenced `Follow` on a connected client makes one more request.
- **Limits:** A consumer that follows the target during the restore keeps the old base. A backup of format 2 relies on the clocks, as does a recovery after the backup.
- **Test:** `TestVersionsRiseAcrossARestore`.
