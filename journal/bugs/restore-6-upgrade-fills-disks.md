# restore-6: an upgrade with little free space stops writes (partly open)

- **Found by:** an independent tester of restores and upgrades (a model).
- **Symptom:** After an upgrade from 0.1.0 on disks of 700 MiB with 15 to 26% free, writes got `disk_full`.
- **Cause:** The space that expiry needs no longer counts as free, and merges of segments may use the write reserve.
- **Fix of the merges:** A merge of segments uses the reserve only once the node refuses writes anyway. With 24 and 26% free, no write failed in one run each of the finder's script.
- **Test:** `TestMergesAfterAnUpgradeLeaveTheWriteReserve`.
- **Remains:** With 15% free, an upgraded node counts as full at once. Accepting writes there would give up the space that expiry needs to free the disk. In one run, `node safe-to-stop` then refused the next node, while a downgrade was still possible; a metadata leader of 0.1.0 does not check that. `TestUpgradedNodeAcceptsWritesWhereTheFirstReleaseDid` expects the failure.
