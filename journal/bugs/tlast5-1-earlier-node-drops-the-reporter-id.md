# tlast5-1: a hold misses a stopped process beside a node of 46be621

- **Found by:** an independent tester of the fix of [thold5-2](thold5-2-earlier-client-replaces-a-piped-follow.md) (a model).
- **Symptom:** An upgraded node leads the metadata group, and another still runs 46be621. A held piped `follow --name` stops while a client of 46be621 with its name continues. Its cursor got `resnapshot` in 3 of 3 runs; with every node upgraded it stayed valid.
- **Cause (read, not traced):** That release drops the reporter ID from the reports that it relays, so the leader cannot tell the processes apart, as in connectors-2.
- **Why it stays open:** No fix was built. It ends with the upgrade, and the released program cannot change.
- **Test:** `TestHoldCoversTwoProcessesWithoutReporterIDs` expects the failure for reports without IDs. It runs no earlier node.
- **Resolution:** Closed by [slots](../slots.md). No node of an earlier release runs, and the cursors carry the ID. `TestHoldCoversEachStoreOfCursors`.
