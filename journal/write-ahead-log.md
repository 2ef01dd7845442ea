# One write-ahead log per node

## Problem

A node hosts about 300 Raft groups and writes up to 20,000 entries and 150 MB a second. A log per group would need 300
fsyncs where one suffices. A quiet write waits for one fsync, so its latency matters too. A thousand idle nodes must fit on
one machine. After a restart the log has to say whether it holds everything it ever acknowledged, because a node that
forgot a vote or an entry can lose a committed write.

Figures are from a shared 32-core virtual machine with ext4.

## Making a write durable

`experiments/fsync-latency` alternates five methods, 2,000 writes of 400 bytes each (4 KiB with `O_DIRECT`). Three runs,
in µs; the first run was slower for every method.

| Method | p50 | p99 |
|---|---|---|
| Append, `fdatasync` | 254, 188, 189 | 1130, 436, 457 |
| `fallocate`, `fdatasync` | 192, 127, 127 | 931, 339, 373 |
| **Prewritten, `fdatasync`** | 201, 131, 132 | 845, 242, 261 |
| Prewritten, `O_DSYNC` | 212, 130, 137 | 872, 249, 258 |
| Prewritten, `O_DIRECT` and `O_DSYNC` | 186, 123, 124 | 810, 246, 248 |

Prewriting saves about 57 µs at the median and 190 µs at p99 against appending. `fallocate` matches its median, because
nine writes in ten stay in a block that is already written, but not its tail. `O_DIRECT` gains 8 µs more. That does not
pay for aligned buffers, padding, reads that miss the page cache, and bypassing `vfs` with its crash simulation.

Zero-filling doubles the bytes written, so only files up to 4 MiB get it. Larger ones appear under heavy load and are
prewritten by being recycled. Capacity follows the mean frame size, which needs no clock. The next file is prepared in
the background once the active one is half full; if it is late, the active file grows and no write waits.

## Why not Pebble's `record`

It was the plan. Reading its source (v2.1.7) ruled it out; it was not benchmarked.

- It cuts records into chunks at 32 KiB block boundaries. An entry is then not contiguous, and the reader is sequential.
  We read single old entries with one `pread`.
- `LogWriter` always starts a goroutine, so a simulation cannot drive the sync. The plain `Writer` has no recyclable format.
- Recycled files are told apart by a 32-bit log number. That does not distinguish two histories after a restore.

Our framing is about 100 lines. With one frame per fsync, only the last frame can be torn, and any valid header after an
invalid frame proves damage, whichever unsynced blocks survived.

## The marker

| Option | Why it fails |
|---|---|
| Lineage and sequence number | A restored copy that runs on reaches the same number with other content. Hence the checksum chain. |
| "The log contains the marker's frame" | A stale marker (the node once ran with another marker path) vouches for every later copy. The marker must name the last frame or the one before. |
| Leaving a mismatched marker alone | After a restored copy has voted, putting the original directory back would match it again. Open erases it. |

These were found by reasoning, and each is a case in `TestScenarioWipedFollower`.

## Results

| Load (three runs) | Result |
|---|---|
| One 300-byte entry at a time | p50 114, 111, 119 µs |
| 7,500-byte entries, one log | 1,645, 1,626, 1,585 MB/s |
| The same, five processes on one disk (one run, 3 s) | 571–585 MB/s each, p99 15–17 ms |
| Recovery of 1 GiB, warm page cache | 0.83, 0.99, 0.50 s |

The throughput exceeds the 0.8–1.1 GB/s measured earlier for this disk. The runs are short and overwrite recycled
files, so the host probably caches them. They show that the code is not the limit at 150 MB/s, not what a disk sustains.
Recovery from a cold cache was not measured.

## Failures

- **A lost directory.** 40 crash schedules passed; of 1,500, seven recovered an empty log. An interrupted Open had created a parent
  directory without syncing it, and the next Open saw that it existed and skipped the sync. Fixed; 3,000 schedules pass.
- **A discarded frame that returns.** This was the first guess for the failure above, and wrong. A direct test showed it to be
  possible all the same: two frames at one offset share their first 16 bytes, so a torn write of the second can complete the
  first. Recovery now erases the torn header.
- **A failed fsync, then a restart.** Linux marks the pages clean, so the frame is readable, a new fsync does nothing, and a power loss
  removes it. Recovery writes the last frame again. MemFS does not model this, so the test checks the operations.

## Known limit

Files are released oldest first, so one group that cannot truncate, as during a slow rebuild, holds them all. Copying its
entries forward must be atomic, because an entry record discards its successors. The copy shares a frame with live writes and
is capped at 64 MiB. Copying in pieces would need a "move" record and an index whose positions are not ordered; it is not built.

## `ManualSync`

It starts no goroutines, and the caller runs each sync. The crash schedules use it to stop the log at an exact filesystem
operation. It is off by default because a node must keep working during an fsync.

## Sizes, and the benchmarks of the finished log

The figures are those of commit `8e7ec58`.

The first file is 256 KiB. Capacity then follows the load, from 256 KiB to 16 MiB, or to 1/16 of a longer log and at most 64 MiB. Files up to 4 MiB are filled with
zeros before use. Up to 8 released files are kept for reuse, so a node that has been busy may hold 512 MiB of free files.

The oldest file is released once no group has an entry in it. The log reports groups with entries far
behind its end, and the node truncates them. If the groups in the oldest file are small, the log appends their entries
again instead: at most 1/16 of the log's length, and at most 4 MiB (64 MiB once the log exceeds 1.5 GiB). A larger group that
cannot be truncated keeps all later files on disk.

| Entries | Are kept |
|---|---|
| Not yet flushed by the shard | Always, also on a full disk: a replica that has stopped serving keeps them until it is repaired or rebuilt. A shard is asked to flush when they are 6 s of writes behind the end of the log, at the mean rate of the last 18 s, but at least 128 MiB and at most 512. The distance is up to a quarter shorter by shard, which spreads the flushes |
| Missing on an absent or lagging replica | Until the node's log reaches 4 GiB. That replica then needs a snapshot |
| Needed after a snapshot in progress | Until its receiver has caught up or has been silent for 30 s, the shard's entries reach 4 GiB, or the node's log reaches 64 GiB |

A node with less than twice its disk reserve free keeps nothing beyond that distance for other replicas.

A restart reads the last 256 MiB of the log, and only the indexes of older files.

After a failed write, `fdatasync` or entry read, the log refuses all further writes until it is opened again. The node verifies all frames within a minute of its start and then twice per
`--scrub-period`, by path and past the page cache. It writes a deleted or damaged file again if its open descriptor still reads intact frames; writes wait for that copy.
Otherwise it appends the live entries of that file and its predecessors again, and releases them. Those entries must be in memory or intact, and at most 512 MiB, or 64 MiB of one group.
After other damage, or damage that an entry read finds, it deletes the file's index and opens the log again, which then finds the damage too.

32-core AMD EPYC virtual machine, ext4, three runs each:
`go test ./internal/storage/raftlog -run '^$' -bench Append -benchtime 3s`, and `-bench Recover -benchtime 1x`. The log is created in `TMPDIR`.

| Load | Result |
|---|---|
| One 300-byte entry at a time | p50 111–119 µs, p99 208–238 µs |
| 7,500-byte entries, 300 groups, 512 in flight | 1.58–1.64 GB/s, p99 4.9–5.4 ms |
| Recovery of 4 GiB from the page cache | 0.19–0.23 s; 1.25–1.34 s without indexes |
