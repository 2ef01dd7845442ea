# The cost of a write on many nodes

## Problem

A write took 96 µs at the density of 24 nodes and 620 at that of 192, and 135 idle nodes took 4.1 cores. Each node had a budget of 4,000 entries or frames a second, so one that led three shards spent it on an entry per write.
Placement also gave a node as many peers as possible, so its heartbeats and appends shared no packet.

**Roofline.** A socket write takes 13–40 µs here, its reader as much, and an fsync 200–300. At 192 nodes a node leads 1,560 writes a second. Its 50 rounds of about 12 packets and one fsync then cost 30 µs per write,
the clients' messages at one per write 50, and applying 15: about 95 µs. Idle, it exchanges a heartbeat and a reply with each of two peers and feeds the relays, ten times a second: about 7 ms a second, or one core for 135.

## The window

| Option | Result |
|---|---|
| Divide the budget by the number of nodes | Rejected. One client on an idle cluster of 192 would wait 20 ms for each write |
| Gossip the cluster's rate | Rejected. It puts the metadata group on the data path |
| A window for each shard, from its own rate | Rejected. Shards share packets and fsyncs only if they share the window |
| **The median rate of the node's replicas** | Chosen. They are a sample of the cluster's shards, and one hot shard leaves the median at 0 |

From 200 writes a second, the window is the time for 64 writes, up to 20 ms, and frames go every 100 ms. The budget per node remains for everything else, so a quiet cluster and a hot shard keep their intervals.

**A rate does not tell open from closed loops.** Sixteen clients that await each write look busy on 16 shards, and a window cuts their throughput twentyfold without filling an entry. So batching starts as a trial of 200 ms, which fails
if the rate halves. All nodes sample on the wall clock's grid: one node's window alone would slow the clients by less than half, and pass.

**Wrong guess: 20 s between trials.** The benchmark's bulk load failed the first one, and the whole run then had no window. The interval now doubles from 1 to 32 s.

The slices have a full cluster's replicas per node and 586 writes a second per shard. They ran alternately on 4 cores of a saturated machine, for 8 s:

```sh
rootdiff bench peak --nodes 6 --shards 16 --records 160000 --consumers 93 --rate 9376 --partitioned-fleets --sink-rate 0 --node-env GOMAXPROCS=2
rootdiff bench peak --nodes 3 --shards 64 --records 600000 --consumers 375 --rate 37500 --partitioned-fleets --sink-rate 0 --node-env GOMAXPROCS=2
```

| Density | Window | Nodes' µs per write | Write p50; p99, ms |
|---|---|--:|--:|
| 192 nodes | By the budget alone | 229, 236, 255 | 27, 15, 13; 102, 49, 48 |
| | By the rate | **135, 174, 117** | 18, 25, 17; 36, 67, 33 |
| 24 nodes | By the rate | **53, 46, 43** | 57, 27, 25; 148, 64, 53 |

The first row is far below 620 partly because four cores are too few to spend the budget, and partly through [frames](frames.md) and [the fast path](raft-fast-path.md). The targets were 120 and 35.
At 192 nodes the Raft worker takes a fifth of the CPU, mostly in socket writes and compression, and the log a twentieth. Most of the rest is the clients' messages and the wake-ups that they cause.

## Copysets

The first placement takes equally loaded nodes in the order of a permutation, which it used to draw for each shard. It now keeps one for 32 replicas of each node. That needs no partition of the nodes, so zones, hosts and the balance
within two replicas hold as before. A node has two peers if the nodes divide evenly, and about four otherwise.

| One run each, unless listed | Copysets | Random |
|---|--:|--:|
| 45 idle nodes, 171 shards: cores | 0.54 | 1.11 |
| 27 nodes at 2,000 writes/s: µs per write | 1,690, 1,652, 1,663 | 1,781, 1,746, 1,695 |
| The same: write gap after a kill, ms | 147, 126, 113 | 182, 205, 184 |
| The same: until the node is current again, s | 1.2, 0.9, 1.4 | 1.5, 1.1, 1.5 |
| 24 nodes, 32 small shards: until a wiped node has all history, s | 1.58 | 1.60 |

One machine cannot show the real price: a wiped node reads from two peers, whose disks and links then bound its rebuild, and each of them takes half of its leaderships.
A repair after the grace period, like every later move, chooses any node, so copysets erode as a cluster changes.

With 12 nodes, copysets left two hot shards on one node: the balancer moves one replica at a time, and had filled the other nodes with light ones. They start at 24 nodes, and that weakness remains there.

## Idle nodes

A node sent ten packets per heartbeat interval: to each peer a heartbeat, a reply and a health reply, and besides those an acknowledgement of the link and three feed frames. All groups' heartbeats for a peer already share one packet, and
the fast path keeps them out of Raft, so merging them into one message would save little: the whole worker was 12% of the CPU, and the scheduler 38%.

The health reply now shares the heartbeats' reply unless the worker is busy, and the links' timers follow the heartbeats' grid. The two changes were measured together.

| 45 nodes, 171 shards, alternating as the machine got busier | Idle cores |
|---|--:|
| Before | 1.19, 2.13 |
| Copysets, frames and the fast path | 0.51, 0.72, 1.18 |
| With fewer wake-ups | 0.46, 0.54, 0.87 |

That is 1.4 cores for 135 nodes at best, against a target of 1. The rest needs slower heartbeats, which would delay every failover from a silent leader.
