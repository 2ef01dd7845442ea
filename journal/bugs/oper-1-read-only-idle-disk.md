# oper-1: the checks passed beside an idle node whose filesystem had failed

- **Found by:** an independent tester of the operator's tools (a model).
- **Symptom:** `safe-to-stop` and `status --check` passed beside a node whose filesystem was read-only or shut down. After the approved stop it exited, and all writes failed.
- **Cause:** The probe of [ops-3](ops-3-hung-idle-disk.md) ignored its errors, and only a sync's were fatal.
- **Fix:** `EROFS` or `EIO` in the probe stops the node, as its next append would.
- **Test:** `TestIdleNodeStopsIfItsFilesystemAcceptsNoWrites`.
- **Cost:** Such a node no longer serves reads until its next write.
