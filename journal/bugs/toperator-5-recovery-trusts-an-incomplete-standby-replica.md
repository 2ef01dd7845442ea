# toperator-5: a site recovery trusted a rebuilt or rolled-back standby replica

- **Found by:** an independent tester of this round (a model).
- **Symptom:** After `cluster recover --lost-site`, a standby-only group continued from its stored cursor and kept lost records. The standby replica had restarted during a rebuild, or had returned from an old disk image.
- **Cause:** The only guard was the leader's index of entries stored in two sites. It is in memory, so after a restart it was 0, and every log passed.
- **Fix:** A replica without that index needs other evidence. Its disk must be proven or confirmed, and the forced log must reach the newest configuration, whose entry follows all that a removed predecessor stored.
  The metadata group takes the same test. A loss in two of three sites, as during a change of the standby site, now also refuses the cursors.
- **Cost:** If a standby node reboots without contact to the primary site, these groups get `resnapshot`, unless the operator runs `node confirm-disk` before the recovery. No stored format changes.
- **Tests:** `TestRecoveryKeepsStandbyRootsOnlyWithEvidence`, and in the simulation `TestRecoveryFromAnOldStandbyDiskRefusesStoredCursors` and `TestConfirmedStandbyDisksKeepStoredCursors`.

| Option (the others were not built) | Verdict |
|---|---|
| Store the index, or a flag for a complete replica | An old image rolls it back too, and the configuration's index already tells the same |
| Trust an unproven disk, because a reboot is likelier | The wrong guess leaves a wrong copy without any error |
| Refuse the recovery until the disk is confirmed | The operator of an old image would have to confirm what is false |
| **Require evidence, and accept `confirm-disk` as such** | Chosen |
