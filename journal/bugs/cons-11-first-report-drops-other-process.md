# cons-11: A first report ended the hold of another process

- **Found by:** A developer of the project (a model), from a lead of an independent tester of consumer groups and holds (a model).
- **Symptom:** In a package test, the cursors of a stopped process left the hold of its name: when another process started without cursors after the first had reported only
  once, and when the first reports of two quick restarts arrived in reverse order.
- **Cause:** A first report replaces a reporter from whose cursors it may continue ([connectors-2](connectors-2-hold-of-several-processes.md)). One without cursors
  continues from none, and the predecessor of an overtaken one may be gone already, so each removed a third party.
- **Fix:** Neither replaces a reporter, however many reports of its successor have overtaken it.
- **Open:** A first report that is lost can still leave a third process as the only candidate
  ([K29](K29-held-diff-target.md)). Processes with distinct names are not affected.
- **Tried:** Those reports equal the ones of a single process that restarts, so the only fix is that no first report replaces a reporter. That passes the open test, but a shard
  has four ranges per hold. In a package test with a retention of 24 h and a limit of 72 h, a current consumer that restarts every 12, 6 or 1 h then held 36, 44 or 48 h of
  the 48 h beyond the retention, in place of none. It was not kept, since it can triple the history of every held consumer to protect only those that share a name.
- **Test:** `TestFirstReportKeepsTheHoldOfAnotherProcess`; expected failure: `TestRestartAfterALostReportKeepsTheHoldOfAnotherProcess`. Not run on real processes.
- **Cost:** In those cases a predecessor stays held up to the limit.
- **Resolution:** Closed by [slots](../slots.md). A run replaces only the slot that its cursors name. `TestHoldCoversEachStoreOfCursors`, `TestEveryDeliveredCursorIsHeld`.
