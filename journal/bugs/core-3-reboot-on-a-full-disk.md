# core-3: a rebooted node with a full disk did not start

- **Found by:** an independent tester of the core under recorded load (a model).
- **Symptom:** After a power loss of all nodes, one full disk kept every shard down, since the other nodes waited for that node's answers.
- **Cause:** A regression from [hist-4](hist-4-old-disk-renews-token-leases.md): the start created a file to record that the tokens were unverified, and waited for the space.
- **Fix:** The file now records that they are verified. The start only deletes it, and a goroutine of its own writes it.
- **Test:** `TestStartFromAPossiblyOldDiskCreatesNoFile`.
- **Cost:** The first start after an upgrade has no such file, so for the token lease it counts as a reboot.
- **Resolution:** The test was deleted in the change to [the disk proof](../disk-proof.md).
