# app4-1: a repeated `billing deliver` failed with the token that its README prescribes

- **Found by:** an independent tester of the clients and connectors (a model).
- **Symptom:** With only the `write` right, a repeat exited with `permission_denied`, although the delivery was stored. Nothing was charged twice.
- **Cause:** After the failed condition, the example read the stored event to compare it.
- **Fix:** It writes the same value on the condition that the key has its hash, which changes nothing.
- **Test:** `TestDeliveryCanBeRepeatedWithoutTheReadRight`.
- **Cost:** A repeat takes a second commit, and the error for a different delivery names the key instead of the stored value.
