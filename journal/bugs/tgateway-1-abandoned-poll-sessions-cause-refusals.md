# tgateway-1: abandoned poll sessions make a node refuse polls and follows

- **Found by:** an independent tester of the fix of [overload-4](overload-4-http-followers-stay-stale.md) (a model). It was never released.
- **Symptom:** 8 pollers of 512 shards sent each poll to the next of three nodes with 256 MiB. 10 to 13% of the polls, and some unrelated follows, got `overloaded`.
- **Cause:** Each such poll abandons a session of 365 KB. During its [eviction delay](../gateway-overload.md) of 5 s that was under no limit, so the sessions filled the three quarters of the budget that follows may hold.
- **Fix:** The delay only uses spare memory. Each new follow or session first ends the delays of the oldest sessions, until the resident bytes are at half of the budget or the parked sessions within their eighth, and waits for the evicted ones to end.
  A session that a second poll has continued keeps its delay up to 11/16 of the budget. The tester's case now has no refusal, and peaks at 33 of 64 MiB.
- **Rejected:** A delay only for continued sessions. A proxy that chooses nodes at random abandons those too, and pollers that start together would evict each other. Evicting only at the limit for follows: abandoned sessions would then take the room of scans and range reads.
- **Test:** `TestAbandonedSessionsCauseNoRefusal`.
- **Cost:** A node cannot tell a pause from an abandonment. Above 11/16 of the budget, a new follow therefore evicts the sessions that have paused longest, while the parked ones exceed their eighth.
