# history-4: a member with its own cursors that polled every 3 s never got a shard

- **Found by:** an independent tester of recorded histories (a model).
- **Symptom:** It got 15 empty assignments in 45 s, and the other member lost half its shards 15 times.
- **Cause:** Gaining a shard ended the session, as it ends a stream. The membership then expired before the next poll.
- **Fix:** The session keeps the membership until the next poll, which starts a new one from its cursors. Since a session now outlasts a gain, the consumer's `is_leaving` ends its process at the coordinator; it would otherwise join again for a minute.
- **Test:** `TestSlowMemberWithItsOwnCursorsGetsItsShare` in the simulation.
