# app3-4: cluster init succeeded on fewer nodes than it had asked for

- **Found by:** an independent tester of the clients and connectors (a model).
- **Symptom:** `cluster init --nodes 5` exited with 0 after a second one had initialized the cluster with `--nodes 3`.
- **Cause:** The fix of [tuser-4](tuser-4-overridden-init-succeeds.md) compared only the settings.
- **Fix:** The request also fails if another has lowered its node count.
- **Test:** `TestInitFailsIfAnotherRequestLowersItsNodeCount`.
- **Cost:** None.
