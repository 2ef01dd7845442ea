# Bulk commands as operations

`import`, `del --prefix` and `undo` kept a fingerprint of each write in the undo file, and a second log of earlier undos. Nine open bugs had one cause:
a client cannot tell its own write from another writer's equal one. [Operations](operations.md) put the author into the shards' history.
This entry is about what that left in the command line.

## Decisions

| Question | Choice | Why not the alternative |
|---|---|---|
| The ID of a continued command | That of its undo file | With a list of IDs, one undo would be several, and a key that two runs wrote would depend on their order |
| A file of a command that has succeeded | Gets a second line, unsynced, and is not continued | With one line, a nightly job that reuses its path would join last night's operation |
| The file lock | Stays | The fence makes it unnecessary for safety, but `undo` of a running command is documented to exit with 2, and leaves that command running |
| A command that counts no key | Begins, counts again, and only then runs its steps | Stopping early would leave a killed command's delayed step unfenced. Without the second count, a step that arrived in between would be reverted without a confirmation or an undo file |
| `FILE.resume` | Lists the operation of every run, with its count of reverted keys | Listing only the runs that advanced the line was the first draft. A run that is killed before its first save still writes; the next finds those values and changes nothing; an undo of the first then removes lines that the file calls imported |
| `--rate` of an import | A second of records per group, paced shard by shard | By calculation, the former groups of 50 ms would be 10,000 steps a second of 5 records each, at 50,000 records/s on 512 shards. Each step is a root |
| `--rate` of a deletion or an undo | Waits after each step, for the keys that it changed | Waiting first would spend the budget on shards without keys |

## Small input on many shards

The first version was 2 to 5 times as fast on large input, and twice as slow on ten records. The commits of 512 `BeginOperation` entries were the suspect, but most
of the time went into unary calls: a round of 512 `GetOperation` calls took 23-46 ms and 30-50 ms of the client's CPU, where `ListShards`, which shares a stream, took 4-8 ms in five of six runs.

| Median ms of 7 commands, 10 records, 512 shards; range of the runs | `import` | `del --prefix` | `undo` of that | `8e7ec58`, alternating |
|---|--:|--:|--:|---|
| One call per shard (2 runs) | 71-94 | 124-166 | 112-171 | 42-92, 70-128, 85-102 |
| `CallShards`: up to 64 shards per call (3 runs) | 62-86 | 75-111 | 81-130 | 42-51, 63-73, 78-86 |
| **Also: a file's import begins only on the shards of its keys** (3 runs) | 36-43 | 77-86 | 89-99 | 37-43, 60-75, 72-85 |

The last row departs from "every run begins on all shards". That is safe, because a delayed step on another shard cannot touch a key of the import, and an undo still begins
everywhere. It also keeps frequent small imports from filling every shard's table of operations. A pipe's shards are unknown, and `--resume` detects expiry by a missing record, so both begin everywhere.

A deletion could likewise skip the shards without its keys, but it would then not exclude a killed import's delayed step there, which is a reason to run it.
So deletions and undos still commit one entry on every shard, and **on small input with 512 shards they take up to 50 ms longer than before**.

## Result

Three nodes of `rootdiff dev` and the command shared 4 cores of an AMD EPYC machine whose other cores were busy. Each figure is the range of three runs, which alternated with `8e7ec58`,
each on a new cluster. The large file has 2,000,000 records of about 280 bytes in random key order. Deletions and undos had `--force`, and every count was checked.

| Command | 512 shards | `8e7ec58` | 1 shard | `8e7ec58` |
|---|--:|--:|--:|--:|
| `import`, s | 12.3-12.5 | 29.2-29.7 | 17.6-19.1 | 70.7-77.0 |
| `del --prefix`, s | 3.9-4.7 | 9.6-10.7 | 7.7-9.3 | 16.3-19.4 |
| `undo` of the deletion, s | 5.8-6.7 | 13.1-14.4 | 10.7-12.4 | 28.3-30.2 |
| `undo` of the import, s | 3.6-3.7 | 18.7-23.2 | 7.6-9.0 | 30.5-35.2 |
| `import` of 10 records, median ms | 35-49 | 38-49 | 25-28 | 29-32 |
| `del --prefix` of those | 80-100 | 52-77 | 26-29 | 29-35 |
| `undo` of the deletion | 81-118 | 71-84 | 25-30 | 32-33 |
| `undo` of the import | 80-110 | 63-89 | 24-27 | 32-35 |

A script also ran an import beside another writer, a deletion, and four undos in turn, on 20,000 keys and 8 shards. In four rounds it killed the command 17 times and a node 15 times,
and each stage ended with the expected records.

## An independent check

A tester (a model) ran the commands on four node processes, beside outside writers with hot keys and put, delete, put. Commands overlapped, were killed behind a delaying proxy,
continued, and undone in any order, also with `--until` and with tokens that have prefixes. Nodes were killed, paused, partitioned, drained, emptied and damaged.
After each round, a separate model had to explain every key by some order of the writes and steps, and two followers had to stay exact. It found no wrong key in 2,100 rounds
and 1.09 million comparisons, on 1, 3 and 512 shards. It did fail for a build without the fence, and for a write that it was not told of.

The project's test of delayed steps was weaker than it looked. Without the fence, it passed 6 of 8 import and deletion cases: the killed command's close followed its step through
the proxy, and cancelled the call. With the command suspended instead, all 8 fail.

**`--resume` can expire without a pause.** A record expires one retention period after its own last use of a shard, even while a later run continues the import. With a retention of 10 s,
two runs of 13 s without a pause ended in exit code 6 and the `--start-line` to pass. Accepting an expired record while the last run's record remains on some shard was considered and not built:
the shards' clocks differ after an outage, so that could miss an undo and silently omit lines. Renewing the earlier records would need a periodic entry on every shard.
