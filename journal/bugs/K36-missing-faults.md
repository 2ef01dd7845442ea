# K36: the checker lacked the faults behind known losses

- **Found by:** a review of the project's code and notes (a model).
- **Symptom:** `rootdiff check` passed while testers found bugs that take a failed sync, packet loss or two overlapping faults.
- **Cause:** Its power loss undid only writes, no sync failed, no packet was lost, and each fault began after the recovery from the previous one.
- **Fix:** A power loss also undoes creations, renames and removals whose directory was not synced (`test/planted/entrylog`). The new kinds are `failed_sync`, `failed_flush`, `packet_loss`, `overlap`,
  `power_loss_in_repair`, `power_loss_in_move` and `repair_on_low_disks`.
- **Limits:** `packet_loss` stalls connections in a proxy; `test/netns` drops real packets. What a killed process left unsynced counts as durable at a later power loss. Only one node has damaged files at a time.
- **Tests:** `TestPromisesHold/overlapping_faults`, `TestPowerLossUndoesWhatNoSyncCovers`.
- **Cost:** None in the product. CI has a third concurrent run of the checker, of 90 s on about 3 cores.
