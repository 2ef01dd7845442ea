# vrecovery-1: a client with a token kept writing to the lost side

- **Found by:** an independent tester of this round (a model). The fix of [known-9](known-9-lost-nodes-acknowledge-writes.md) was incomplete.
- **Symptom:** The lost nodes kept running. Between `cluster recover` and `cluster confirm-metadata` they acknowledged 60 of 60 writes of Go clients that had a token and reached both sides.
- **Cause:** The survivors refused every request with a token, also the one for the topology, so only the lost side answered.
- **Fix:** While the metadata is unconfirmed, a token that the survivors know can call `GetTopology`, and nothing else. The client moves, and its writes get `unavailable` until the confirmation.
- **Cost:** A token whose revocation was lost can read the nodes' addresses and the placement in that interval.
- **Test:** `TestTokenClientLeavesTheLostSideBeforeTheConfirmation`.

| Option (not built) | Verdict |
|---|---|
| Put the topology's version into the refusal | The client would need a new state, in which it has a topology that it must not use |
| Serve the topology without a credential | It would be public |

## What remains

The survivors do not know a token whose creation was lost, so its client stays on the lost side until those nodes stop.
