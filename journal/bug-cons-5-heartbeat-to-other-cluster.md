# cons-5: Another cluster answered heartbeats and reports

- **Found by:** An independent tester of consumer groups and holds (a model). Its script was not available for a rerun, so the bug was reconstructed from a draft of the fix.
- **Symptom:** A node of another cluster took over an address. It granted shards to a member, beside the real owner, or refused the member's cursors and so ended its `Follow`.
  It also accepted consumer reports, which the real cluster's hold then missed.
- **Cause:** Unlike streams, these calls did not name their cluster.
- **Fix:** They do, and a node of another cluster answers `unavailable`, so the client tries another node. `ConfirmCursors` repeats itself on a replacement cluster, as other
  calls do. A foreign node of an earlier release still ignores the name, and one that trusts the same CA but not the token still refuses it as `unauthenticated`.
- **Test:** `TestOtherClusterRefusesHeartbeatsAndReportsAsUnavailable`, on real nodes. `TestIdleClientConfirmsToTheReplacementOfItsCluster` guards what worked before.
- **Cost:** One header per call.
