# tuser-3: tgrp-2 remained for a held group with its own cursors

- **Found by:** an independent tester of the fixes of groups and the command line (a model).
- **Symptom:** The group returned and left within a second, and the metadata leader restarted. Its cursor then got `resnapshot` under a hold.
- **Cause:** Such a member gets no lease, so nothing replicated its return before the next round.
- **Fix:** The record of a held group that returns is replicated before the answer.
- **Test:** `TestReturnOfAHeldGroupWithItsOwnCursorsIsReplicatedBeforeItsAnswer`.
- **Cost:** That heartbeat waits for one commit.
- **Resolution:** The test was deleted in the change to [exclusive leases and fenced sinks](../stored-cursors.md).
