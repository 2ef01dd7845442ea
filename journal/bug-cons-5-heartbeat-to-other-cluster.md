# cons-5: Another cluster answered heartbeats and reports

- **Found by:** An independent tester of consumer groups and holds (a model). Its script was not available for a rerun, so the bug was reconstructed from a draft of the fix.
- **Symptom:** A node of another cluster took over an address. It granted shards to a member, beside the real owner, or refused the member's cursors and so ended its `Follow`.
  It also accepted consumer reports, which the real cluster's hold then missed.
- **Cause:** Unlike streams, these calls did not name their cluster.
- **Fix:** They do, and a node of another cluster answers `unavailable`, so the client tries another node. `ConfirmCursors` repeats itself on a replacement cluster, as other
  calls do. A foreign node of an earlier release ignores the name, so a member also treats as `unavailable` a refusal of its receipts as foreign, and, once its cluster has
  format version 3, an assignment without a version. A consumer likewise repeats a report whose answer has no version.
- **Tokens:** A node that trusts the same CA but not the token refused every call as `unauthenticated`, which ended `Follow`. Its message now says that the call names another
  cluster, and the client treats that as `unavailable`. A restored cluster has no tokens either, so the refusal is final once no node of the client's cluster answers a topology
  request, and as many addresses refuse it as a replacement needs. The code is unchanged for released clients, and so is the refusal of a revoked token.
- **Open:** A node of an earlier release still accepts reports before format version 3, and can refuse a confirmation, or a heartbeat or report with shards that it lacks.
  Its refusal of a token equals that of a revoked one.
- **Test:** `TestOtherClusterRefusesHeartbeatsAndReportsAsUnavailable`, on real nodes. `TestIdleClientConfirmsToTheReplacementOfItsCluster` guards what worked before.
  `TestMemberIgnoresAnotherClusterOfAnEarlierRelease` and `TestReportToAnotherClusterOfAnEarlierReleaseIsRepeated` imitate the earlier release. Tokens:
  `TestMemberOutlivesAnotherClusterThatRefusesItsToken`, `TestClientAvoidsAnotherClusterThatRefusesItsToken`, and the guard `TestReplacementThatRefusesTheTokenEndsFollow`.
  Expected failure: `TestMemberOutlivesAnEarlierReleaseThatRefusesItsToken`.
- **Cost:** One header per call, and one field in the answer to a report, which earlier clients ignore. After a restore, a running client that cannot
  move to the new cluster, as with one node, gets `unavailable` in place of `unauthenticated`, as it does without tokens. A refused topology request asks up to five more nodes.
