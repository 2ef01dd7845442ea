# public-1: polls through a load balancer starved some shards

- **Found by:** an independent tester who adapted public fault reports (a model).
- **Symptom:** While 8 of 32 shards had a backlog, a change of another waited for up to 158 responses.
- **Cause:** Each poll started a follow, which read the shards in order. The first pages of the backlog filled its only response.
- **Fix:** A session reads its shards in a random order. Its first response keeps requesting first pages up to 1.5 MiB, and waits for them. It takes about one page that exceeds its request, and discards the others.
- **Rejected:** The random order alone. The node's own replicas answer first: in 12 simulated runs, 24 quiet shards needed 6 to 37 polls, against 63 before and 1 with both changes.
  Keeping oversized pages. A page in the middle of a long diff had 600 KB of JSON, so two filled the response, and the script still saw waits of 38 and 41 responses on one core.
- **Remains:** A shard's turn is random, not bounded. The script's longest waits were 16 and 18 responses, with medians of 2 and 3; through one node the median is 9. The test's shards needed 1 to 8 polls in 20 seeds, and 99 before.
- **Test:** `TestPollsOfChangingNodesStarveNoShard` in the simulation.
