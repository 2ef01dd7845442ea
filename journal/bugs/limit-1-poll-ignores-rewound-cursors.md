# limit-1: a member's poll ignored rewound cursors

- **Found by:** an independent tester of trees, frames, rate limits and polls (a model).
- **Symptom:** A group member with its own cursors emptied its copy, and polled without cursors within a minute. It got `caught_up` and 0 of 31 keys. A damaged cursor was accepted too.
- **Cause:** A member's parked session compared only the cursors of the shards that had sent a batch, and a shard that is idle since the request's cursor sends none.
- **Fix:** The session starts with the request's cursors, as one outside a group does.
- **Test:** `TestGateway/PollOfMemberHonorsRewoundCursors`.
