# operations-15: one upgraded node turned unread damage into an outage

- **Found by:** an independent tester of the operator's procedures (a model).
- **Symptom:** each replica on 0.1.0 had damage in a superseded value. After the first upgrade all three stopped serving.
- **Cause:** in format version 1 a failed repair asked for a rebuild. Each 0.1.0 leader then read its own damage during the export, and stopped.
- **Fix:** the replica asks for that rebuild only after a peer has verified all its files. Otherwise it keeps serving, and is repaired once its peers are upgraded. `safe-to-stop` allows that.
- **Test:** `TestUpgradeWithUnreadDamageKeepsServing`.
- **Cost:** beside peers on 0.1.0, damage lasts until one of them is upgraded.
- **Resolution:** The test was deleted in the change to [one protocol version](../one-protocol-version.md).
