# Rate limits of tokens

## The problem

One token at full speed raised another's median write from 3 to 148 ms, and an operator had no remedy. The aim was a default under which it at most doubles, and explicit limits.

## A first fair default was rejected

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
Only an operator knows which token is the important one, so at first there were only explicit limits.

## Turns for bulk writes

The default that was built holds only what a backlog produces: a request, or a message's mean batch, of 32 KiB or more. A feed that keeps up has smaller batches, so it is never held. Write-backs such as receipts do not count as another token's writes.
While a light token writes, a node admits 256 KiB of bulk writes at a time, or 64 KiB per core, and each turn is followed by a pause. Large batches on few shards need no batch window, so most light writes find idle nodes.
A message waits on its own connection, and is refused after 400 ms. Nodes report their active tokens to the metadata leader twice a second, because a light token with one key reaches only one of the nodes that the heavy token loads.

`experiments/token-flood` runs three nodes with TLS and both clients on four cores, with 64 shards. The light token alone had a median of 2.0 to 2.3 ms, and the heavy one alone 284,000 to 328,000 writes/s. One run each:

| Rule | Heavy token's writes/s | Light token's p50; p99, ms |
|---|--:|--:|
| None | 195,000 | 124; 338 |
| Turns without a pause | 169,000 | 20; 52 |
| A pause as long as the write | 147,000 | 10; 29 |
| Three times as long | 111,000 | 3.9; 21 |

**Wrong guess: that a short pipeline would be enough.** It removes the queue, but the processors stay busy. The pause is four times the write, for a margin. With the final rules, beside other jobs:

| Set-up | Light p50 alone; beside the flood, ms | Heavy token's share of its own speed |
|---|---|---|
| Four cores, three runs | 2.5; 3.3, and 2.3; 2.9, and 7.4; 5.5 | 36, 35 and 26% |
| **Two cores, three runs** | **3.1; 8.4**, and 4.1; 4.0, and **2.1; 5.3** | 33, 60 and 54% |
| One light key | 2.0; 2.7 | 39% |
| 512 shards | 2.5; 3.0 | 36% |
| Four heavy clients | 2.0; 3.6 | 34%, and **61,417 writes failed** |
| **1,000 synchronous callers** | **2.1; 12.6** | Not held |

So the goal is met on four cores, missed in two runs of three on two, and missed for a flood of small requests, which cannot be told from a feed. The p99 still grows two to nine times.
Four clients buffer 256 MiB, which at that share takes about as long as their timeout of 10 s.

Two faults were found by reading. The leader's answer first said only that some token was light, so a single feed that had just fallen behind would have waited for itself; it now names two tokens.
And a pause in proportion to the latency would have starved a distant cluster, so a turn lasts at most 80 ms. Neither a long distance nor larger nodes were measured.

## Bounding the client's buffer was rejected

For [fair-1](bugs/fair-1-bulk-writes-time-out.md), a client whose streams were congested buffered only what it drained in a quarter of the timeout, and at least 4 MiB (`experiments/write-patches/buffer-by-drain-rate.patch`).
`token-flood -clients 4 -duration 12s` on four cores of a heavily loaded machine, two alternating runs each:

| Shards; buffer | Failed writes | Heavy token's writes/s | Light p50 alone; beside the flood, ms |
|---|---|---|---|
| 64; fixed | 701,159 and 842,392 | 84,000 and 83,000 | 5.5; 10.8, and 4.9; 14.9 |
| 64; bounded | 3,319 and 6,029 | **31,000 and 29,000** | 6.5; 13.2, and 7.3; 19.9 |
| 512; fixed | 791,154 and 901,846 | 81,000 and 85,000 | 99 (disturbed); 21, and 13; 33 |
| 512; bounded | 46,444 and 42,584 | 56,000 and 47,000 | 14; **106**, and 9; **50** |

Failures fell by 94% or more, but did not end, the heavy token lost up to two thirds of its rate, and with 512 shards the light token was worse off.
With 16 shards, failures fell from about 35% to at most 1%. An eighth of the timeout was no better: two of three runs had failures, and the slowest writes took 8 to 10 s.

**Wrong guess: that the buffer drains at the client's whole rate.** The likely causes, from the code: a blocked producer refills the buffer until all of it waits for the slowest node, and the other nodes run empty.
And a node recognises a flood by batches of 32 KiB, which a small buffer over many shards no longer forms. So a node must first recognise a flood by something other than its backlog.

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
