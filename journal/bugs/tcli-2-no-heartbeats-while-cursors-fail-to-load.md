# tcli-2: a reassigned member got no heartbeat while LoadCursors failed

- **Found by:** an independent tester of the fixes of the client and the command line (a model).
- **Symptom:** Its last heartbeat listed no shard, while its shards fell 16 s behind.
- **Cause:** The retries run between two followers, where nothing sent heartbeats.
- **Fix:** Each failed load is followed by a heartbeat that lists all its shards.
- **Test:** `TestMemberListsAKeptShardThatFallsBehindAfterAReassignment`.
- **Cost:** None. These heartbeats follow the backoff, up to 5 s.
