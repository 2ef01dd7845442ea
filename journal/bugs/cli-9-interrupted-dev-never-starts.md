# cli-9: interrupted dev never starts

- **Found by:** an independent tester of the command line (a model).
- **Symptom:** After Ctrl-C during the first `dev`, the directory never started again.
- **Cause:** The cluster was initialized, but the layout did not say so.
- **Fix:** `dev` accepts a cluster that is already initialized with the same counts, and checks the counts before it stores them.
- **Test:** `TestStartAfterUnrecordedInitialization`, `TestRefusedReplicaCountIsNotStored`.
