# usr-6: a current group that does not confirm was listed as expired

- **Found by:** an independent tester of the clients and the command line (a model).
- **Symptom:** An HTTP member with its own cursors was current and sent no confirmations, which are optional. After the retention, `consumer list` showed its group as `expired`, and the lag metrics kept growing.
- **Cause:** The coordinator counted every shard without a confirmed cursor as behind. The heartbeats of such a member equalled those of a Go member that is stuck in its first batch.
- **Fix:** The node sets `is_confirmation_optional` in the heartbeats of such a stream, and its shards have no lag until their first confirmation. Shards with stored cursors, or of a Go member, still have one.
- **Test:** `TestUnconfirmedShardLagsUnlessConfirmationIsOptional`, `TestUnconfirmedHTTPGroupLagsOnlyWithStoredCursors`.
- **Cost:** One heartbeat field, which is not stored. Earlier releases ignore it, so the symptom can last until the upgrade ends. A stuck member of this kind raises no lag alert, like a named stream without a group; `rootdiff_cluster_unknown_lag_consumers` counts it.
