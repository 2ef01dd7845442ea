# cli-4: dead process writes arrive late

- **Found by:** an independent tester of the command line (a model).
- **Symptom:** Writes of a killed import overwrote the resumed import. A tester of backups showed the same for `backup restore` (restore-5).
- **Cause:** The kernel keeps retransmitting the data of a closed socket.
- **Fix:** Every connection of `rpc.Pool` has `SO_LINGER` 0, which covers all commands and Go programs. Bytes that a proxy or a node has already received are beyond its reach, and can still apply once, as any write with an unknown outcome.
- **Test:** `TestClosedConnectionDropsUnsentData`.
- **Cost:** These connections end with a TCP reset.
