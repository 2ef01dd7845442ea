# app4-2: a follow within the limits cannot resume with its own cursors

- **Found by:** an independent tester of the clients and connectors (a model).
- **Symptom:** On 512 shards, an HTTP follow of 256 prefixes of 48 bytes got `too_large` when it resumed. gRPC refuses the request from about 750 shards on.
- **Cause:** Each cursor repeats up to 16 KiB of prefixes. A form had at most 8 MiB, and a gRPC message has at most 16 MiB.
- **Fix:** A cursor has a 16-byte digest of a filter above 256 bytes. The limit of a form still grows with the shard count, for the cursors of earlier releases.
- **Test:** `TestFollowResumesWithTheLongestFilter`, and `TestFollowResumesWithOver8MiBOfCursors` for earlier releases.
- **Cost:** A digest cannot show that another filter is narrower, and no summary of fixed size can without false positives. So narrowing such a filter needs `FormerPrefixes`.
- **Rejected:** 9 bytes per prefix would keep narrowing as it was, but each batch of 256 prefixes would still carry 6 KB of cursors. A registry of filters in the metadata group would put that group on the data path.
