# cons-5: Another cluster answered heartbeats and reports

- **Found by:** An independent tester of consumer groups and holds (a model). Its script was not available for a rerun, so the bug was reconstructed from a draft of the fix.
- **Symptom:** A node of another cluster took over an address. It granted shards to a member, beside the real owner, or refused the member's cursors and so ended its `Follow`.
  It also accepted consumer reports, which the real cluster's hold then missed.
- **Cause:** Unlike streams, these calls did not name their cluster.
- **Fix:** They do, and a node of another cluster answers `unavailable`, so the client tries another node. `ConfirmCursors` repeats itself on a replacement cluster, as other
  calls do. A foreign node of an earlier release ignores the name, so a member also treats as `unavailable` a refusal of its receipts as foreign, and, once its cluster has
  format version 3, an assignment without a version. A consumer likewise repeats a report whose answer has no version.
- **Open:** Such a node still accepts reports before format version 3, and can refuse a confirmation, or a heartbeat or report with shards that it lacks. A node that trusts the same CA but not the token refuses
  every call as `unauthenticated`, which ends `Follow`. Answering `unavailable` there was not built: a restored cluster has no tokens either, so after each restore the clients
  would retry for ever instead of reporting that they need a new one. A client cannot identify a node that refuses its token, so it would need the refusals of
  several nodes, in each of its kinds of call and stream, and a cluster of one node has no second. That was not built either: the error is explicit, and loses nothing.
- **Test:** `TestOtherClusterRefusesHeartbeatsAndReportsAsUnavailable`, on real nodes. `TestIdleClientConfirmsToTheReplacementOfItsCluster` guards what worked before.
  `TestMemberIgnoresAnotherClusterOfAnEarlierRelease` and `TestReportToAnotherClusterOfAnEarlierReleaseIsRepeated` imitate the earlier release. Expected failure:
  `TestMemberOutlivesAnotherClusterThatRefusesItsToken`.
- **Cost:** One header per call, and one field in the answer to a report, which earlier clients ignore.
