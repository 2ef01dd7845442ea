# When a revocation is certain

## Problem

`token revoke` exited with 0 after 2 s, although a cut-off node accepted the token for 10 more minutes, and a cut-off majority until it healed
([K8](bugs/K8-restart-renews-token-lease.md)). No protocol makes such a node refuse at once and also serve while the metadata group is dead.
The wrong answer was the exit code.

## Decision

The revocation is committed at once, as before. The command exits with 0 only if every member has confirmed it, or the others' leases must have
expired. Otherwise it exits with 7, and `--wait` polls the read-only `CheckRevocation`.

| Option | Why not |
|---|---|
| Fail the `RevokeToken` call | Programs that read `unconfirmed_node_ids` would break |
| Poll by repeating `RevokeToken` | It would revoke a new token of the same name, as in a rotation |
| Replicate a tombstone for each pending revocation | More state to bound and expire. A repeated command instead checks all revocations so far, so `not_found` is certain too |
| Time the lease in the command | Each repetition would start the 10 minutes again. The metadata leader remembers the time, and a new leader starts again |

## A majority of which nodes

My first rule was "a majority of the members has confirmed". It is wrong if nodes join during the partition: five of nine are cut off, two
join the other four, and six of eleven confirm, while the five still renew each other's leases. Node IDs rise, so a node knows at least the
members up to its own ID, and the initial nodes. The leader requires that the unconfirmed nodes are a majority of no such prefix. That needs no
stored state. It is pessimistic when most of the oldest members are dead, until they return or are removed.

A removed node that still runs, cut off, accepts tokens too. It [counts as a member](bugs/removed-node-accepts-revoked-token.md) until it cannot.
