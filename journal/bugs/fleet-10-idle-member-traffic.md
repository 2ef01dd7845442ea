# fleet-10: an idle group member receives 48 KB/s (open)

- **Found by:** an independent tester of consumer groups (a model).
- **Symptom:** On 512 shards, a member without changes received 48 to 84 KB/s, against the documented 4 KB/s.
- **Cause:** Each heartbeat response lists all leases, and every fourth one all cursors. A fenced member also reads a page per doorbell.
- **Fix:** Not attempted yet.
- **Test:** `TestIdleMemberReceivesUnderFourKilobytesPerSecond` in `internal/consumer/group` expects the failure. It measures only the heartbeat responses.
