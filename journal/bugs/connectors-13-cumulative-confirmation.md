# connectors-13: A stream's later cursor hid its late batch

- **Found by:** An independent tester of the connectors (a model).
- **Symptom:** A member that confirmed only each shard's last cursor left old values in the shared copy.
- **Cause:** A receipt covered one lease, and a consumer cannot see where a lease ends.
- **Fix:** From format version 3, a batch's cursor also carries the receipts of the stream's earlier leases of that shard, until the coordinator has found them confirmed.
- **Open:** A cursor does not cover another stream's batches. A member with stored cursors has no identity across streams, so a new stream cannot be told from another process, whose
  confirmations say nothing about the old batch. The old stream's end causes one rewind; a batch that is applied after that and never confirmed is the open case of
  [K1](K1-late-batch-of-dead-member.md).
- **Test:** `TestUnconfirmedLateBatchOfStreamIsRepaired/confirm_last_cursor`; expected failure: `TestCursorOfALaterStreamCoversALateBatch`.
- **Cost:** Longer cursors meanwhile. A stream with 33 unconfirmed leases of one shard ends with `unavailable`.
- **Resolution:** With [exclusive leases and fenced sinks](../stored-cursors.md), no confirmation needs to report a late batch. Tests:
  `TestShardWaitsForTheUnconfirmedBatchOfAStream`, `TestCopyEndsEqualToTheRoot`.
