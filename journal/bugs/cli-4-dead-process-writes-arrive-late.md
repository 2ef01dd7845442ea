# cli-4: dead process writes arrive late

- **Found by:** an independent tester of the command line (a model).
- **Symptom:** Writes of a killed import overwrote the resumed import. A tester of backups showed the same for `backup restore` (restore-5).
- **Cause:** The kernel keeps retransmitting the data of a closed socket.
- **Fix:** Every connection of `rpc.Pool` has `SO_LINGER` 0, which covers all commands and Go programs. Bytes that a proxy or a node has already received are beyond its reach, and can still apply once, as any write with an unknown outcome. Since cli-21 an import's writes are conditional, so a late one cannot replace a later line's value.
- **Late writes after an `undo`:** Each write of a command with an undo file has an idempotency key, which the file names. Before it lists the roots, `undo` uses the keys of an interrupted run's last writes for checks without an effect, so the shard refuses a late write. A shard remembers them for 10 minutes; by then the write's idle session expires, which refuses it too.
- **What remains:** In format version 1 the writes have no keys: a shard of 0.1.0 refuses more than 100,000, so larger imports would fail. A write that is over 10 minutes late applies if its session had not been opened yet, or another late write kept it alive.
- **A prototype for format version 1:** The client saved each new session ID. A test read the session's next sequence from the text of a `sequence_gap` refusal, and used the following 32, a client's send window, for checks. Against one node of 0.1.0, that stopped the late write in 2 of 2 runs. It also let a write apply that had been refused behind a gap, and the client relies on such gaps when it abandons a session. So a fix is possible, but unfinished: it must skip abandoned sessions, save each ID without blocking the client's sender, and route its commands to each leader.
- **Test:** `TestClosedConnectionDropsUnsentData`, `TestUndoCoversWritesThatAProxyDeliversLate`, `test/cli/undo_fence_test.go`.
- **Cost:** These connections end with a TCP reset. With 1,000,000 records, 3 nodes and 64 shards on 2 shared cores, in three alternating runs, the keys raised `import` from 27.9-29.3 s to 30.9-31.9 s, `undo` from 12.2-17.6 s to 15.8-25.5 s, and the data directories just after both from 790 to 1,180 MiB. It also caused [tcmd-5](tcmd-5-declined-undo-fences-writes.md).
- **Resolution:** Closed by [operations](../bulk-commands.md), which replace the mechanism above. Each bulk command advances a fence in every shard's state, which does not expire. `TestLaterCommandExcludesStepsThatAProxyDeliversLate`, `TestUndoFencesAnInterruptedRunInEveryShard`.
