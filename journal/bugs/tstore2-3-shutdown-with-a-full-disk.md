# tstore2-3: after a shutdown with one full disk, a majority waited for a witness

- **Found by:** an independent tester of the storage fixes (a model).
- **Symptom:** The first node to stop took a witness although no peer was down. A majority without that witness then waited for the token's expiry.
- **Cause:** A regression from [core-2](core-2-reboot-beside-blocked-log.md): a node without free space counted as down even while its log took writes.
- **Fix:** Only a node whose log is blocked counts as down.
- **Test:** `TestAnyMajorityStartsAfterAStopBesideAFullDiskWhoseLogHasSpace`.
- **Cost and limits:** Beside a blocked log the wait remains ([K11](K11-wait-for-witnesses.md)), since a stopping node cannot tell a reboot from a shutdown of the cluster. A log that blocks only during a peer's reboot stalls that peer.
- **Resolution:** The test was deleted in the change to [the disk proof](../disk-proof.md).
