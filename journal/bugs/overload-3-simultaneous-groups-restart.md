# overload-3: groups that started together restarted repeatedly

- **Found by:** an independent tester of overload (a model).
- **Symptom:** Of 450 groups on 512 shards, half were current after 120 s. Staggered, all took 33 s.
- **Cause:** One call per snapshot root, repeated after each timeout, and heartbeats with a message per lease. Both delayed the heartbeats until the leases expired.
- **Fix:** A member commits its roots together, and heartbeats are packed. The coordinator shares its saves, and refuses late requests. [The options and measurements](../group-start.md).
- **Cost:** A shard's root may wait for one earlier commit of its member. A coordinator that is 250 ms behind refuses heartbeats, which their members repeat.
- **Tests:** `TestSnapshotRootsShareTheirCommits` in `client`; `TestAnswerWaitsForAtMostTwoCommits`, `TestPeriodicSaveOfManyGroupsIsDivided` and `TestHeartbeatThatHasWaitedTooLongHasNoEffect` in `internal/consumer/group`. `BenchmarkSimultaneousStart` has the whole case.
