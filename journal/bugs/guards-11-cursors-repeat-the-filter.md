# guards-11, guards-15, connectors-10: Every cursor repeated a filter of up to 1 MiB

- **Found by:** independent testers of limits and of the connectors (a model).
- **Symptom:** Four follows of 512 shards with 256 prefixes of 4 KiB exhausted a node. A batch with two such cursors and an update of 1 MiB had 4.9 MB, above the 4 MiB of a gRPC message.
- **Cause:** A cursor holds its prefixes, to refuse a wider filter. A follow has one per shard, and was charged for the prefixes once.
- **Fix:** From format version 3 on, a cursor holds the size and a 128-bit hash of each prefix if they exceed 16 KiB, which still allows exactly the narrower filters. A follow is charged for the prefixes and the long keys in its cursors, and any large request until its handler returns.
- **Test:** `TestFollowWithTheLongestFilterAndChangeFitsInAMessage`, `TestFollowOfTheLongestFilterHoldsWhatItIsCharged`, `TestCursorOfALongFilterAllowsOnlyNarrowerFilters`, `TestRequestsWithTheLongestFilterStayWithinTheMemoryLimit`, `TestLongKeyOfACursorIsChargedUntilItsDiffEnds`.
- **Cost and limits:** Earlier Go clients cannot parse such a cursor. A node cannot compare its hashes with a token's prefixes; the request's filter is checked as before. Until a cluster has version 3, such a follow may get `overloaded` or an oversized message.
