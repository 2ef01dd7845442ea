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
- **Refusals of earlier releases:** Before a refusal of a group call or a report is final, the client asks that node for its cluster ID. So it does, before format version 3, when the
  answer to a report has no version.
- **Open:** A node of an earlier release that refuses the token also refuses to name its cluster, and its refusal equals that of a revoked token, so no client can tell them apart.
  Before format version 3 its answers to heartbeats and confirmations are not verified: that would add a round trip to each renewal of a 2 s lease, and was not built.
- **Test:** `TestOtherClusterRefusesHeartbeatsAndReportsAsUnavailable`, on real nodes. `TestIdleClientConfirmsToTheReplacementOfItsCluster` guards what worked before.
  `TestConfirmationOutlivesAnEarlierReleaseThatRefusesIt`, `TestReportToAnotherClusterIsRepeatedInFormatVersion2`,
  `TestMemberIgnoresAnotherClusterOfAnEarlierRelease` and `TestReportToAnotherClusterOfAnEarlierReleaseIsRepeated` imitate the earlier release. Tokens:
  `TestMemberOutlivesAnotherClusterThatRefusesItsToken`, `TestClientAvoidsAnotherClusterThatRefusesItsToken`, and the guard `TestReplacementThatRefusesTheTokenEndsFollow`.
  Expected failure: `TestMemberOutlivesAnEarlierReleaseThatRefusesItsToken`.
- **Cost:** One header per call, and one field in the answer to a report, which earlier clients ignore. After a restore, a running client that cannot
  move to the new cluster, as with one node, gets `unavailable` in place of `unauthenticated`, as it does without tokens. A refused topology request asks up to five more nodes.
  A refused call, and a report to a node of an earlier release, costs one small topology request.
- **Resolution:** Closed in format version 4 ([design](../cluster-identity.md)). An earlier release lacks every service that the Go client calls, and its `unauthenticated` counts as `unavailable`. A current node compares the cluster ID before the token. `TestEarlierReleaseEndsNoCall`, `TestMemberOutlivesAnotherClusterThatRefusesItsToken`.
