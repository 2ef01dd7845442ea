# Bounding what a restart replays

## Problem

A store opens by loading one leaf for nearly every change since its last checkpoint. With up to 256k changes, a real-size replica took 2.0 s of CPU and, cold, 1.2 GB from the disk.
A production node has 64 of them.

## Options

| Option | Replay | Cost |
|---|---|---|
| An image of the leaf hashes and a journal, with leaves that apply their changes when first read (prototype) | 0.24–0.35 s of CPU and 29–41 MB. **The log's tail still loads its leaves on top of that** | About 100 bytes per write. A third state of a leaf, which edits, eviction, checkpoints and proofs must all handle. Not built |
| The stores share a budget of changes per processor | 22k changes on average at 64 replicas on 16 cores | Per write, so it is highest when the node is busiest. Built, and replaced by the next |
| **A checkpoint every 6–12 s, if 8 MiB of nodes are dirty** | The last seconds of writes, the log's tail included | Per second, so it is highest per write when the node is nearly idle |

The log keeps 6 s of writes, and their leaves must be loaded under any design. So the image's floor is about what the periodic checkpoint reaches, and the checkpoint is one line of policy.
It is possible now because old checkpoints are no longer retained: before [runs](sorted-history.md) it would have kept 700 bytes per write for a day.

## Measurements

One real-size replica, one run each, on different machines; [the method](sorted-history.md#method) is the same.

| Changes since the checkpoint | CPU warm, s | CPU cold, s | MB from disk |
|--:|--:|--:|--:|
| 124,000 in format 1 | 2.05 | 3.15 | 1,248 |
| 132,000 with runs, Zipf | 1.25 | 1.50 | 396 |
| 44,000 | 0.85 | 1.45 | 579 |
| 7,000 | 0.27 | 0.56 | 343 |
| 5,500, with a prefetch only after the eighth read of a chunk | | 0.74 | 195 |

The machines read ahead 8 MiB, which is most of the last row: its nodes are about 100 MB.

At the user's 586 writes/s per shard the period is about 6,000 changes. The shard then writes 1,400–1,550 bytes per write instead of 1,150, and takes 16–17 µs of CPU instead of 13.5–15.
For a node of 64 replicas that is about 0.1 core. A benchmark that writes a day in minutes does not pay it.

## Open

- Cold restarts are bound by the disk; [restart-time.md](restart-time.md#real-size-replicas-a-timeline) has their timeline.
- A store without writes takes no periodic checkpoint, so it replays its last few seconds at every restart.
