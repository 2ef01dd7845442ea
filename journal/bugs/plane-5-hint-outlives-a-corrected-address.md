# plane-5: a hint outlives a corrected address

- **Found by** an independent tester of the data plane (a model), by reading the code for plane-4, and then on real processes.
- **Symptom:** Beside a dead node, a member started with a wrong `--advertise`, and then with its registered one. Its peer kept dialling the wrong address, so the two formed no quorum.
- **Cause:** Without a metadata leader, a new address is only a hint, which lasts until the node's record changes. A return to the registered address changes no record, and gave no new hint.
- **Fix:** A heartbeat replaces a hint that differs from its address. A node ignores hints about itself, which it would otherwise pass back.
- **Tests:** `TestNodeReturnsToItsRegisteredAddressWithoutAQuorum`.
