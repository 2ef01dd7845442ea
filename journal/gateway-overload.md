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
| Evicting a poll's session only when a new follow needs its memory | Built for the eviction delay only, in [tgateway-1](bugs/tgateway-1-abandoned-poll-sessions-cause-refusals.md). Consumers behind a round-robin proxy abandon a session with every poll, and those would otherwise stay for a minute |
| A separate budget for the followers' state | Not built. The node's other budgets already take 95% of its limit |
| One subscription per shard for all followers of a gateway | Not built. It would remove the cost per pair, but needs a second fan-out, with its own joins and confirmations |

## The rate of a catch-up

Those changes ended the collapse after a kill. But a resumed follower reads a page of each shard, and so does every pair of a node that was paused for longer than a join reaches back.
**Wrong guess: that half the size shows the behaviour of the whole.** There a pause of 26 s took 12 s to recover from. At full size the rate fell to 6,000 pages a second, on 2.8 cores.

With the budget full, each released page went to another follower. Every page then cost its own wake-ups, messages and HTTP write, and the run queue made the node's push streams late, whose ends repeated all joins.

| Cumulative change | Kill and restart at once, half size | Pause of 23 or 26 s | Rolling restart |
|---|--:|--:|--:|
| The decisions above | 11 s | | 37 s at half size |
| Pages of 4 KiB after empty ones | 7 s | 61% stale after 39 s | Not current after 40 s |
| 32 pages of 2 KiB share a reservation. Deferred joins are retried more rarely the more there are, and heartbeats resume no doorbells | | 19 s | |
| **At most 4,096 unanswered small pages per replica** | | **6 s, 5 s** | **22 s** |

Times count from the node's return, in one run each unless two are listed. The three changes of the third row were not timed apart; the retries had been 15% of the profile.
Without the last, the budget admitted up to 170,000 requests. Their shards' doorbells took 20% of the node, and other reads would have waited for seconds behind them.

Reading a page at once if a shard has been behind for too long to join was not built. After an outage of the whole cluster the same lag has a recent root, and a join is far cheaper.

## Results

3 nodes with 3 threads and 3 GiB each, 512 shards, 2,000 writes a second, and a prefix on every shard for each follower. They and the load share 8 cores of a busy machine. The load checks staleness, the rate of batches and their age.

| Case | Before | After |
|---|---|---|
| 3,000 HTTP followers; a node is down for 16 s | 99% stale, 45 and 20 s after its return, in two runs | Current at its return in four runs; in the two with a timeline, 11 s after the kill |
| The same over gRPC | Not run | Current 7 s after the return (*) |
| 2,400 pollers, without a fault | 380 had caught up after 10 s, and after 41 s | All within 16 s |
| Those pollers; a node is down for 16 s | | Current 10 s after the kill |
| 3,000 Go followers; a node is down for 16 s | Not run | Current within 5 s of the kill |
| Peak RSS of a surviving node | 2,384 MiB | 1,990 to 2,040 MiB |

(*) Before the last two rows of the previous table, as were three of the four HTTP runs. A gRPC stream keeps the reservation of its request, so some followers were refused until the node returned.

`bench failover --faults kill --spread-displays --http-displays 1 --nodes 3 --rate 2000 --records 300000 --duration 48s` passed with 3,000 consumers, and its 1.4 million shard copies were exact. The slowest change took 10 s.

## What stands in the way

- **A resumed follower costs a page and a join per shard**, about 75 µs of the nodes' CPU time with their standing load. When all 3,000 resume, as in a rolling restart, that is 1.5 million pages, or 18 s at 85,000 a second.
  A join could replace the page, but it reaches back only 22 s, and the stored cursor of an idle shard is up to two minutes old.
- Followers do not move back to a node that has returned.
- Pollers that pause for over 5 s still share an eighth of the budget, which is about 190 sessions of 512 shards at 3 GiB. Beyond that, each poll reads every shard.
- **Go followers that start together are not paced.** The 3,000 above, in one process that was short of CPU time, needed 50 s, during which late streams ended and joined again. [10,000 and 30,000](many-consumers.md) were not run again.

## Late shards around a lost zone

[At full size](where-the-time-goes.md), single shards were 3 to 5 s late while their doorbells were on time. `bench real-size --shards 12 --nodes 6 --zones 3 --records 3000000 --hours 0 --steps zone-loss,wipe --consumers 100`
does not show that: the slowest change took 341 ms around the zone, and 238 around the wipe, in one run. Its files fit the page cache. One read serves all classes of a shard, and a leader keeps its members for 4 s while that read waits, so cold old values on a disk that also serves a rebuild remain the likeliest cause.
