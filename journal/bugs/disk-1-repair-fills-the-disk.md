# disk-1: the repair of a partial history filled the disk, and kept it full

- **Found by:** the developer who fixed [tgrp-1](tgrp-1-replay-abandoned-for-a-larger-state.md), with a script by an independent tester of the storage fixes (both models).
- **Symptom:** A node with 200 MiB free and 270 MiB of history to copy had no free byte for the remaining 100 s of the run. With another node down, writes got `disk_full`. 2 of 3 runs failed.
- **Cause:** A repair ends below twice the reserve, but it read a measurement that was up to 1 s old. It filled the disk within that time, and its write then waited for space without reaching the next check.
- **Fix:** Repairs and rebuilds measure the disk at each check.
- **Test:** `TestScenarioRepairWithoutSpaceForTheHistoryLeavesTheReserveFree`.
- **Cost:** One `statfs` and one pass over the node's stores per page of up to 2 MiB.
- **Limit:** If another program fills the disk between two pages, the repair's write still waits for space, and keeps its copy meanwhile.
