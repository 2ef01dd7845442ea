# cli-4: dead process writes arrive late

- **Found by:** an independent tester of the command line (a model).
- **Symptom:** Writes of a killed import overwrote the resumed import. A tester of backups showed the same for `backup restore` (restore-5).
- **Cause:** The kernel keeps retransmitting the data of a closed socket.
- **Fix:** Every connection of `rpc.Pool` has `SO_LINGER` 0, which covers all commands and Go programs. Bytes that a proxy or a node has already received are beyond its reach, and can still apply once, as any write with an unknown outcome. Since cli-21 an import's writes are conditional, so a late one cannot replace a later line's value; it can still create a key after an `undo`. Only a clock that client and node share could refuse it.
- **Test:** `TestClosedConnectionDropsUnsentData`; `TestUndoCoversWritesThatAProxyDeliversLate` is an expected failure.
- **Cost:** These connections end with a TCP reset.
