# time-marks-2: a small set-back resumed suspended expiry rules

- **Found by:** an independent tester (a model).
- **Symptom:** Found by reading, and reproduced in virtual time: with all clocks a year ahead, setting them back by a minute ended the suspension.
- **Cause:** A set-back cleared the last jump.
- **Fix:** From entry version 5 on, it shortens the jump by its own length. Entries of version 4 replay as before.
- **Cost:** None.
- **Tests:** `TestExpiryStaysSuspendedUntilTheJumpIsSetBack`.
