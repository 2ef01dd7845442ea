# Unconfirmed metadata

The options were compared by reasoning; only the chosen one was built.

## Problem

A forced metadata group may lack any suffix of its changes. Testers showed five results: a removed rule deleted records and a revoked token wrote (known-18, combined-8), an emptied copy continued
from its old cursor (combined-2), a hold lost its history (operator-2), and a lost group had two holders (known-41). The manual's advice to repeat the changes came too late.

**From the force until `cluster confirm-metadata`, the cluster does nothing that a lost change could have prohibited.** It is one replicated flag, which four readers consult.

| Option | Verdict |
|---|---|
| Suspend only if the survivor was behind | It cannot know. The lost majority commits without it |
| Resume after a delay | No delay is long enough for an operator, and any is too long for a failover |
| Acknowledge each such change only once every node has it | One dead node or a cut link would block revocations |
| Delete the tokens, rules and cursors | It destroys the many that are right, and gives billing a snapshot |
| Confirm each token, rule and group separately | Thousands of commands during an outage |
| **One flag and one command** | Chosen |

## Details

- A process that lists a lease shows that no seek followed it, so running members continue without the command. A fenced group reuses the unknown holders of [site-5](bugs/site-5-lost-lease-has-two-holders.md).
- The command does not release the unknown holders of exclusive groups. An operator runs it early to restore the tokens, and may not yet know whether a member hangs.
- The first member of a stopped fenced group is refused, and others wait. A refusal is noticed at once, but would end a consumer that only reopens its stream.
- Retention has its own flag in the policy. A zero confirmation time would also stop the shards from applying a new hold, which the operator must place in this very state.
- `status` lists the state as a problem, and stays healthy, because replacements wait for health.
- A recovery of the metadata group refuses a caller with a token, whom it would lock out halfway.

## Cost

A failover needs one more command, and clients with tokens get `unavailable` until it. History grows meanwhile.
