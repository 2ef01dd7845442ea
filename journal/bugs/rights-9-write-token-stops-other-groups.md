# rights-9: A token with only `write` permanently stopped other tokens' groups

- **Found by:** an independent model tester.
- **Symptom:** One `RecordRestore` with 4,096 shards ended 10 of 40 running groups with `too_large`, also after a restart.
- **Cause:** The call adds to the topology for good, and needed only `write` on all keys.
- **Fix:** It needs `admin`. Allowing it to writers while the cluster has no group was rejected: it would still enlarge every later group.
- **Test:** The case of `RecordRestore` in `test/security/rights_test.go`.
- **Cost and limits:** A `backup restore` that calls it needs `admin` besides `read` and `write`, and otherwise fails before it writes.
