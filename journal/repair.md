# Finding and repairing damage

## Problem

Nothing read old history unless a consumer asked for it, and any failed checksum gave up the whole replica. One flipped bit in a different file on each of
two replicas, and then a new disk in the third, stopped the shard for good: each damaged replica waited to be rebuilt from the other. `EIO` was not damage
at all, so a leader with a bad sector failed every snapshot and stayed the leader.

## Options for the repair

| Option | Why not |
|---|---|
| Fetch the bad block from a peer | The design asked for this. But replicas flush and merge at different points, so no peer has that block |
| Make the files identical, by flushing at log positions | Flushes follow each node's memory and log, and merges its load. Every future change of the layout would have to be deterministic too |
| Parity blocks in each file | Repairs a bit without a peer, but not a lost file, and not the files that exist |
| Rewrite only the damaged file, from a peer's versions | Needs a repair routine for each kind of file, and tree nodes refer to addresses within them. The layout was being replaced on the same day |
| Copy an intact replica | The fastest if there is one, and what a rebuild does. The problem was that there was none |
| **Replay the history into a new directory** | Chosen |

The replay needs three reads from a store: its roots, the versions between two roots in key order, and the records at a root. It writes through the ordinary
writer, and checks every root hash. When history moved into sorted runs, those reads were ported and the repair did not change. Its price is the CPU time
of all retained writes, about 10 µs each with the merges, so ten minutes of a core for a day of a real-size shard. Only the pages that the replica cannot read travel.

A scan stops at the first unreadable block, and another replica continues after the last version. Two replicas can still both be stuck, if each needs a
damaged block for a different root of the same span; halving the span separates them.

## What I had wrong

- **Expiry.** The oldest retained root expires while its records are being loaded. My first plan was to start some seconds later and wait for the horizon to get
  there. Freezing a view that ignores the horizon is simpler, and also lets a snapshot outlast a short retention.
- **A replica that cannot open is still a source.** A restart replays the newest files, so damage there closed both replicas. `OpenFrozen` skips the tree.
- **The leader must not rebuild such a replica yet.** It may hold the only intact copy of what the other lacks. No voter is removed until another is complete.
- **Expired roots between held ones.** Each replica keeps different ones. A repair that took its list of roots from itself asked the others for a span that ended at a root
  they had dropped, for good. The fault `bit_rot` found it. Expired roots are now skipped, so the whole gap is one change set.
- **Tests that damage "the oldest file"** became flaky with merges, which deleted it. They now look for the bytes of a known value.

## The scrub

Each pass takes half of the period, so any byte is read within one period wherever it falls in two passes. The default of 12 h reads a node of 450 GB at 21 MB/s.
It uses `O_DIRECT`: through the page cache, a node whose data fits in memory would never read its disk. It does not yield to load, since the period is a promise.

The log is scrubbed too, because an idle node keeps one file for months. Damage there cannot be repaired in place, so the node rejoins as if its disk were empty.

## Three gaps that were closed later

- **A damaged trailer.** The file has no readable metadata, so a replica that restarted could not be opened even as a source. Its name still gives its range, and its successor the root
  at its end. With that placeholder only the reads of that file fail. A missing file gets one for the gap that it leaves. A second copy of the footer would also have saved the file's own blocks, but changes the format and does not help a truncated file.
- **Idempotency runs** were not scrubbed, because they live for 14 minutes. Every lookup verified its block, so damage could not make a write apply twice, but it could stay unnoticed while
  the other copies were lost. The scrub now reads the runs that the durable state names, and damage has the replica rebuilt.
- **The gap after a held root** is one change set, which can hold the whole shard, and the replay kept all its versions in memory. It is now published in steps of bounded size, at the unused
  generations between the two roots. Their clock alone would not hide the steps, because a hold covers a range of generations. So they are stored without a hash, and never listed. A step ends
  between two keys, which makes a second replay of the gap on top of it harmless.

## Pacing, and retired files

The figures are those of commit `8e7ec58`.

On Linux the scrub reads history past the page cache, at a rate that completes each pass in half the period, and
at least 2 MiB/s, with at most a minute between the starts of two passes that end early.

A repair needs space for a second copy of the shard and
about the CPU time of its retained writes. It continues after a restart, delays the freeing of expired history while the disk is not low, and a node runs four at a time, within `--repair-rate` (512 MiB/s). Below twice the
disk reserve a repair deletes its output and starts again, alone.

A peer that reports no damage may only not have read its files yet. When a snapshot without all history replaces a replica's files, they therefore move to `shards/NNNN.retired`.
No client reads them, but the repairs of all replicas do, unless their roots had diverged. They are deleted once the node has all history again.

A node also retires its files when it leaves a shard without a successor that has verified its copy, as after a cancelled move, or before format version 3. So does a node that has lost its log, which gets new replicas.
From format version 3 on, such a node first flushes its published log entries. If its store is damaged or its disk is low, it reads their versions from the shard's nodes instead. If they cannot supply them, it flushes the entries into a new copy of its state once it has the space.
Until then it keeps the entries, logs `keeping the log entries of a removed replica`, and gets no new replica of that shard.
A node that has left the shard deletes its retired files once one of the shard's nodes has verified and sent all its files, within `--repair-rate`.

Below twice the disk reserve, the node has an intact peer verify and send all its files, and then deletes the retired files, or those that a rebuild is replacing.
