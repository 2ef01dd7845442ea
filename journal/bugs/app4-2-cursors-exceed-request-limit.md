# app4-2: a follow within the limits cannot resume with its own cursors

- **Found by:** an independent tester of the clients and connectors (a model).
- **Symptom:** On 512 shards, an HTTP follow of 256 prefixes of 48 bytes got `too_large` when it resumed. gRPC refuses the request from about 750 shards on.
- **Cause:** Each cursor repeats up to 16 KiB of prefixes. A form had at most 8 MiB, and a gRPC message has at most 16 MiB.
- **Fix:** Partial. The limit of a form grows with the shard count, up to the half of the budget that streams may hold. No fix was built for gRPC: its limit also bounds the decompression of every request, and hashing more filters would not suffice, since 4,096 cursors with 256 hashes take 27 MB.
- **Test:** `TestFollowResumesWithOver8MiBOfCursors`. `TestGRPCFollowResumesWithOver16MiBOfCursors` expects the failure.
- **Cost:** Above 292 shards a node accepts larger forms, within its budget.
