# K2: With one replica, a node served a rolled-back disk

- **Found by:** a reviewer of the libraries (a model).
- **Symptom:** Acknowledged writes vanished without a message, and positions were reused.
- **Cause:** A sole voter trusted any disk after 1 s, even when its marker named a frame that the log lacked.
- **Fix:** With one replica, the log refuses to open on that evidence, and keeps the marker. The error names the file whose deletion accepts the loss.
- **Test:** `TestSoleCopyRefusesRollbackThatMarkerProves`.
- **Positions:** Without a marker, a sole voter now raises its term to the wall clock in tenths of a second, so (epoch, generation) increases across a rollback unless the clock is set back too. Epochs then have 11 digits. The generation alone still falls. Test: `TestSoleVoterRepeatsNoTermAfterARollback`.
- **Remains, with no fix:** The loss itself is silent after a reboot. The restored disk is, byte for byte, the current disk of a node that has stayed down since the image was taken, and no other node takes part in the shard's commits. Refusing both would stop every sole replica after every reboot. `TestSoleCopyRefusesRollbackWithoutMarker` expects that failure.

## Resolution

A sole voter without its marker now waits for `node confirm-disk`, so a rollback is never silent. Tests: `TestSoleVoterWithoutAMarkerWaitsForConfirmation`, `TestRestoredNodeDoesNotForkSoleReplicasThatHaveMovedToALaterNode`, `TestSessionContinuesAfterASoleReplicaIsRolledBack`. See [disk proof](../disk-proof.md).
