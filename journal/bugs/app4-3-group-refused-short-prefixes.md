# app4-3: A group on 512 shards refused 80 short prefixes

- **Found by:** An independent tester of the clients and connectors (a model).
- **Symptom:** `too_large`, from a limit that no document named.
- **Cause:** A group's cursors were limited to 1 MiB with their prefixes, although they are now replicated without them.
- **Fix:** From format version 3 the limit is 3.5 MiB, which admits 256 prefixes of 18 bytes on 512 shards, and it is documented. A limit stays, because a heartbeat can
  have four cursors per shard and must fit in 16 MiB. The bounds of guards-1 and guards-16 are unchanged.
- **Test:** `TestPrefixLimitOfAGroupOn512Shards`.
- **Cost:** Larger heartbeats. Five groups at the limit, instead of 17, can make the answer to one node's batch of heartbeats exceed 16 MiB; its members then retry.
