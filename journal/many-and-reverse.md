# WriteMany, GetMany and reverse scans

## Problem

Outside Go every write and read was one request. A trial on two cores measured 3,700 writes/s from Python and 2,500 from TypeScript, against 115,000 in Go, and 500 reads took 640 ms over HTTP.
A count sent every key, and "the newest 20" needed an inverted number in the key.

All figures here are from three cores of a 32-core EPYC that other loads kept saturated, with three nodes and the client on those cores. Runs differ by up to 50%.

## The order of a retry

A caller repeats the writes that failed temporarily. If a later write to the same key had succeeded meanwhile, the repeat would overwrite it. The obvious implementation, one `PutAsync` per write, allows
that: the writes of a request can lie in several batches, and one batch can be abandoned while the next applies.

| Option | Verdict |
|---|---|
| The caller has one write per key in flight | A hot key gets one write per round trip |
| Merge a shard's writes into one transaction with one idempotency key | It would save most of the cost of the keys, but loses `changed` and the condition per write |
| **A shard's writes go in chunks, each inside one batch, and the next follows the last one's answer** | Chosen. A batch applies whole or not at all, so the applied writes are always a prefix |

A token's rate limit is charged per write, and its first refusal covers the rest of the request. Charging the request at once would have passed 10,000 writes at a limit of 100 a second.
`TestRepeatedWriteManyAppliesEachWriteOnceAndInOrder` makes each write conditional on the key's previous value, and repeats through two clients under faults.

## Parsing

`/v1/batch` decoded its body three times with `encoding/json`, and each operation twice more, to refuse unknown and repeated fields and bad Unicode. Both routes now share one pass on `jsontext`:
1.4 µs for a write of 300 bytes whose value is itself JSON (`BenchmarkParseWrites`, one run). The library reads each string twice. A parser of our own might save 0.6 µs, of about 37 per write in all, and was not built.
A malformed write fails alone, so that one bad string does not fail the writes of a client's other threads.

## GetMany

A refused key fails the whole request, since a per-key error beside `found: false` would be read as absence. The response is limited to 32 MiB of values, and the packages divide a request that exceeds it.

The first version kept a sliding window of 512 reads, and spent over a quarter of the nodes' time in system calls, mostly on sockets.
Sorting the keys by shard and starting them in bursts was expected to double the rate. Within the noise it changed nothing on 16 shards (62,000 before, 53,000-70,000 after), and at 512 gave 54,000 before and
68,000-75,000 after, from one earlier run. The node still answers each read on its own goroutine, and reads a block for it. A batched read in the replica is the next step.

## Reverse scans and counts

Runs, change sets and diffs read only forward.

| Option | Verdict |
|---|---|
| A backward iterator in every source | It doubles the code of the diff merge |
| Read forward and keep the last records | The newest 20 of 2 billion cost 2 billion |
| Bisect the key space from the client | Up to 8 round trips per byte of a key, mostly for empty ranges |
| **An outline** | Chosen |

An outline is a page without changes. It has their count, and the keys that divide them into pages. It may first skip to the last few leaves, which the checkpoint's internal nodes give.
The client keeps the unread ranges on a stack, and reads the last one forward. The tree is only a hint, so the result is exact for any root. A count is a sequence of outlines.

With 2.7 million ascending keys on 16 shards, just written (three runs over HTTP; the first has cold caches):

| Scan | Seconds |
|---|--:|
| All records, forward | 1.15, 0.66, 0.73 |
| All records, reverse | 1.53, 0.90, 0.66 |
| All keys | 0.64, 0.57, 0.38 |
| Count | 0.25, 0.027, 0.042 (the later ones come from the page cache of the replicas) |
| First 20 | 0.004, 0.002, 0.002 |
| Last 20 | 0.27, 0.083, 0.097 |

The last 20 are slow here because the newest keys are in no checkpoint, so outlines step through all of them. That cost is bounded by the checkpoint interval, not by the prefix.
