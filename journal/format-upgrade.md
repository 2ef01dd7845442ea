# Switching the format version in a running cluster

Version 2 adds files, log entries and peer messages that 0.1.0 rejects or would apply differently. 0.1.0 has no handshake that names a version, and cannot be changed.
It does refuse a membership file whose first byte is not 1, exits on `condition_failed` from a join or a heartbeat, keeps unknown fields in the heartbeats that it forwards,
and drops unknown top-level fields of the metadata when it leads.

| Option | Verdict |
|---|---|
| An operator's command finalizes the upgrade | A forgotten command leaves the cluster on the slow format for good. Leaving one node on the old release gives the same trial period |
| Store each node's support, and switch when all have it | A dead node may have been rolled back since |
| Switch when all live heartbeats report support | A node can report, restart with 0.1.0 before it has saved the switch, and apply version 2 entries |
| **Two steps: every node first stores a version 2 membership file, and reports that** | Chosen. It costs one more round of heartbeats |

Neither of the rejected options was built. A metadata leader on 0.1.0 drops the announcement of the first step, which is harmless: it is itself a node without support.

One gap remains. 0.1.0 on a disk image from before the upgrade starts, and runs until its first heartbeat is refused. Such a disk has no current sync marker, so its replicas are
in recovery meanwhile, and it refuses version 2 entries.

The message of 0.1.0 on a version 2 membership file advises emptying the data directory. That cannot be corrected from here, so the manual says to ignore it.

`TestUpgradeFromRelease` builds the released commit and upgrades three nodes under the promise check, with the metadata leader first and last. In its first run, on a
busy machine, the slowest write of the two procedures took 206 ms and none failed.

## An independent check of the upgrade to version 4

A model that wrote none of the migration upgraded real builds of 8618c2c, 46be621 and 8e7ec58 to 2322dd9a by the changelog's steps. The existing tests use plain gRPC without TLS, and continue no file.
So this check used only the command line and HTTPS, on three nodes with 6 shards and about 15,000 keys, against a model of the contents.

**Before the stop,** the old release made 1 MiB values, binary and 4 KiB keys, deletes, a second epoch, idempotency keys, five tokens (one revoked), holds, groups with stored, own and unconfirmed cursors, `follow` files,
exports, an interrupted export and import, an undo file, a proof and a backup. It saved cursors of whole roots, of the middle of snapshots, of a range read, and of filters from 2 bytes to 20 KB.
0.1.0 has no groups, holds, range reads or undo. Only the last three runs below had the groups with own and unconfirmed cursors.

**After it,** each cursor had to give the exact diff with its old values. That was repeated after two nodes had been wiped and rebuilt in turn (with three replicas), and all had been killed.
The old backup, and an increment on top of it, had to restore to the same roots.

| Stop | Releases | Result (one run each) |
|---|---|---|
| Clean | All three | Whole, except for the group cursors of 46be621 (below); healthy about 1 s after the start |
| Killed under load, then 10 kills of the starting nodes | All three | Whole; healthy after 1.4 to 1.9 s |
| The same, with the markers deleted | 46be621; 8e7ec58 with one replica | Whole. One replica needs `confirm-disk --marker-deleted` |
| Killed under load; one node stays down | 8e7ec58 | Nothing serves until `confirm-disk`, as the changelog says; then whole |

Old data commands are refused with the protocol version. Old `status` and `token list` still work, since `Admin` is a public service.

Groups of 46be621 began with new snapshots after a clean stop. A restart with 46be621 itself did the same, and neither release did after a wait of 15 s before the stop.
So that is [group4-2](bugs/group4-2-clean-stop-lost-stored-cursors.md), and the changelog now has the wait.

**One bug.** `verify` reported a mismatch for the two files of a group that had continued them, in 3 of 3 runs. The members had exchanged shards, and the second file's old snapshot, which has no `version`,
replaced the first file's new changes. Lines of `follow` without the field now precede all that have one. The value 0 is not treated that way, since an upgraded cluster has it for a shard that was never written.
Test: `TestFollowLinesWithoutAVersionPrecedeThoseWithOne`.

### Programs of 8e7ec58

| Compared | Result |
|---|---|
| `apidiff` of `client`, `mirror` and `tree` | No incompatible change |
| `buf breaking` | Only `Replica`, `Push`, the heartbeats of `Groups`, and the peer protocol |
| Every command's flags, types and defaults; live metric names and labels; JSON fields of `status` and the three lists | Nothing removed or changed |
| The old billing example and its tests, with SQLite | Pass |
| The old TypeScript examples and the commands of the old `api.md` | 32 of 34 tests pass. One expects an event for a write outside its prefix, which has a step. One looks for `/v1/follow` in the requests of the current demo page |
| The old `test/cli`, without the tests that call removed internal functions | 82 pass and 33 fail. Most of those read the old undo log or share an output file |

The old tests found more than the comparison of interfaces, which cannot see an exit code or a meaning. With a reading of the two manuals, they gave the changelog these missing steps: the manifest's version, two exit codes,
an undo that keeps a key that was set back by hand, the limit on operations, the share of a bulk writer, a member's 5 minutes, old confirmations, and a file whose first batch is cut short.
Left without a step: `follow --name` into a closed pipe now ends at its next write instead of at once.

### restore-6 stays

0.1.0 expired history by deleting files, and later formats must first copy a shard's live data. Accepting writes in that space would trade a refusal that ends when the operator frees space for a disk that can never expire.
A real fix is an expiry that copies a shard in parts, which was not built. The changelog now states the space that always suffices: the reserve (5%, at most 4 GiB) and the bound on expiry's part (25%, at most 4 GiB).
