# guards-3, connectors-8: A scan held two large values of every shard

- **Found by:** independent testers of limits and of the connectors (a model).
- **Symptom:** Four scans of 512 shards with values of 1 MiB took a node beyond twice its memory limit.
- **Cause:** A page has at least one record, whatever its requested size, and the merge needs a page of every shard. A finished shard also kept its last page.
- **Fix:** A page above its shard's share is kept only within the client's read-ahead memory. Otherwise the scan keeps its key, and reads the value at the same root when that key is next. Scans of over 16 shards no longer ask for pages of 1 MiB, and a large value counts as several of the chunks that await encoding.
- **Test:** `TestScanHoldsFewLargeValuesAndReturnsThoseOfItsRoots` (123 MiB before, under 48 MiB now).
- **Cost and limits:** Such values are read twice, the second time with a round trip each. The speed was not measured.
