# connectors-13: A stream's later cursor hid its late batch

- **Found by:** An independent tester of the connectors (a model).
- **Symptom:** A member that confirmed only each shard's last cursor left old values in the shared copy.
- **Cause:** A receipt covered one lease, and a consumer cannot see where a lease ends.
- **Fix:** From format version 3, a batch's cursor also carries the receipts of the stream's earlier leases of that shard, until the coordinator has found them confirmed.
  A cursor does not cover another stream's batches.
- **Test:** `TestUnconfirmedLateBatchOfStreamIsRepaired/confirm_last_cursor`.
- **Cost:** Longer cursors meanwhile. A stream with 33 unconfirmed leases of one shard ends with `unavailable`.
