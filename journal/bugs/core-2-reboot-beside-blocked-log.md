# core-2: a clean reboot beside a full disk stalled the shared shards

- **Found by:** an independent tester of the core (a model).
- **Symptom:** One node had no free space. Another was stopped by a signal and rebooted, and no shard took a write until the space was freed.
- **Cause:** The full node answered the stop's announcement from memory, so the stopping node took no witnesses. After the reboot it needed that node's poll reply, which waits for the log.
- **Fix:** A node with a log write older than 1.5 s does not answer an announcement, and so counts as down. Writes resume 0.1 s after the start. The witness protocol is unchanged, and holds for any lost reply.
- **Test:** `TestCleanRebootBesideANodeThatCannotWriteItsLogContinues`, which fails without the fix.
- **Cost and limits:** Such a stop takes 0.5 s longer, and the next start waits for a witness ([K11](K11-wait-for-witnesses.md)). After a power loss, or if the peer's disk fills during the reboot, the shards still wait for that peer, as in [K10](K10-reboot-beside-dead-node.md).

## Resolution

The witnesses are deleted, so this reboot waits for `confirm-disk`, as in K10. Test: `TestRebootBesideANodeThatCannotWriteItsLogWaitsForConfirmation`. See [disk proof](../disk-proof.md).
