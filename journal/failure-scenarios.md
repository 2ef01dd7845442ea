# Failure scenarios on real clusters

Package tests show each failure against fakes. These suites show them on real processes, through the public
interfaces only. They were written by someone who had not written the system.

```sh
go test -tags cluster ./test/scenarios    # 53 s at a load average of 120 to 190 on 32 cores
sudo go test -tags netns ./test/netns     # about 6 minutes; -partition-duration shortens it
```

A model records acknowledged writes. Every replica's root, snapshot and diff, and every consumer's copy, is compared with
a root that is built from scratch. Half of the background writes go to keys that are written once, because an overwrite
would hide a loss. The only times asserted are promises: 2 s from healing to the latest root, and no expiry before the retention.

## A full disk

The first design refused writes on a leader below its reserve, handed over its leaderships, and exited on `ENOSPC`. It had
no test. On 1 GiB ext4 images it failed in three ways:

| Situation | Failure | Cause |
|---|---|---|
| The leader is below the reserve and both followers have space | A write failed with `disk_full` | The refusal began before the handover, and the client takes it as final |
| That node then follows | It exited in a log append | A follower appends whatever the leader accepts |
| Both followers have no space | Both exited, and clients got `unavailable` for a minute | The leader knew only its own disk |

Options for `ENOSPC`:

| Option | Verdict |
|---|---|
| Exit, and let the supervisor restart | Measured above. It loses the quorum, reads included, and the error names no cause |
| A ballast file that is deleted on `ENOSPC` | Not built. It costs space on every node, and whatever filled the disk takes the ballast too |
| Drop appends on a follower below the reserve | Not built. With all nodes low, no leader could commit its first entry, so reads and expiry would stop |
| **Repeat the write until there is space** | Chosen. Replication already treats a slow disk correctly: it acknowledges nothing and avoids leadership |

A failed fsync is still fatal, because the kernel may have dropped the pages. A waiting node stayed at 54 MiB of resident
memory while its peers took 330 MB of writes.

A node below its reserve, or with a waiting write, hands over its leaderships and tells its shard peers once a second. A report
lasts 3 s. **A shard refuses writes only if the nodes with space are not a majority.** Nodes with space send nothing. The
metadata group would have been the obvious carrier, but it cannot commit when the disks are full.

The first version of this failed with all three nodes below the reserve: one write ended as `outcome_unknown`. It was in
flight during a handover, and its retry was refused with `disk_full`, which says nothing about the first attempt. The
client now marks such a retry (`may_be_applied`), and it is admitted into the reserve. The send window bounds those.

That change caused the next failure, in one run of two: with both followers out of space, a client got `unavailable` for a
minute. The shard had lost its leader, no vote could be stored, and the marked retry at the head of the client's queue
got `not_leader` each time. A report now says whether the reserve is used up too, and then retries also get `disk_full`.

Limits:

- A lone full node keeps following until it has no space at all. It then cannot compact or log the removal of a replica, so
  the space must come from outside: grow the filesystem, or empty the directory and let it rebuild.
- If a quorum goes from enough space to none between two checks, the writes in flight wait, and end as `outcome_unknown`
  if their deadline comes first.
- A voter that is down counts against the quorum too, after 2 s of silence; see [library-review.md](library-review.md).

## Other failures

| Failure | Cause | Change |
|---|---|---|
| In one run of four, a diff page of 100 changes read 50,479 change entries | When a root lies inside a segment, the segment's index also holds changes outside the diff. The search for the next relevant one was unbounded, and every page repeated it | After 64 skipped entries the source yields a placeholder, and continues only when the merge reaches it. A deterministic case fell from 5,010 entries to under 256 |
| With a rebooted and a dead node, `status` said whom the shards waited for, but not what to do | No message named the override | `status` names `node confirm-disk` |
| A cluster failed to start with "address already in use", once in about 30 parallel starts | Probably a process that was forked during the port probe and held the listener until its `exec`; not reproduced | The probe shuts its socket down before closing it |
| `TestMemoryStaysNearBudgets` failed on two busy cores: the trees reached five times their budget | Dirty nodes are dropped only after a checkpoint, and a write waited for a slow flush only if *unflushed* data was over its budget | It also waits if the trees exceed three times theirs. A variant with 20 ms per fsync failed before the change and passes after it, in one run each |
| Another shard's *cursor* got `invalid_argument` where the test expected `resnapshot` | The test was wrong: that is the documented answer. Another shard's *root* gets `resnapshot` | The test asserts both |

**Independent check of the changed cursor assertion (Claude, a model that did not write it): as strict as the promise.** The promise is an
explicit refusal, and never a silent start from the current root. The test requires one exact code for each input through the Go client,
gRPC and HTTP, and another shard's root still requires `resnapshot`. `invalid_argument` is the safer answer to another shard's cursor:
`resnapshot` would make a consumer that allows it discard a correct copy and hide its own bug. `Follow` was not tested with such a cursor;
it is now, and refuses it before any batch.

No test found a lost write, a wrong diff, or a position that went back. The fault scenarios also pass with nodes built by `GOFLAGS=-race`.

Two suspicions were wrong. The write gap after `SIGKILL` is no longer larger behind the proxies, which now refuse connections
for a dead node: 32 to 69 ms with them and 33 to 200 ms without, in six kills each. And clients refresh the relay list only
after a failure, but the smallest list has 8 relays, which covers 3,200 subscribers. Beyond that, connected clients do not move to new relays.

## Measurements

All on a machine that was busy with other work. The five-minute partitions ran twice.

| Case | Result |
|---|---|
| Latest root after five minutes of dropped packets, one node and its subscribers cut off | 30 to 591 ms |
| The same with everyone cut off, including elections and new writes | 191 to 517 ms |
| Latest root in any scenario behind the proxies, or after a leader stopped before its doorbell | At most 882 ms |
| Retention 2 s, 245 MB of overwrites per 15 s: peak in the second and third period | Segments 124 and 115 MB, log 202 and 202 MB, heap 96 and 106 MB |
| 3,000 consumers from 30 old roots, with two restarts (`-storm-consumers 3000`) | No resnapshot, no failed write, every node below 1 GiB |

## What the tests do not show

- Roots are seconds old, not hours: their age is in writes, flushes and checkpoints.
- `catch-up-blocks-writes` asserts the cost of a page and that writes progress. Latency is a benchmark's subject.
- `reconnect-storm` runs 300 consumers by default, and does not measure how retries spread.
- `endless-rebuild` rebuilds over a slow link under writes, but stays below the log size that forces truncation.
  `internal/replication/multiraft` tests that with a small limit.
- `hot-fan-out`, `diff-slot-hog`, `failed-fsync`, `expiry-during-diff`, `gc-races-writes`, `prune-after-replay`, `unreadable-node`
  and `order-dependent-root` have package tests only. `restore-rewinds` is in `test/cli`.
