# upg-2: token create --consumer lost the names through a node of 0.1.0

- **Found by:** an independent tester of upgrades (a model).
- **Symptom:** The command exited with 0, and after the upgrade the group got `permission_denied`.
- **Cause:** Only upgraded nodes checked the format version.
- **Fix:** The command checks it first.
- **Test:** `TestUpgradeFromRelease/new_commands`.
- **Cost:** One status request.
- **Resolution:** The test was deleted in the change to [one protocol version](../one-protocol-version.md).
