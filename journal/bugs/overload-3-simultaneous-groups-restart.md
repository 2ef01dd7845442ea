# overload-3: groups that start together restart repeatedly (open)

- **Found by:** an independent tester of overload (a model).
- **Symptom:** Of 450 groups on 512 shards, half were current after 120 s. Staggered, all took 33 s.
- **Cause:** Inferred from the code: one commit per snapshot root delays a member's heartbeats. Its lease expires, and it restarts all shards.
- **Fix:** Not attempted yet.
- **Test:** None. The bug needs saturated processors, which virtual time does not model, and a test in real time would be intermittent.
