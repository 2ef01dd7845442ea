# Bringing a replica up to date

## Problem

A snapshot was one stream of all the leader's files. A wiped node voted only once it had a day of history, 123 s for 21 GB, and an interruption started again. A node that
outran the log got the same copy: with the log limited to 3 MiB, a replica that had missed 10.5 MB received 52.8 MB, all that the shard had.

## The receiver decides

The leader cannot know what a replica has. So a snapshot now holds only the sessions and names a root, and the receiver fetches the rest with the reads that
[the repair](repair.md) uses. Raft is unchanged. It always builds a second directory and renames it: replaying into the live store would leave, after a crash, contents
that are ahead of their sessions. Hard links make that copy free.

## A returning replica

One shard of 3.9 million records missed 2.1 million uniform writes, which took 279 MB of log. It received 249 MB, in 20 s and 40 CPU-s on a loaded machine, merges included.
Its two sources used 5.5 CPU-s each. Versions travel in key order under zstd, which is why they are smaller than the log.

Copying the peer's newer runs would take less CPU, but a peer's runs start at its own flush points and refer to its own older values.

## A new replica

| Option | One shard, on one machine | 10 shards, 8 cores, two peers | Per shard |
|---|--:|--:|--:|
| **Load the records at the root** | 14 s | 8 voters after 37 s, all after 70 s | 310 MB, 24 CPU-s; then all files again |
| Copy a peer's files without the undo runs | 4 s for 1.8 GB, 11 s for 2.7 GB | 5 voters after 60 s, not all after 125 s | 1,300 MB, 14 CPU-s; then only the undo runs |

Each figure is from one run. I built the first, because it is independent of the format, and expected it to be cheap in key order. It is 6 µs per key: the tree, the flush,
and merges that compress every value several times. The second became simple once expiry could replace undo runs by an empty one.

On separate machines the first was faster, because those links carried only 60 and 190 MB/s. I still made the second the default, expecting that more peers would fill the
node's network. On 12 machines it then took 117 s for 8 shards and 14.9 GB: each shard crosses one link, and the slowest decides. The time to a third voter matters more than the time to
all history, and the records lose little on a fast network. So files are now used for the state only up to 256 MiB, where they save the second pass. The price is that a large shard's history
arrives later by the time of the load, and needs space beside the loaded state.

On 6 machines with live writes, a wiped node with 8 shards (14.5 GB) then voted in all of them after 49 s, with a write p99 of 35 to 56 ms meanwhile. **Its history was half done after 220 s.** Four
copies at once brought its disk of 24 GB below twice the reserve, and all four were discarded together, several times. A repair that has run out of space now runs alone; that was not measured.

The runs with two peers showed two faults, which were fixed afterwards. Half of the shards had picked the slow link at random, and all of them finished at the end; a node now copies two shards per peer, and
the next takes whichever peer is free. And the history of the first eight shards took the network from the state of the last two; it now waits, and a node receives 16 snapshots at once.

For 11 shards on 8 cores, the floor of the records is 33 s of CPU, of which the merges are a third. That of the history is 20 GB over the node's network, 80 s at the 250 MB/s of those machines.

## Reaching the network's limit

Three causes remained. The figures are for real-size shards, one run each.

| Cause | Change | Before | After |
|---|---|--:|--:|
| The records went through the writer, the flush and the merges | They are written once, as a base run, while a streaming builder writes the checkpoint | 24 CPU-s per shard | 8 |
| Over half of a replica's files are tree nodes, mostly obsolete | Only runs travel. The same builder computes their tree in 4.4 CPU-s, and the last change sets are replayed | 1.8 GB | 0.74 GB |
| **Peers took turns, page by page** | Each query goes to the peer with the least expected delay, from its measured throughput and its running queries | 8 voters after 122 s | 25 s |

I had fixed the first two and still measured 122 s, with both the receiver and one source nearly idle. The other source, whose host took half of its cores, sent 11 MB/s, and every shard waited for its turns.
That probably also explains the 49 and 117 s above. The 25 s were on other machines, without such a peer, so only a package test shows that one is avoided.

In that run each source's link carried 65–75 MB/s, and a plain TCP stream no more. The state, 2.9 GB, and the history, 8.5 GB, arrived at 128 MB/s throughout, except for twice 9 s in which all four running copies computed their trees.
All history was there after 107 s. At 250 MB/s the floor is 12 s for the voters and 46 s for the history.

On 6 machines the voters took 25 s again, and the history 125 s. Those links carried 50–55 MB/s each and 160 together. A shard's runs come from one peer, so the last copies each ran on a single link, for 35 s.
Spreading them is not possible, since replicas' files differ.

| Rejected | Why |
|---|---|
| Vote on the log alone, before the state | Safe, and it restores a quorum's slack at once, but it is no third copy |
| Take the state from the peer's base and forward runs, which the history needs anyway | 800 MB per shard against 360, so the third vote comes twice as late, for a fifth less in all |
| Save the progress every 256 MiB | Each part is a run, and they would be merged. A crash now loses up to 1 GiB of records per shard; any other interruption loses nothing |

**A returning replica**, with the log limited to 32 MiB and 1.5 million records, missed 1,009,000 writes, which took 213 MB of log. It received 97 MB of change sets and 11 MB of log, 0.50 times as much.
When it was killed halfway, the two attempts received 119 MB together.

**Repairs in the full-size run** were not caused by its 30 s outage, as I had assumed. They began 7 minutes earlier. When most writers had finished the bulk load the mean rate fell, the last shards counted as hot,
and placement moved nine replicas to nodes with too little space for two copies. The mean against which replicas are balanced now falls over minutes.

## Thirteen replicas on four cores

[A wiped node](cluster-slice.md#an-eighth-of-the-full-size) took 66 s to vote, against a target of 20. I expected a limit or a wait, and found none: a node receives 16 snapshots at once, and the records are not paced.

**It is the receiver's CPU.** One real-size shard with TLS took 21.5 s on 4 cores that three nodes and the load shared, in one run. The receiver used 0.63 cores in a profile of 8 s, so about 12 CPU-s in all, against 8 measured earlier.
Thirteen shards are 100 to 160 CPU-s. That is 26 to 39 s on four idle cores, and 45 to 70 s beside the live writes and a user-space tunnel. Their 4.7 GB also take 19 s at 250 MB/s.

| Part of the receiver's CPU | Share |
|---|--:|
| Compressing and writing the values | 24% |
| Decompressing the pages | 19% |
| Building the tree | 18% |
| Hashing the values | 6% |

No part gives a factor of three, so nothing was changed. The target needs about 8 free cores, or a rebuild that is spread over the zone's other nodes.

**The history stopped at the reserve.** Those file systems report 252 GB, so the reserve has its maximum of 4 GiB. A copy stops below twice that plus the largest shard's live data, which leaves about 14 of their 24 GB.
A rebuilt replica took 1.0 GB, and its loaded state stays until the copy is complete. A lower threshold would leave the node in the state in which it releases log entries, so it was kept.

## Partial history

A replica that lacks old roots cannot tell them from expired ones, so it answers `unavailable`. That is done in the store, where no reader can forget it. The marker is an empty file
in the directory, so it is installed and removed by the same renames as the data.

That did not suffice. In the next full-size run 157 moves began exactly five minutes after the load had, and 49 copies failed for lack of disk. The mean was one of each shard's lowest rate in five minutes,
and most shards had paused at some point. It is now the peak of the current mean. A simulated cluster of that shape made 144 moves before and none after; the full size was not repeated.

## The choice of a transfer, and its disk space

The figures are those of commit `8e7ec58`.

A replica needs a snapshot if the leader's log no longer reaches it. It first flushes the roots in its own log. The snapshot holds the sessions and idempotency keys, and names a root. The
replica fetches the contents into `shards/NNNN.fetch`. Change sets and records come in compressed pages from whichever other replica is answering fastest, and it checks the hash of every root.

| Replica | Fetches | Afterwards |
|---|---|---|
| Returning, and a peer still has its last root | The change sets that it missed | It has all history |
| Otherwise, if a peer is intact and its files without the undo runs have up to 256 MiB | Those files, and the undo runs if they are small; then the remaining change sets | It votes and serves. Without the undo runs its history is partial |
| Otherwise | The records at that root, which it writes as a base run and a checkpoint | It votes and serves, with partial history |

Except in a rebuild, the replica deletes what it has fetched for one of the first two rows, and continues with the next, if that fills the disk. A returning replica also does
so below the disk reserve, once it has written more than the size of the records at the root that it has reached.
A finished replay is deleted below the reserve too, if it exceeds the replica's old records and most of the old files are history, which the last row frees. An upper bound for the new records and their tree must then be smaller than the files that they replace, and fit in the replay's space plus its share of the free space.
Returning replicas whose records fill the disk together fetch them again one at a time. Smaller replays of many shards can still fill the disk (tnode-3).

A replica with partial history copies the runs of an intact replica, within `--repair-rate`, computes their tree, replays the later change sets, and then switches to that copy. Until then it answers
`unavailable` for a root that it lacks, never `resnapshot`. `status` counts the shard as under-replicated, and the replica leads only if no intact one can.

Each step continues where it stopped, after a failure of a peer or a restart; a crash repeats at most one file, or 1 GiB of a shard's records. A node sends at most 8 snapshots at a time, receives at most 16, and copies at most 2 from one peer. History waits while any state is in transit.
