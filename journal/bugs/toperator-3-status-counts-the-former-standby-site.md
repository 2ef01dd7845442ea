# toperator-3: `status --check` counted the replicas of the former standby site

- **Found by:** an independent tester of this round (a model).
- **Symptom:** After `cluster set --standby-site c` replaced site b, the check succeeded at once. With b stopped and the primary site lost, c had 5,039 to 14,184 of 20,000 records.
- **Cause:** The status accepted any current standby replica, whatever its site.
- **Fix:** Only replicas in the configured standby site count, except in a group that awaits a switchover. The other groups count as building, so the lag is unknown.
  Clearing `has_standby_copy` instead would have released the standby-only readers, which site b still protects.
- **Test:** `TestStatusIgnoresTheReplicasOfAFormerStandbySite`.
