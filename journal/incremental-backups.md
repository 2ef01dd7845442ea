# Incremental, partial and S3 backups

Options without figures were rejected by reasoning and not built.

## Problem

Every backup was full and local, and one unavailable shard failed it (stress-2). A diff is already the net change between two roots, in key order, so an increment is a diff written to a file.

**Merging a chain by key gives each shard's root in the last manifest. A backup exists once its manifest does.**

| Question | Options | Choice |
|---|---|---|
| A parent's root has expired, or a recovery has lost it | Fail, or write that shard in full | In full. A hold then only saves cost, and no schedule breaks |
| A parent's file is missing | Start a new chain, or fail | Fail. The operator believes that the earlier backups exist |
| How to restore a chain | Apply the links in turn, or merge them | Merge. Each key is written once and never overwritten, so a restore stays repeatable, and `verify` is the same merge |
| How a partial backup shows | A line of output, or a refusal | `verify` and `restore` refuse it without `--allow-partial`, since scripts read only the exit code |
| Two runs at one S3 prefix | A lock object, or a run ID in the names and `If-None-Match` on the manifest | The run ID. A lock would outlive a killed run |
| How to read | One stream per file, or ranges | Ranges. A resumed restore has up to 1,024 files open, and a failure repeats one range |
| Expiry rules | Store them in the manifest, or only their number | The number. `create` has only the read right, and a rule names a prefix. `restore` refuses a cluster that has any |
| Credentials | The AWS chain, or static ones | Static. The chain ends at the instance metadata address, which a command should not contact unasked |

A symbolic link such as `latest` is resolved before it is stored as a parent, because the next run points it elsewhere.

## minio-go

- The part size of a stream is 528 MiB by default, for each of 16 concurrent shards. It is set to 16 MiB.
- It repeats a request whose response is lost. The manifest's second attempt then fails its own condition, so the writer compares the stored manifest with its own.
- It aborts a failed upload under the upload's context, so that context outlasts the command's by 5 s.

The tests run against SeaweedFS 4.18, through a proxy that truncates every third range, loses the manifest's response, and refuses every request from the nth on, for each n. AWS itself was not tested.

## What remains

- An increment has no root of its own, so only `verify` proves it.
- An increment is nearly a full backup once most keys have changed.
- With 16 MiB parts, a shard's file in S3 is limited to 156 GiB.
