# Many groups that start together

## Problem

On 512 shards, 450 groups with stored cursors took from 43 s to minutes to be current if they started together, and 33 s if they started 70 ms apart (overload-3).
An idle member received 48 KB/s (fleet-10).

## Causes

The profiles are of 225 and 450 groups on 4 cores, with three nodes and all members.

| Cause | Evidence | Change |
|---|---|---|
| One call per snapshot root, each repeated after 1 s | 53% of the members' CPU, and 230,400 goroutines | A member has one commit in flight, with all roots that it has read. Root reads need no goroutine |
| One message per lease, both ways, twice a second, and every cursor every 2 s | 460,000 messages a second, each encoded on two hops | Heartbeats have columns. An answer omits the leases that the heartbeat lists, and the cursors whose batch number it names |
| Each waiting answer ran a save of its own, which replicated the changes of later arrivals | Answers waited up to 3.6 s for their commit | All waiting answers share the next save |
| Groups that start together are due together for the periodic save, which heartbeats wait for | 230,400 cursors at once, by reading the code | At most 8,192 cursors per save |
| Heartbeats were applied after their members had stopped waiting | Up to 1.4 s in the coordinator's queue | A request that has waited 250 ms is refused unapplied |

No rule of a lease changed. The packing is a stateless encoding, and the model test runs through it. A receipt still gets its number under the member's mutex, before its commit and the shard's first batch.

**Wrong guess:** that the restart after an expired lease discards the subscriptions. By the code, it only pauses the follower, and resets the shards whose batch was refused. So that rule stayed.

## Measurements

One run each on 4 cores of a busy machine, cumulative.

| Build | 225 groups | 340 groups, after 22 s | 450 groups, after 30 s |
|---|--:|--:|--:|
| Before | None after 24 s, beside another load | | |
| Shared commits of roots, and packing | **All after 7 s** | | 57 |
| Divided periodic save | | | 37 |
| Shared saves | | 103 | 17 |
| Refusal of late requests | | 242 | 28 |

The first two changes were not timed apart. **The next two have no measured gain**, and only their tests show the bounds that they give.
At 450 groups the differences are noise: 225 current groups need 3 of these 4 cores, so 340 and 450 exceed the machine in their steady state too.

With 450 groups on 8 cores, the builds in alternation:

| Build | All current after, s |
|---|--:|
| Before | Over 81, beside another load for 25 s of it; 56; 43 |
| **After** | 13, 11, 13 |
| After, started 70 ms apart | 33 |

An idle member now receives 1.9 KB/s and sends 8.6, against 48 and 20. One with its own cursors receives 1.8 KB/s, and still sends 32.

## Rejected

Neither was built.

| Option | Verdict |
|---|---|
| The coordinator remembers each member's last list, and heartbeats carry differences | It would also save the sent bytes. It needs memory per member, and a resynchronization after each lost answer |
| A rate limit on first grants | Any constant is too slow for a large machine, or too fast for a small one |

## What remains

- Beyond the cores that their steady state needs, groups lose their leases and make little progress. A heartbeat costs the coordinator about 1 µs per shard, under one mutex.
- A fenced member reads a page per doorbell, since pushes lack the reverted keys. It receives 38 KB/s, against 84 before.

`go test -tags cluster -run '^$' -bench SimultaneousStart ./test/operations` repeats the case.
