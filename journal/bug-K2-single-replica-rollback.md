# K2: With one replica, a node served a rolled-back disk

- **Found by:** a reviewer of the libraries (a model).
- **Symptom:** Acknowledged writes vanished without a message, and positions were reused.
- **Cause:** A sole voter trusted any disk after 1 s, even when its marker named a frame that the log lacked.
- **Fix:** With one replica, the log refuses to open on that evidence, and keeps the marker. The error names the file whose deletion accepts the loss.
- **Test:** `TestSoleCopyRefusesRollbackThatMarkerProves`.
- **Cost and limits:** **Partly open.** After a reboot there is no marker, and no other node knows the log, so the loss cannot be detected. Reused positions could still be avoided, by deriving the next epoch from the wall clock; that has not been tried.
