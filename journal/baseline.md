# The baseline

The baseline is commit `a7d701706db22e1c4678cc8c5c3224a49db8155f`: the first that completes `bench peak`, before any speed work.

`rootdiff bench peak` (5 nodes, 512 shards, 5 million records, 3,000 consumers, 300,000 writes/s, 30 s) on an otherwise idle 32-core
EPYC VM (family 25). Latencies are in milliseconds. Each run compared 10,960 shard copies with the writers' record.

| Run | Writes/s | Write p50 / p99 | Doorbell p99.9 | Worst apply p99 | Server CPU per write | Violations | Within 1 s |
|--:|--:|--:|--:|--:|--:|--:|---|
| 1 | 298,859 | 103 / 688 | 414 | 1,589 | 67 µs | 0 | No |
| 2 | 298,954 | 86 / 406 | 426 | 942 | 67 µs | 0 | Yes |
| 3 | 298,899 | 63 / 352 | 320 | 672 | 67 µs | 0 | Yes |

Its sync capacity is therefore about 300,000 writes/s. The VM waited for its host for 12 s of CPU time in each of the first two runs.

## A wrong first choice

The tag first went on `abe7ce7`, a few commits earlier, on the strength of one run of 10 s at 100,000 writes/s. That commit then lost a
node in all seven longer comparison runs: while the log copied a group's entries forward, Raft could see the copy half done. `a7d7017` is the fix.
One short run was no evidence.

## How its workloads differ

The baseline runs its own, older `bench`, whose workloads are easier:

- `peak`, `storm` and `failover` have `quiet`'s traffic, and 5 million records. `storm` pauses its load, and `failover` has only `kill` and `pause`.
- `catch-up` writes the missed history in one burst, and its consumers share their roots. There is no `real-size`.
- The writers share the consumers' process, so write p99 includes their wait for it.
- A timeout leaves no result.
