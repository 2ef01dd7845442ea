# A partition of a large cluster that is short of CPU

## Problem

`TestLargeClusterConvergesAfterPartition` with 1,000 nodes [missed the 2 s once](partition-healing.md#cpu-starvation), with 3.69 s. The hypervisor had taken 30% of the CPU, and 1,077 threads had waited for the disk.
I blamed the machine and changed nothing. That was wrong: the system had two faults. The failed run was not traced, so which of them it had is not known.

All runs here have 1,000 nodes, 512 shards and 1,500 subscribers, and were limited with `taskset` after the cluster had started. The idle cluster and its subscribers use 7–8 cores.
Each figure is the time from healing until the slowest subscriber or diff reader had every root.

## Fault 1: the reaction to a partition cost more CPU than the cluster had

On 16 cores, four outages took 18.8, 17.7, 36.1 and 25.3 s. The cores stayed saturated between them, with 2,000–3,000 new connections a second. Profiles and a count of dials by caller showed why:

| Where | Cause | Change |
|---|---|---|
| Client | Each relay change or trial asked a random node for the topology, on a new connection | Frames update the list of relays. A refresh follows a whole pass over the candidates, or a failed move |
| | A refresh compared every endpoint with every other, and started further requests without a limit. Refreshes took 1.9 cores | Linear, and at most 5 requests at once |
| | gRPC redialled each abandoned address for seconds | The client closes such a connection |
| | A tenth of the shards had no reachable quorum, so all clients tried another relay at the same moment | The timeout grows to 10 s as the share of stale shards falls |
| | Each probe of a node fetched the whole topology if its version had changed | A probe asks for no placements |
| Relay | When a collector was late, all 7 other relays dialled its shards' replicas | One backup collector does |
| | A lagging relay opened up to 320 substitute feeds a second, with a fifth of a core | The limit falls with its lag |
| | One delayed request made a feed's later confirmations look late | The source keeps the best clock bound of the last 15 s |
| Control plane | Heartbeats saturated the metadata voters, and the controller replaced healthy relays | See [placement.md](placement.md#feedback-loops-under-overload) |

Each group by itself, at 874de45: one run each on 16 cores, in sequence, beside tests on the other cores. The host's speed varied, so only large differences count.

| Group | Only this group: outages of 10, 1.6, 3.3 and 5 s | All groups but this one |
|---|---|---|
| Client | 1.45, 1.82, 1.49, 1.80 | 1.78, **3.28**, 1.86, 1.66 |
| Relay | 1.60, 1.31, **2.48**, **2.47** | 1.44, 1.79, **2.43**, 1.57 |
| Control plane | 1.43, 1.79, 1.44, 1.52 | 1.11, 1.08, 1.58, 1.07 |
| Transport (rejected, see below) | 1.67, **2.47**, **2.15**, 1.79 | 1.18, 1.20, 1.60, 1.34 |

The old code (a42d6e1) and the three kept groups (ccabed6) then ran at the same time, each on its own cores but on one disk:

| Cores each | Outages | Old | New |
|--:|---|---|---|
| 16 | 18, in three runs | 1.02–3.46 s; **10 misses** | 0.85–2.73 s; **2 misses** |
| | CPU time per run | 929–1,057 s | 753–757 s |
| | Accepted connections per run | 85,000–110,000 | 42,000–47,000 |
| 12 | 10, 1.6, 3.3 and 5 s | **29.5, 29.3, 80.8 s**, then the run timed out | **3.5, 3.5, 6.0, 4.7 s** |

So the old code did not always collapse on 16 cores. On 12 the new code misses the bound, but recovers between outages.

## Fault 2: one slow fsync delayed every campaign by a second

During one of the two remaining misses half of the cores were idle. A trace of elections showed shards with three connected replicas that did nothing for 1.2–1.5 s.
For 5 s after an fsync of 0.5 s, a replica added 1 s to every campaign, retries included, so that a replica with a fast disk would win. When all had seen the same slow fsync, all waited.

Now only the first campaign is delayed, and only past those of the other ranks: by 300 ms with three voters. A draining node and a damaged replica still wait the full second.

| | Before (ccabed6) | After (08acd7c) |
|---|--:|--:|
| Simulation, 100 seeds: longest write gap after healing | 1.06 s | 0.30 s |
| 14 cores each, at the same time, 16 outages: misses | 4 (2.09–3.08 s) | 2 (2.08 and 2.93 s) |
| Two clusters on 15 cores each, with tracing, 24 outages. The first run had 17 times the steal time | 16 misses, at most 3.83 s | None, at most 1.65 s |

## What remains

With both fixes, 14 cores gave 2 misses in 24 outages. Neither was traced. Two clusters on 13 cores each both failed their second outage, when their one disk took up to 3.85 s per fsync: writes were still committing 2 s after healing.

Relays that reach each other but no replica still delay a healthy relay, which then opens one feed per plan. Staleness is reported meanwhile. A model-labelled review measured, in virtual time:

| Such relays, of 8 | Before | After |
|--:|--:|--:|
| 3 | 8.1 s | 4.5 s |
| 4 | 13.2 s | 8.5 s |
| 7 | Over 30 s | Over 30 s |

No run here had TLS or tokens. Both make a reconnection dearer.

## Rejected, and wrong guesses

- **Fewer redials between Raft peers** (`experiments/latency-patches/fewer-peer-redials.patch`): only the control link redials, and handshakes overlap less. It saved 12–23% of all dials and no measurable CPU time.
  I removed it for 4 misses against none in 24 outages on 14 cores, but those probably had fault 2. With that fixed, 8 outages took 0.96–1.87 s with it and 1.10–1.64 s without.
- **A timeout for each new backup collector** let a relay with few shards rotate among dead relays for ever. Only the first backup gets one.
- **No topology request after a failed move** left a watcher on a fallback when its relay returned at another address. The review found that, and that stale frames raised the move delay.
- **A cheaper idle cluster** would give the most slack. Not tried: failure detection and confirmations follow from the heartbeats that [cause the cost](idle-cost.md).
