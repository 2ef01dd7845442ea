# tgrp-2: a held group got resnapshot if its coordinator died just after its return

- **Found by:** an independent tester of the fixes of consumer groups (a model). The last release loses that confirmation instead.
- **Symptom:** A group returned from an absence, confirmed and left, and the metadata leader was killed at once. The stored cursor expired under a hold.
- **Cause:** The grant and the confirmation were replicated as updates, which keep the end generations of the absence.
- **Fix:** The first change after an absence replicates the whole record. No log entry changes its meaning.
- **Test:** `TestGrantToAReturningGroupClearsItsEndGenerations`.
- **Cost:** One larger entry per return.
- **Resolution:** The test was deleted in the change to [exclusive leases and fenced sinks](../stored-cursors.md).
