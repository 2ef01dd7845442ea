# Bursts and collapses of pushes

[Pushes in an overload](push-overload.md) set the rule that a delay must not cause work. Two kinds of overload still broke it. All runs are on 4 cores of a busy machine, which the nodes and the load share.

## A burst to a crowd

`BenchmarkPushBurst` in `test/stalls` writes 12 MiB under a prefix of 500 followers, which is 6 GB to send, beside 500 other writes a second. The nodes have a limit of 768 MiB.
The followers run at `nice 19`, as if on other machines. Without followers, the burst alone gives the other writes a p99 of 41, 120 and 29 ms over 5 s, and a node 602 to 604 MiB.

| Build | Heap | Largest node, MiB | Write p99; slowest, ms | Delivery, s |
|---|---|--:|--:|--:|
| Before | Warm | 1,640; 1,494 | 1,353; 1,993 and 1,795; 2,340 | 18.8, 19.2 |
| Reserved queues; 16 MiB per tick beyond the first 32 copies of a read | Cold | 731, 715 | 224; 424 and 439; 648 | 15.8, 15.2 |
| All copies of a crowd's read count, 1 MiB per core; no join repeats a refusal | Cold | 608 | 102; 285 | 22.6 |
| The same | Warm | 686, 652, 680, 685 | 68; 183, 61; 146, 59; 112 and 77; 230 | 15.1, 15.0, 18.8, 20.8 |

The p99 covers the delivery, so its window is longer than without followers. It is 1.4 to 1.9 times the median without followers.
**At `nice 0` it is 141 to 204 ms, which misses the factor of 2**: the followers' process then takes the nodes' cores.

The tester's script, with 400 followers on cold nodes, had 1,555 MiB and a slowest write of 7,392 ms before, and 614 MiB and 337 ms with the final build. Its control had 495 MiB and 130 ms.

- **Wrong guess: that a refused shard reads pages.** It joined again after a second, while it waited for its page. Joiners trickle in, so each read had fewer than 32, and most bytes still left as pushes, outside the scheduler.
  A feed now remembers the refused generation, and a client without a quota reads a page before its next join.
- **The first growth of the heap** took 56% of the nodes' CPU in the first 1.5 s of a cold run, in `populateToGoal`. Any load meets it once, so the benchmark now warms the nodes.
- **Pushes have a sixteenth of the budget even while it is full**, and small queues always grow. A refusal causes pages, which would fill the budget further.

| Option | Verdict |
|---|---|
| One shared copy of a diff, sent through the scheduler | Not built. A push has an age limit, and pages already are shared and scheduled |
| Refusing every large push beyond 32 copies | Not built. It would send a steady crowd of 100 to pages, which cost more |
| A limit that falls with the queueing delay | Not built. That signal takes 100 to 200 ms, which is the whole burst |
| Bulk priority for the pages of a refused diff | Not built. They are live for 2 s, in which 1.5 GB left. It is the next step for the slowest writes |

## Spread followers past the limit

```sh
GOMEMLIMIT=4GiB rootdiff bench peak --spread-displays --nodes 3 --shards 512 --consumers 2200 --rate 12000 --records 400000 --writers 8 \
    --serve-flag=--memory-limit=1280MiB --serve-flag=--cache-size=256MiB
```

That is 1.1 million pairs, or 1.75 times as many per core as [10,000 consumers on 32 cores](many-consumers.md). All cores are busy, and the consumers' monitor ticks can be 0.25 to 1 s late.
`experiments/stall-trial` has the pauses. A temporary build counted each end of a stream or a shard by its caller.

The old build collapsed in two of four runs without a pause of the consumers or the nodes. Pushes fell from 95,000 a second to under 2,000, and did not return. There were four loops:

| Loop | Evidence | Change |
|---|---|---|
| A client ends a stream that is 5 s behind. Its joins keep the process more than 5 s behind | 2,000 to 3,000 streams and 480,000 joining shards per 6 s, nearly all for that cause | The process's own delay ends no stream for 45 s, if the retention allows it. The 5 s were for holds, which [slots](slots.md) now enforce on the node |
| A probe times out after 1 s, so all nodes stay down. Each follower retries its 512 joins four times a second | After a pause of all nodes, the retries took 26% of the process | Both times grow by ten times the delay of the monitor's ticks |
| A root that is 30 s old is refused, and needs a page | 30,000 to 50,000 refusals a second, against 1,000 to 3,600 pages | A filter may join from ten progress intervals ago, which is 150 s on 512 shards |
| A refused shard joins again each second | Joins stayed at that rate too | It reads a page first |

| Pause of 6 s | Build | Writes/s | Result |
|---|---|--:|---|
| The consumers | First change | 11,916 of 12,000 | No mass join. Every copy was exact |
| All nodes | First change | About 17,500 of 18,000 | Pushes stayed below 6,000 a second |
| All nodes | First two | About 17,000 of 18,000 | The clients reconnected, and their joins were then refused |
| All nodes | Before | About 11,900 of 12,000 | Pushes were below 200 a second after 75 s |
| All nodes | All four | 11,952 of 12,000 | Pushes were back at their rate after about 35 s |
| All nodes | All four, another seed | 11,800 of 12,000 | The same after about 40 s. Every copy was exact |

These are single runs, and the last two changes were not timed apart.

## What stands in the way

- **Followers need 35 to 40 s and not 10** after a stall of all nodes, on a machine without an idle core. Every pair joins once, since a client resets each silent connection, also if its kernel acknowledges.
- **No run at this size passes**: apply p99 was 28 to 88 s, before and after. The standing load fills the cores, and the Go scheduler starves some of a process's 2,200 clients. No follower is refused for that.
- The writers are in another process, and the nodes committed their rate in each run that counted it, also before the changes. So the fall to 3,380 writes/s on 32 cores is not explained, and that run was not repeated.
- With a retention under 1,000 s, a push may be at most 5 s old, so the first loop remains.
- A joiner whose diff has over 262,144 versions fails the read of all joiners of its shard, which then read a page. The older roots make that likelier on a hot shard.
