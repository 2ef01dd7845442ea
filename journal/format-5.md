# Format 5

## The problem

1f3fee5a was released with format 4, while later work still changed that format as if it were unreleased. Its log entries may be SIMD blocks, and its metadata has sites, standby replicas and further fields of leases.
The protocol changed too: pages can be bundles, and a heartbeat names a run. Both programs said "4", so they would have accepted each other. A node of 1f3fee5a would have dropped the fields that it does not know from its copy of the metadata.

## Options

| Option | Verdict |
|---|---|
| Raise only the protocol version | Nodes no longer mix, but 1f3fee5a would still start on a newer directory, and take standby replicas for ordinary ones |
| **Raise the one version of format and protocol** | Chosen. The refusals of [one protocol version](one-protocol-version.md) need no new code, and 1f3fee5a refuses the `membership` file |

## What raising the number alone would have done

The migration ran whenever the metadata's format was not the latest. It rebuilds all groups and slots from the consumer records of formats 1 to 3, which format 4 no longer has.
So it would have deleted every stored cursor and every slot of a hold. `needsConversion` now limits it to a step across version 4, for the log and for a forced recovery. The entry from 4 to 5 changes only the number.

`localcluster` named the protocol version in its `Admin` calls, so it could not start nodes of 1f3fee5a. It now calls as a plain gRPC client does.

## Tests

`testdata/v4.zip` was written by 1f3fee5a's own generator. `TestUpgradeFromReleases/format_4` builds that commit, and upgrades real processes after kills under load, during a move and during a repair.
It checks both directions of the refusal, holds, stored cursors, an undo file, a past second, an expiry rule and a backup chain.
