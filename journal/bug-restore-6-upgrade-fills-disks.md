# restore-6: an upgrade with little free space stops writes (open)

- **Found by:** an independent tester of restores and upgrades (a model).
- **Symptom:** After an upgrade from 0.1.0 on disks of 700 MiB with 15 to 26% free, writes got `disk_full`.
- **Cause:** The space that expiry needs no longer counts as free, and merges of segments may use the write reserve.
- **Fix:** None was attempted. Merges of segments are also what frees space, so forbidding them the reserve could keep a disk full.
- **Test:** `TestMergesAfterAnUpgradeLeaveTheWriteReserve`, an expected failure. It covers the merges only.
