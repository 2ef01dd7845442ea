# tlang-8: an unavailable shard held the writes of the packages for several timeouts

- **Found by:** an [independent test](../language-test.md) (a model).
- **Symptom:** With a third of the shards unavailable, a `write_many` of 300 records returned after 89 s at the default `timeout` of 30 s. At 8 s, 299 ended with `outcome_unknown`, of which 195 were applied. No result was wrong.
- **Cause:** A node answered `WriteMany` once every shard had, or after 10 s. A package abandoned its attempts after 3 s and 6 s, so it saw a first result after 19 s. A lane sent its requests in sequence, and reported no result before the last.
- **Fix:** A request has `wait=2`, which doubles with each repeat, so the node answers before the attempt ends. A write's result is reported at once. After 2 s, a request with failed shards leaves its lane and repeats
  its writes alone. Later requests withhold the writes whose key hash it still has, and share its deadline.
- **Rejected:** Prepending the failed writes to the lane's next request needs no key hashes, but then one `wait` serves both: if it grows, the other shards wait 10 s, and if not, a slow shard never succeeds.
  Leaving the lane at once lets one frequent key use up the 64 detached requests.
- **Test:** `TestUnavailableShardDoesNotBlockOthers`.
- **Cost:** A request with an unavailable shard still holds its lane for 2 s. A write that takes over 2 s is sent again. A request stays in its lane after `overloaded`, which a paused node with a full write window also causes.
  An overloaded cluster was not measured.
