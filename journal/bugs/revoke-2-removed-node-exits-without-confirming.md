# revoke-2: a removed node that returns exits without confirming its removal (open)

- **Found by:** an independent tester (a model), on real processes.
- **Symptom:** A node was paused, removed and resumed, and then exited. `token revoke` still exited with 7 and named it, in 7 of 7 trials. No token is accepted wrongly.
- **Cause, from the code:** Only a heartbeat confirms a removal. A node without a recent leader also calls `FetchState`, whose refusal ends the process first.
- **Workaround:** `node remove NODE --stopped`, or wait 10 minutes.
- **Test:** `TestRemovedNodeConfirmsItsRemovalBeforeAPeerEndsIt`.
