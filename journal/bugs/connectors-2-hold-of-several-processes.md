# connectors-2: A hold covered one of two processes with the same name

- **Found by:** An independent tester of the connectors (a model).
- **Symptom:** The stopped process got `resnapshot` within the hold's limit.
- **Cause:** Both had one record, which the running one overwrote.
- **Fix:** Each `Follow` of the Go client reports under its own ID, and a record keeps the other reporters. A restarted process replaces one whose range contains its
  first cursors. Clients of earlier releases send no ID, and still share a record.
- **Open:** Their reports are the same as those of one process that advances. A node could only hold all history for every held consumer of that release, which triples the history
  under a hold of 72 h as soon as the nodes are upgraded. Rebuilding the consumer fixes it at no cost.
- **Tried:** A report without an ID replaced no earlier one. That passes the open test. But in a package test with a retention of 24 h and a limit of 72 h, one current process then held all
  48 h beyond the retention, although a hold must cost a current consumer nothing. It was not kept.
- **Test:** `TestHoldCoversEveryReporterOfAnInstance`; expected failure: `TestHoldCoversTwoProcessesWithoutReporterIDs`.
- **Cost:** A process that never returns is held up to the limit. More than 17 processes of one instance hold all history up to it.
- **Resolution:** Closed by [slots](../slots.md). Each store of cursors has its own slot, and no client of an earlier release connects. `TestHoldCoversEachStoreOfCursors`.
