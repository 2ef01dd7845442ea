# vpoll-4 (open): a Python or TypeScript follower of a `{tag}` prefix stays on a node that is cut off

- **Found by** an independent model tester of the fixes of `Poll`. It is the remainder of tclient-4.
- **Symptom:** a Python follower of one tag, whose `load_cursors` returned all 4 shards' cursors, got no write for the 30 s tried. With only its shard's cursor it changed nodes after 1.9 s.
- **Cause:** a follower changes nodes if most of its shards are stale. `_count_shards`, and by reading `countShards`, count the loaded cursors of shards that the tags do not select.
- **Not fixed,** and no change was tried. The number of tags only bounds the number of shards, since tags may share one. An exact count needs the shard of a tag in both packages, or the count in the response.
- **Test:** none yet.
