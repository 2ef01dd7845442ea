# cons-6: A client never learnt of an upgrade

- **Found by:** An independent tester of consumer groups and holds (a model). Its script was not available for a rerun, so the bug was reconstructed from a draft of the fix.
- **Symptom:** A member that had started before the switch to format version 3 never settled its leases, so it lacked the repairs of K1 and connectors-12 to 14. So could the
  gRPC and HTTP members of a node, whose client starts before the switch in a rolling upgrade. Cursors kept repeating long filters, and the first write with
  `ReportReplacement` after an upgrade from 0.1.0 failed.
- **Cause:** The client refreshed its topology only after a failure, and the switch causes none.
- **Fix:** Each answer to a heartbeat has the format version. Every other use of an older cached version starts a refresh, and a call that would fail waits for one.
- **Test:** `TestMemberFromBeforeAnUpgradeSettlesItsLeases`, `TestClientFromBeforeAnUpgradeHashesLongFilters`, `TestClientFromBeforeAnUpgradeReportsAReplacement`. They use a
  real node, and rewrite the first topology.
  In a real rolling upgrade from 46be621, a running member settled its leases in 0 of 3 runs before the fix, and in 3 of 3 with it.
- **Cost:** One field per answer. Until the switch, a client with a long filter asks for the topology about once per second.
- **Resolution:** The tests were deleted in the change to [a client that never changes its cluster](../cluster-identity.md).
