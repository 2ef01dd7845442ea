# upg-1: beside a node of 0.1.0, del --prefix deleted recreated keys

- **Found by:** an independent tester of upgrades (a model).
- **Symptom:** During an upgrade, `del --prefix` deleted 13 of 30 keys that another writer had deleted and created again, and exited with 0.
- **Cause:** A node of 0.1.0 ignores `RevertedKeys`, and the client did not check the format version.
- **Fix:** `Diff` refuses the option before format version 2, and so `del --prefix` exits with 5 before any write. `undo` runs without it there, because its roots could expire before the upgrade ends; that remains, with [usr-4](usr-4-undo-reverts-keys-that-changed-back.md).
- **Test:** `TestUpgradeFromRelease/new_commands`.
- **Cost:** The current `del --prefix` needs every node upgraded from 0.1.0.
- **Resolution:** The test was deleted in the change to [one protocol version](../one-protocol-version.md).
