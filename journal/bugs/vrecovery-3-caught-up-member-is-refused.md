# vrecovery-3: a caught-up member got `resnapshot` after a recovery that lost nothing

- **Found by:** an independent tester of this round (a model).
- **Symptom:** An idle member with stored cursors and without `FencedSink` exited with 6 after `cluster recover`, if the outage had outlasted its membership.
- **Cause:** A recovered shard's first batch arrived before the renewal, so the member withheld it from the handler. The follower reopened the shard as after a handler error, and asked for the keys that changed back, which a recovered shard refuses.
- **Fix:** The follower records whether the copy is exactly at its cursor, and then asks for no such keys. A handler error, an unfinished diff, another cursor and a new lease each end that knowledge.
- **Cost:** None.
- **Test:** `TestCaughtUpMemberContinuesAfterItsMembershipExpired`.

Holding the batch until the renewal was rejected, because a handler call that waits also delays the member's pause for a new assignment.

## What remains

By the code, and not run: a member with deferred confirmation gets a new lease from a recovered metadata group, and a polled member reopens all its shards after an expiry. Both start from the stored cursor, and get `resnapshot`.
