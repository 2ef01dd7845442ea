# plane-3: an alias of a member's address is accepted

- **Found by** an independent tester of the data plane (a model), after [the identity of nodes](../node-identity.md) had dropped the check.
- **Symptom:** A member restarted with an `--advertise` name that led to another member. It ran and was ready, but counted as down, and 3 of 8 shards refused Go clients for as long as it did ([plane-4](plane-4-connection-to-a-former-address.md)).
- **Cause:** Every foreign answer at the node's own name was taken for a stale DNS record.
- **Fix:** Only a name that the node has already registered can be stale. A new one is refused if any member answers there.
- **Tests:** `TestMemberCannotTakeAliasOfRunningMembersAddress`.
- **Limit:** An empty node can still join under an alias, as before. It counts as down, and the moves to it are abandoned.
