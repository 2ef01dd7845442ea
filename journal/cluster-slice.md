# A slice of the full size on nine machines

## Question

32 real-size shards on 9 machines [failed 300,000 writes/s](second-release-figures.md#32-real-size-shards) with half of their cores idle, and one machine does not reproduce that.
Does the new data plane fail there too, and what does it wait for: the log's sync, the catch-up share, or the network? Only separate disks and links can tell.

A second question follows from it: at production's rate per shard, what does an eighth of the full size wait for in a catch-up, a lost zone, a storm and a rebuild? It rehearses the full-size commands.
A third needs two sites' worth of machines: at 300,000 writes/s and 80 ms, how much does the loss of the primary site lose, and how soon does the standby serve?

All machines were virtual, on shared hosts, behind a user-space tunnel of about 250 MB/s with round trips of 2–3 ms. Their kernels reclaim idle page cache, so most reads of history are cold. Each figure is one run.

## 32 real-size shards

`366ff128` on 9 nodes and 4 load machines of 8 cores, with TLS and tokens: `real-size --hours 0 --steps steady,capacity --peak-rate 300000 --capacity-rates 600000 --duration 50s --consumers 3000 --settle-timeout 15s`.

| Offered writes/s | Write p50; p99, ms | Worst apply p99 | Nodes' cores, of 72 | Log sync, ms | Catch-up's core limit | A load machine receives |
|--:|--:|--:|--:|--:|--:|--:|
| 300,000 | 48; 11,010 | 23.9 s | 24.5 | 0.5–8.0 | 1.4–3.6 | 133–144 MB/s |
| 600,000 | 92; 1,098 | 25.4 s | 33.2 | 1.6–7.9 | 2.3–2.6 | 197–248 MB/s |

The sync and the limit are each node's means. **None of the three suspects caused the failure at 300,000/s**: twice the rate had a tenth of the write latency.

1. **One slow node did.** It had 49% of steal time and a backlog of merges, but no delay that made it unhealthy. Its peers gave it four leaderships, and a leader admitted writes at the rate of its *own* merges.
   One shard that we traced got two entries a second for 20 s, and the node refused 5 million writes, while the shards' other replicas were half idle.
2. **At 600,000/s the load machines' links were full.** Pushes were uncompressed, at 1,850 B per write over all consumers. [Compression](push-overload.md) for other hosts was built, but [never takes effect](bugs/push-3-pushes-are-never-compressed.md).
3. The nodes wrote 3.6 KB per write to their disks, and reading stored values took 12% of their CPU.

The run also reported four wrong diffs. They were very probably [the benchmark's own](bugs/bench-1-callbacks-out-of-order.md).

## The write limit was an open loop

A bulk load on 15 nodes of 4 cores then failed outright, with writes that timed out after minutes at 256 KB/s. The limit halves ten times as a node's backlog doubles, which settles only if it governs all of the node's input.
But a slow node loses its leaderships: it led one of its 13 replicas, received the other 12 at full speed, and punished the one.

| Option | Result |
|---|---|
| The lowest limit of all replicas | Closes the loop, but one slow or returning node then slows every shard that it has. Not built |
| A limited leader hands over | Built and tested. It moves leaderships during every bulk load, and helps only after a second of refusals |
| **The limit of a quorum**, from the heartbeat replies | A slow minority limits nothing, whoever leads. Alone it still starves a shard with two slow replicas, and lets a slow node's disk fill |
| **A floor** of half the merges' measured rate | No shard starves |
| **A minority's limit applies** once its backlog exceeds a quarter of its free space | Bounds the disk |

With the last three, that load completed. It took 314 s, with a long tail behind the slowest nodes.

## The slice again

The question: with the quorum's limit, do nine nodes now pass 300,000 writes/s, and are the four wrong diffs gone? Each run raised the next question, and had other machines.
The command is the same, with `--steps steady --writers 32`. Latencies are in milliseconds.

| Commit | Load machines | Write p99 | Apply p99: billing; worst shard | Slowest doorbell | Nodes' µs per write | Steal time: nodes; load | Result |
|---|--:|--:|--:|--:|--:|---|---|
| `d42098e4` | 4 | 557 | 4,653; 8,782 | 3,236 | 62 | Not recorded | Failed on 2 load machines |
| `ae4e22ce` | 8 | 197 | 885; 1,606 | 1,361 | 78 | 14%; 20% | Failed on 1 |
| `4b57b3e1`, which [reads old values together](cold-old-values.md) | 8 | 143 | 311; 459 | 896 | 74 | 14%; 18% | **Passed** |

None had a wrong diff or a failed write. In the last two, a load machine received 72 MB/s, which is still 1,900 B per write, and the log's syncs took at most 6 ms.

**Wrong guess: that old values failed the first run.** Split by load machine, two had a billing p99 of 168 ms, while the other two stalled at different times, in writes and doorbells too. So those machines or their links were probably the limit.
In the second run billing alone was late, by a factor of 2.6 against the other classes, and in the third by 1.1. That fits the change, but one pair of runs on different hosts does not prove it.

## An eighth of the full size

`df902b3c`, 64 real-size shards on 15 nodes and 4 load machines of 4 cores, at 37,500 writes/s with TLS and tokens. 4.8 million diffs were exact, and no write failed.

| Step | Result | Full-size target |
|---|---|---|
| A fleet's hour, 104 million keys | 29 s. The nodes read 650 B from disk per key and were 35% idle; a load machine took 115 MB/s | 15 s |
| Connected consumers | Write p99 246 ms, worst apply p99 2.1 s, slowest doorbell 533 ms; 343 µs per write. Two nodes had 46% and 62% of steal time | 100 ms, 500 ms, 1 s; 200 µs |
| A zone is killed for 10 s | No failed write; longest write gap 836 ms; latest roots 0.25 s after the restart | 2 s |
| The storm, 395 million keys | 84 s, with a write p99 of 180 ms | 120 s |
| All nodes are killed | Latest roots after 2.1 s | 2 s |
| A wiped node with 13 replicas | Three voters after 66 s. Four shards lacked their history after 6 minutes, with 9 GB free: repairs were refused for lack of space for a second copy | 20 s |

In the steady phase, old values for pushes took 16% of the nodes' CPU, as much as applying, and merges took 19%. The kernel took more time than the program.

## Mistakes

- Every load worker had `--profile-dir`, so they profiled the same nodes at once, which failed the first run. Only worker 0 does so now.
- A slice at 16 times production's rate per shard mostly measures the slowest machine's merges. The eighth says more about the full size.
