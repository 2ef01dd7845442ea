# A gateway's followers after an outage

A node runs one follower for each HTTP or gRPC `Follow` and each `Poll` session. A follower of a prefix has state for every shard, so 1,000 of them on 512 shards are half a million pairs.
This continues [pushes in an overload](push-overload.md), whose invariant is that a delay must not cause work.

## Problem

[overload-4](bugs/overload-4-http-followers-stay-stale.md): 3,000 HTTP followers never recovered from 16 s without one of three nodes.

**Wrong guess: that the doorbells' CPU time was the cause.** It was 9% of a node's profile at half the size. Counters by the second showed that the loop begins elsewhere: the survivors refused 60,000 joins a second each.
The followers that had moved to them filled the half of the budget that open streams may hold. Push subscriptions reserve 64 bytes per pair from that same half, so they were refused, for good. Each such pair then read a page per doorbell,
and tried to join again every second. The reservations of those pages filled the other half, after which arriving pushes were discarded, and their shards read pages too.

`Poll` collapsed without any fault. The sessions between two polls had an eighth of the budget, and under load most sessions are between two polls. Each eviction cost 512 pages and 512 joins.

The heap profile also showed about 850 bytes per pair, of which 384 were reserved.

## Decisions

| Change | Why |
|---|---|
| New follows are refused at 3/4 of the budget, and subscriptions only at 13/16 | What an admitted follower needs in order to be cheap must not be given to a further one |
| A follow reserves 640 bytes per shard, and its filter. Other resident bytes keep their half | That is what it takes. With half of the budget, the true size would have admitted a third fewer followers |
| The state of a shard has 512 bytes instead of 648, and a pushed one frees its lag marks | Depth histories and refusals are rare, and moved to maps. A test checks the size |
| A resumed follow drops its request's cursors and form | It held about 100 KB more than a new one, exactly when memory was short |
| Requests for live pages leave a sixteenth of the budget | They reserve 64 KiB for a page that is mostly empty. Pushes and writes have arrived, and go first |
| A shard that waits for a page or a join gets no further doorbells | The cost of a backlog was its size times the doorbell rate. It reads the latest root when its turn comes |
| A poll's session cannot be evicted for 10 ms per shard, up to 5 s, unless its last response was large | A restart costs about 0.1 ms per shard. A large response is worth one, and its session holds large pages |

| Option | Verdict |
|---|---|
| Shedding streams from an overloaded node | Not built. Each would cost 512 pages elsewhere, which is the work that overloads |
| Evicting a poll's session only when a new follow needs its memory | Not built. Consumers behind a round-robin proxy abandon a session with every poll, and those would fill the node for a minute |
| A separate budget for the followers' state | Not built. The node's other budgets already take 95% of its limit |
| One subscription per shard for all followers of a gateway | Not built. It would remove the cost per pair, but needs a second fan-out, with its own joins and confirmations |
