# One protocol version, and migration at start

It replaces [the switch in a running cluster](format-upgrade.md).

## The problem

Each of three formats could run beside the others. 81 lines named a version, and each was a second behaviour that the fault tests had to cover again. They did not:
five known issues existed only in mixed clusters, one of them a loss (storage-1), and none could be fixed, because the faulty half was a released program.

Version 4 therefore needs a full stop. Readers of stored data stay, and so does every test of an *entry's or state's* version: replicas replay old entries from different indexes, and would diverge otherwise.

## Refusing another version

Releases 1 to 3 ignore unknown headers and fields, so a header alone protects only one direction.

| Option | Verdict |
|---|---|
| The client compares `Topology.format_version` | Covers the first contact. A later stream can still reach an old node of the same cluster, which would ignore a read's slot |
| Send the cluster ID twice, which old nodes refuse on streams | An accident of their code, and unary calls still pass |
| Rename the services | Works, but changes every Go identifier |
| **Move the services to other protobuf packages** (`rootdiff.peer.v2`, `rootdiff.routed.v1`), and add `rootdiff-protocol` to every call | Chosen. The Go names stay. The header lets a later release accept two versions without another rename |

`Groups` is public and keeps its name, so the Go client calls it as `RoutedGroups`. Otherwise an old node of another cluster would still grant it leases (cons-5).

The refusal is `invalid_argument`, which ends an old client's call at once. The first idea was `condition_failed`, on which an old node exits with the message. But then the first node
that an operator upgrades by habit would end all the others, and so would a new cluster at a reused address. Now the old majority keeps serving, and both sides log the cause.

An old node checks the token before it looks up the service, so its `unauthenticated` looked like a revocation. cons-5 had called that unfixable. The new node marks its own refusal instead, and an unmarked one is `unavailable`.

## Keeping old programs out of a migrated directory

An unknown version in the membership file stops them, but two releases then advise emptying the directory (K3). A regular file named `placement` stops all three earlier, with `not a directory`.

| Way to put a file in the directory's place | Verdict |
|---|---|
| Rename, then create | After a crash between them, an old program finds no identity, joins as an empty node and moves its log aside |
| Make `LOCK` a directory | No unsafe state, but the message blames another node, and invites deleting the guard |
| **Create the file `cluster`, and exchange the two entries** | Chosen. One system call on Linux and macOS. A filesystem without it gets an error with the manual rename |

The guard is empty, so it needs no free block.

## Migrating the metadata

The design had the first leader compute one entry with the converted holds and groups. The consumer table may have 256 MiB and an entry 14 MiB, so the entry carries only the time,
and each replica converts its own records at that index. The leader object starts after that entry, so no request ever sees old metadata. That also replaced the flag for copies from which 0.1.0 had dropped the holds:
a copy in an earlier format is never confirmed, so nothing expires by it, and the entry advances the holds' version, so the next delta carries them.

## Evidence

`TestUpgradeFromReleases` builds the three releases, and upgrades each after a kill under load, during a move, a repair and a partial upgrade, and through 15 kills of the starting nodes.
The directory's migration is also interrupted before each filesystem operation.
