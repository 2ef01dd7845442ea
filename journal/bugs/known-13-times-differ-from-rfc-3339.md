# known-13: times did not follow RFC 3339

- **Found by:** an independent tester (a model).
- **Symptom:** Expiry kept records whose time had a lower-case `t`, and accepted `T5:00:00Z` and `+00:60`.
- **Cause:** Go's parser differs from the RFC in both directions.
- **Fix:** `wire.ParseRFC3339` corrects those differences and takes leap seconds, for expiry and for every `--at`, `--since` and `--to`.
- **Cost:** Records with the newly valid forms expire, and those with the invalid ones count as invalid and stay.
- **Tests:** `TestTimesFollowRFC3339`.
