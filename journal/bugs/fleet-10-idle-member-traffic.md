# fleet-10: an idle group member received 48 KB/s (open for fenced sinks)

- **Found by:** an independent tester of consumer groups (a model).
- **Symptom:** On 512 shards, a member without changes received 48 to 84 KB/s, against the documented 4 KB/s.
- **Cause:** Each heartbeat response listed all leases, and every fourth one all cursors. A fenced member also reads a page per doorbell.
- **Fix:** [An answer omits what its heartbeat shows the member to know](../group-start.md). The member receives 1.9 KB/s. Callers of `RenewMembership` without `packed_leases` get the whole answer.
- **Test:** `TestIdleMemberReceivesUnderFourKilobytesPerSecond` in `internal/consumer/group`. It measures only the heartbeat responses.
- **Still open:** A fenced member's pages, of 38 KB/s. They need pushes with reverted keys, which was not tried.
