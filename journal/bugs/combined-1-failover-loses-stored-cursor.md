# combined-1 (also usage-1): a metadata failover lost a running group's stored cursor for good

- **Found by:** two independent testers (models), one of them during a rolling restart.
- **Symptom:** The metadata leader restarted within 10 s of a shard's last batch, and the shard stayed idle. A clean restart of the member repeated the records. One retention later it exited with `resnapshot`.
- **Cause:** A heartbeat's cursor is replicated up to 10 s later, but the answer names it at once. The member sent only cursors above the highest that any answer had named.
- **Fix:** The member compares with the last answer, which falls after a failover, and then sends the cursor again. The heartbeat that ends a lease always has its cursor, since none follows it.
- **Rejected:** Sending every cursor every 2 s doubles an idle member's traffic. Replicating before the answer costs a log entry per heartbeat.
- **Cost:** A cursor per ended lease. A member that crashes within 4 s of a failover repeats up to 14 s.
- **Tests:** `TestMemberRepeatsACursorThatAFailoverHasLost` and `TestEndOfALeaseHasItsCursorAfterAFailover`.
