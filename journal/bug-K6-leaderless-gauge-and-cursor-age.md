# K6: leaderless gauge and cursor age

- **Found by** the developers.
- **Symptom:** Most shards counted as leaderless just after the metadata leader changed. `consumer list` understates a cursor's age after slow commits.
- **Cause:** The gauges treated a missing report as a node that is down; `status` itself polls such nodes, and was right with 20 nodes. The age follows the shard clock, which must stop during a slow commit so that no root expires early.
- **Fix:** A new leader publishes cluster gauges once all nodes have reported, or after 5 s. **The age is open**: it needs replicated commit times, which were not attempted.
- **Tests:** `TestNewMetadataLeaderReportsNoLeaderlessShards`, `TestCursorAgeIncludesSlowCommits`.
