# cli-18: signal does not end follow

- **Found by:** an independent tester of the command line (a model).
- **Symptom:** SIGTERM did not end `follow` behind a stalled reader, and gave exit code 5 while it connected.
- **Cause:** Writes ignored the context, and the first request bypassed `ignoreInterrupt`.
- **Fix:** Every data command abandons a blocked write 2 s after the signal. `put` still needs a second signal while it reads standard input.
- **Test:** `TestSignalEndsBlockedStreamsSuccessfully`.
