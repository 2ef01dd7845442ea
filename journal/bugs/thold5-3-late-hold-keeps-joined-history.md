# thold5-3: a late hold keeps the history between long stopped processes

- **Found by:** an independent tester of the fixes of holds (a model).
- **Symptom:** Two processes of one name stop 40 s apart beside a running one, with a retention of 5 s. A hold that is placed 30 s later makes the roots between the stops diffable again. All 3,337 checked diffs were exact; the extra bytes were not measured.
- **Cause:** The fix of [app5-5](app5-5-silent-reporter-of-idle-shards.md) joins reporters that are silent for the retention, and the limit of a later hold reaches further back.
- **Why it stays open:** No fix was built. It costs only disk space, up to the hold's limit, whereas app5-5 lost a held cursor.
- **Test:** `TestLateHoldKeepsNoHistoryBetweenLongStoppedProcesses` expects the failure.
- **Resolution:** Closed by [slots](../slots.md). Stopped slots keep their own ranges under a hold. A hold that is placed after a stop keeps the history since then, by design. `TestHoldKeepsNoHistoryBetweenLongStoppedProcesses`, `TestLateHoldCoversEachSlotUntilItsClosing`.
