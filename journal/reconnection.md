# Reconnection after an outage

All real runs used 12 cores that also ran other work. Runs in one cell alternated with those of the other build. None was repeated on separate machines.

## From a confirmed root to every relay

After a restart of 8 machines, the last watcher had a shard's root 110–270 ms after the first. The local model kills 8 nodes with 512 shards under 3,000 writes/s,
deletes their sync markers, and starts them 6 s later. 32 watchers record each shard's first doorbell.

| Wait | Finding | Change |
|---|---|---|
| Peer connections | All were open 41 ms after a late node had started. Its own dial already ends the others' backoff | None |
| Feeds and watches | A starting node holds them and admits them at once | None |
| First confirmation | A restarted replica publishes its root earlier, so the confirmation waited for the feed's heartbeat, up to 100 ms | A source polls every 20 ms while it has sent a root without a confirmation |
| Frames | Each subscriber kept an exception for every unconfirmed root, and then needed its own frame. That took 9–13% of a node's CPU time in its first second | Frames skip such a root, and its first confirmation counts as an advance |

| Largest spread of one shard, ms | Before | With both changes and the next section's |
|---|--:|--:|
| 10 other consumers | 146, 101, 100 | 40, 61, 30 |
| 500 | 114, 111, 96 | 98, 43, 56 |
| 500, no idle core, one run | 241 | 256 |

With 500 consumers the last doorbell came 863, 677 and 600 ms after the start before, and 613, 545 and 676 ms now. The subscribers' tick remains: about 100 ms at 375 per relay.
A wake-up from Raft would save 10 ms more on average, but adds a call to every confirmation. Not built.

## Clients of a cluster that is down

With all nodes down, 3,000 consumers used 19–22 cores. I suspected the retries of diffs. A profile of 1,100 watchers had 62% in gRPC's redialling, 7% in watch attempts and 5% in topology requests:
each client dialled all 8 nodes five times per second.

Redials after a refusal now take turns within a pool, 100 ms apart, and wait at most 600 ms. One success releases all, and suspends the rule for 2 s. Dials that time out are not delayed.

| 500 consumers | Before | Now |
|---|--:|--:|
| Dials per second, with the 32 watchers | 21,300 | 5,600 |
| Cores | 4.8, 4.6, 4.1 | 2.0, 2.3, 2.2 |

The cost: if only some of many refusing nodes return, the first is noticed up to 600 ms later. A longer gRPC backoff would have delayed every restart.

## A relay that was cut off

On 25 machines such relays [stayed stale for 2.5 s](partition-healing.md). Three faults were found; that run was not traced, so which of them it had is not known.

1. All feeds began their handshakes at healing. On a relay that was short of CPU they reached the 1 s timeout together, and so did its working feeds. With 250 local nodes and the relays limited to a tenth of a core, the old build took 2.2 s in two of four partitions.
2. A substitute feed that ended before its first frame closed the connection that it shared with a collector's feed. The relay then opened substitutes again.
3. While half of the collectors stayed unreachable, substitute feeds retried up to 9.6 s apart.

A retry now needs one of 16 slots, which a failure occupies for the retry interval and a success only briefly. Substitute feeds have one such budget, and above 128 feeds the others have a second.
Feeds from collectors need none. The timeout of a handshake grows with the relay's lag.

The table is from the package tests' virtual clock: 1,000 nodes, 512 shards, 8 relays, three lengths of outage. A handshake costs the relay 12 reads.

| Seconds until no shard is stale | Two retry throttles | Dial budgets |
|---|--:|--:|
| Idle relay | 0.1–0.5 | 0.2–0.5 |
| A handshake takes 3 ms | 0.6–0.9 | 0.6–1.1 |
| 6 ms | 1.6–**4.7** | 1.8–**2.7** |
| 8.4 ms | **Over 10**, one run | **3.1–4.0** |
| One collector stays unreachable | 0.7–1.2 | 0.7–0.8 |
| Four do | **3.8–5.0** | 1.0–1.1 |
| A tenth of the nodes do, and a handshake takes 1.5 ms | 0.7–1.1 | 1.2–1.4 |
| *Dials per second during the partition, all relays* | 860 | 164 |

**A relay with about a tenth of a core still misses the bound**, because it must reach the replicas of the shards that it collects. A handshake costs about 0.6 ms of CPU time.

The cost: after a partial healing, a feed to a reachable node waits behind those to unreachable ones. With 300 nodes, 290 shards and 4 relays on the virtual clock, two runs each, sampled every 0.24 s:

| Seconds until no reachable shard is stale | Two retry throttles | Dial budgets |
|---|--:|--:|
| 30 nodes and the collectors become reachable | 0 | **1.7–1.9** |
| 145 or 230, and the collectors | 0–0.2 | 0.2–0.7 |
| 30, 145 or 230, but no collector | **4.3–4.6** | 0.7–**2.2** |

A first design had 32 slots for substitute feeds only. It fixed the third fault, but took 1.1–4.2 s with the limited relays. The chosen one took 1.0–1.8 s in one run, and 3.9 s in another.
Other work on the machine dominated these runs, hence the virtual clock.

`TestLargeClusterConvergesAfterPartition` ran with 100 nodes on both builds side by side, with 8, 12 and 12 outages:

| Slowest after healing, s | Before | With all changes of this file |
|---|--:|--:|
| Watcher | 0.69, 0.80, 0.35 | **2.02**, 0.66, 0.33 |
| Consumer that reads diffs | 1.31, 1.65, 1.43 | **2.25**, 1.28, 0.93 |

**The miss, in one outage of 32, is not explained.** The machine's load average was 78 at the end of that run, whose idle time was not sampled.

## Round trips above 400 ms

A dial fails after 400 ms, so that a new one is under way soon after a partition heals. No connection with a longer round trip could open.

| Option | Result |
|---|---|
| A longer timeout, or one that grows with failures | After healing a dial waits for the kernel's retransmission, 1 s or more. Not built |
| Overlapping handshakes in one dial | Callers lose the early failure by which they choose another node. Not built |
| **Chosen:** the dial fails, one handshake per address and process continues for 5 s, and the next dial takes its connection | No timeout changes on a short path |

The client's silence limits and topology timeouts are now at least five times the connection's minimum round trip, which Linux reports and load cannot raise.
Through a TUN device that delayed packets, `put`, `get` and `watch` on one node each answered after four round trips, at 0.45, 0.6, 1.5 and 3 s. Before, all failed at 0.6 s.
Raft's timeouts are unchanged, so nodes must still be close to each other.
