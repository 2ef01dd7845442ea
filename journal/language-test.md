# Test of the packages and the PostgreSQL sink

A model that wrote none of the code ran this test at c62dd9c6. The programs came from the manuals, with both packages built and installed outside the checkout; the consumers were the manuals' code,
with only their connections and one group name changed. The cases for the sink's tables also drew on its source. All processes shared four cores of a machine with a load average of 85 to 170. Each scenario ran once.

## What held

| Scenario | Result |
|---|---|
| 3 nodes, 16 shards, 70 s. A writer and two group members per language, and two sinks. 22 kills and pauses of nodes, consumers, sinks and PostgreSQL 15. A proxy lost, cut or delayed 582 responses and requests | The store and the three copies equal the writers' own records, with 11,167 keys. Of 1,325 conditional increments and of the `if_absent` puts, none applied twice |
| The same consumers, killed or paused past a retention of 20 s | Exact |
| With the fixes, 110 s, 28 faults and 1,581 proxy faults: per language, a group in memory that checks each `kind` and old value, and one with stored cursors; two sinks on a table with a constraint | Exact, with 22,247 keys and 191 rejections. None of 2,122 increments applied twice |
| Restores from 16 to 5 to 32 shards that lose later writes, the second one under running Python and TypeScript consumers | Exact, also after further writes |
| TLS; 1,115 records with zero bytes, invalid UTF-8, encoded surrogates, byte order marks, keys of 4 KiB, and values of 0 bytes and 1 MiB | Equal through `scan`, `get_many` and `follow` in both languages, and in `bytea` and `text` tables with their rejections |
| A sink's token file is replaced and the old token revoked; then revoked without a replacement | It continues; it exits with 8 |
| 360 random scans and counts with prefixes, `after`, limits, `reverse` and `at`, 60 of them on the command line | Equal to the model |
| `WriteMany` and `GetMany` at and past each limit, with mixed rights and malformed options | Refused whole past a limit, and otherwise per write, except for tlang-7 |
| Partitioned tables, a view, generated columns, quoted names, `--force` beside a running sink, and 26 sets of wrong or unusual arguments | Exact, or a clear error |
| One node, 512 shards, a live sink, and a Python writer at 2,000, 10,000, 30,000 and 45,000 writes/s for 12 s each | The table was current 0.3 to 0.4 s after the last write, and exact. The writer was the limit |
| The same with four imports of 700,000 records of 260 bytes, at 113,000 to 139,000 a second and a load average of 50 | From the first write to the last row: 91,000 adds a second, then 84,000, 71,000 and 80,000 updates. Exact |

## What failed

| Report | Effect |
|---|---|
| [tlang-1](bugs/tlang-1-unlogged-table.md), [tlang-2](bugs/tlang-2-replaced-sink-starts-shards.md), [tlang-3](bugs/tlang-3-cloned-database-shares-the-group.md) | A table differed from the store without an error |
| [tlang-4](bugs/tlang-4-rejections-block-a-shard.md), [tlang-5](bugs/tlang-5-trigger-blocks-a-shard.md), [tlang-6](bugs/tlang-6-sink-start.md) | A shard of the sink was blocked |
| [tlang-7](bugs/tlang-7-nan-fails-a-shared-request.md), [tlang-8](bugs/tlang-8-unavailable-shard-outlasts-the-timeout.md) | One write failed or delayed others |

## What the manuals now say

- A `TRUNCATE` under a running sink left 102 of 199 rows, and a restart did not reload the table, which was no longer empty. Comparing the table's file nodes would detect it, but needs a timer and a fence for
  running sinks, and would still miss a `DELETE`. `--force` repairs both.
- Two keys that exchanged their values under a unique constraint left one valid record rejected. A delete that a foreign key refuses blocks its shard, with an error.
- The TypeScript consumer ended whenever `pg` lost its connection. Its table stayed exact.

Browsers and client certificates were not tested.
