# The PostgreSQL sink

## Problem

Keeping a table equal to the store took a program with a cursor swap, a group, and code for resnapshots. `sink postgres` should do it without code, at 100,000 changes a second or the database's own limit.

## One statement per batch

| Option | Result |
|---|---|
| A transaction with `COPY` into the table or a staging table | Not built. A sink that is paused inside `COPY` holds row locks, and is not idle, so `idle_in_transaction_session_timeout` does not free its successor |
| A transaction of a swap, an upsert and a delete | Four round trips, and a paused sink blocks its successor for the 2 s of that timeout |
| **One statement with arrays, whose writes depend on the swap** | One round trip. The server has all input before it takes a row lock |

Only a batch with a record that the table refuses takes a transaction. It [tries ever smaller parts](bugs/tlang-4-rejections-block-a-shard.md) of its records under savepoints, so a unique index on the value is judged against the records that were accepted before.
The stale row of a rejected key is deleted: an old value that looks current is worse than a missing one that is listed.

## Reconciliation without a shard column

`ReadCopy` lists one shard in key order, but the table has only `key` and `value`, and SQL cannot compute XXH64.

| Option | Cost |
|---|---|
| A column `shard` with an index | A second index on every insert, a change to the user's table, and an update of every row after a restore to another shard count |
| A scan for each shard | 512 scans |
| **One scan for all shards, into a temporary file** | Nothing outside a reconciliation. The file must be known to be current |

A reconciliation delivers in key order, so a shard's part of the file stays valid after the last key delivered. Any reload of the cursors discards the file, since another process may have written.
Keeping it for the shards with an unchanged cursor was rejected: "no cursor" recurs after `--force`, with other rows.

## Speed

`go test -tags postgres ./test/sink -run '^$' -bench Sink -benchtime 1x` moves a million records of 300 bytes in 512 shards. The node, the sink and PostgreSQL 15 with default settings shared **two** cores of a busy machine.

| Rows a second | Snapshot | Updates | `COPY`, 8 connections |
|---|--:|--:|--:|
| Every put with `ON CONFLICT` | 83,000; 75,000 | 71,000; 61,000 | 170,000; 134,000 |
| Adds as plain inserts | 102,000; 103,000 | 78,000; 69,000 | 187,000; 153,000 |

The sink's times include its start, and the CPU time of the node. An add whose row exists fails, and takes the slow path as an upsert.

### The limit

Five runs on **six** cores of a busy machine with a shared disk, with the table that the sink creates:

| Per row | Thousands a second | PostgreSQL's CPU, µs | Sink's | Node's | Database's log, bytes |
|---|--:|--:|--:|--:|--:|
| `COPY` | 181, 165, 176, 217, 218 | 10.2–13.3 | | | 424 |
| Snapshot | 125, 147, 124, 178, 155 | 12.2–14.8 | 3.6–4.4 | 4.8–7.5 | 474 |
| Update | 81, 78, 82, 106, 102 | 24.5–30.3 | 4.2–5.1 | 3.0–4.3 | 1,008 |

On 15 cores, beside other tests, three more runs gave 99, 86 and 109 for updates, 170, 151 and 158 for snapshots, and 186, 195 and 238 for `COPY`.

On six, the target of 100,000 updates was met in two runs of five. An update writes 2.4 times the log of a copied row, and both phases wrote 70 to 110 MB of log a second. In samples of `pg_stat_activity` during the updates,
about half of the connections waited for the log, a third ran, and a tenth were idle. The database is the limit; the sink takes an eighth of the CPU time. A batch has about 2,000 rows, so joining the batches of several shards was not tried.

| Option | Thousands of updates a second | PostgreSQL's CPU, µs | Result |
|---|--:|--:|---|
| `UPDATE … FROM`, which misses an absent row | 110 | 25.8 | Wrong after a rejection |
| The same, with an upsert of the absent rows | 93, 91, 68 | 28.9–32.9 | 6% less log, and no gain. On an analyzed table of one row, its generic plan compares every row with every change |
| 4 connections; 24 | 70; 75 | 29.9; 34.8 | With 24, half wait for `WALInsert` or `BufferContent` |
| `synchronous_commit = off` | 85 | 30.4 | No gain |
| `shared_buffers = 1GB`, `wal_buffers = 64MB`, `max_wal_size = 4GB` | 116 | 29.6 | The waits for log buffers end. This is the user's setting |

Each figure is one run, and the disk's load varies more than most options do. The wrong guess was the statement's shape. The real gain was on a user's table, where [each batch scanned every row](bugs/sink-1-deletions-ignore-the-index.md):
the database's time per update fell from 433 µs to 28.7–30.0 (three runs). With the disk saturated by other work, that was 7,200 against 51,000–61,000 a second, beside 102,000–130,000 for `COPY`.

## What the tests found

The first version exited when the database crashed just after its start, because an error of the first `LoadCursors` ends `Follow`. The sink now retries that itself.

## Other writers

An edit by another role is outside the promise, as for every consumer's copy: a diff leads from one root to another, and assumes that the copy equals the first. A trigger that refuses other writers would be a second
permission system, which the table's owner can disable too. A periodic comparison scans the whole table, and still leaves a window. The manual therefore names the condition, the rights that enforce it, and `--force`.
