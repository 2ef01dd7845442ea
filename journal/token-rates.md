# Rate limits of tokens

## The problem

One token at full speed raised another's median write from 3 to 148 ms, and an operator had no remedy. The aim was a default under which it at most doubles, and explicit limits.

## A fair default was rejected

Three nodes and both clients on 4 cores, 64 shards, values of 250 bytes. A light token writes every 10 ms, and a heavy one is held back in its own program. One run each:

| Heavy token | Its writes/s | Light token's p50; p99, ms |
|---|--:|--:|
| None | 0 | 3; 13 |
| At a fixed rate | 20,000 | 18; 33 |
| The same | 100,000 | 22; 44 |
| 10,000 in flight | 245,000 | 28; 66 |
| 20,000 in flight | 275,000 | 52; 109 |
| 40,000 in flight | 347,000 | 82; 154 |
| Full speed | 492,000 to 567,000 | 118 to 136; 203 to 244 |

The first step is the batch window of a busy cluster, and not a queue. The guess had been that the rest is a standing queue, which a window per token could remove for free. It is not:
throughput grows with the batches, so **28 ms for the light token costs the heavy one half of its rate**. A priority cannot help either, since both share each shard's log.

As a default, that would halve a cluster's capacity whenever a second token writes, such as billing's receipts beside the scanners. A feed that fell behind once, in a burst, could then never catch up.
Only an operator knows which token is the important one, so the limit is explicit.

## Dividing a limit among the nodes

| Option | Result |
|---|---|
| An equal part per node or shard | Refuses a token with one hot shard, or one gateway, at a fraction of its limit |
| A counter on one node | Puts that node on the path of every write |
| A copy of the whole bucket on each node, corrected by gossip | Each node can spend it at once, and all then pause for as many seconds as there are nodes |
| Max-min shares | Each report costs the leader a pass over all nodes |
| **Shares in proportion to the demands, and the rest evenly** | Chosen. A report updates one sum. Nodes report every 200 ms, and only while a limited token writes |

A batch has a sequence number and cannot be divided, so a bucket admits any batch unless it is in debt. A gateway charges a write where it arrives, and forwards it under the node's own credential.

With a limit, on the same cluster, one run each:

| Limit | Offered | Completed per second | Light token's p50; p99, ms |
|--:|---|--:|--:|
| 200,000 | Full speed | 197,879 | 13; 29 |
| 50,000 | Full speed, 1 client; 4 clients | 49,922; 49,621 | 2; 9 and 2; 19 |
| 5,000 | Full speed | 4,876 | 1; 14 |
| 50,000 | 40,000 | 39,862 | 15; 27 |

A client above its limit sends few and large batches, which leaves most shards idle and their window at zero. That is why it disturbs less than one that stays below the limit.
