# The Python and TypeScript packages

## Problem

A consumer outside Go took 51 dense lines, and left reconnection, keep-alives, snapshots and staleness to its author. Writers had 2-3% of Go's rate. The target was a third, with retries that never apply twice.

## Choices

| Question | Choice | Rejected |
|---|---|---|
| Protocol | HTTP and JSON, from the standard library | gRPC needs a native dependency in Python and does not run in a browser. `grpc-js` stores a string key as its base64 decoding |
| Deduplication | An idempotency key per write | The Go client's sessions number batches per shard, which needs routing |
| Type of a key in TypeScript | A string, with a byte that is not UTF-8 as an unpaired surrogate | With `string \| Uint8Array`, a binary key never matches in a `Map`, and a copy goes wrong without an error |
| Errors of queued writes | They belong to a `Writer` | A client-wide flush reports one thread's failure to another |
| A handler error without `load_cursors` | Repeat the same batch | A new diff omits a key that the failed call wrote and that has since changed back |
| Staleness | A status that expires 2 s after its poll was *sent* | A callback from a timer needs a thread, and a stream needs `elapsed_ms` to notice a slow link |
| `caught_up` | Needed once per session; heartbeats then list what falls behind | It is false whenever a push is on its way, so the status would flicker under load |
| Liveness in a group | A keep-alive twice a second. A killed member's shards passed on after 1.4 s, and a paused one's after 1.9 s (two runs each) | A parked session stays a member for a minute |

A poll used to carry every shard's cursor, 56 KB at 512 shards. A response now has a `continuation` that stands for them on that node. Its refusal also tells a member when to load its cursors again.

## Write rate

`BenchmarkRates` in `test/clients`: three nodes and the client on three cores of a saturated 32-core EPYC, new keys with 190-byte JSON values, and three alternating turns of 500,000 writes.
Go uses `PutAsync` without idempotency keys. The rows were measured minutes apart, so compare the ratios. Each cell is the median in thousands per second, with its ratio to Go's.

| Version | Go, 16 shards | Python | TypeScript | Go, 512 shards | Python | TypeScript |
|---|--:|--:|--:|--:|--:|--:|
| One request in flight | 229 | 80 (0.35) | 65 (0.29) | 208 | 65 (0.31) | 46 (0.22) |
| Four lanes | 202 | 76 (0.37) | 63 (0.31) | 160 | 69 (0.43) | 56 (0.35) |
| TypeScript holds bytes | 216 | 84 (0.39) | 78 (0.36) | 181 | 69 (0.38) | 62 (0.34) |
| Single writes share a lane | 249 | 110 (0.44) | 124 (0.50) | 184 | 79 (0.43) | 73 (0.40) |

The last change does not touch this path, so the last two rows are two samples of one version. Their worst single turns had 0.31 in Python and 0.28 in TypeScript.

- **Lanes.** With one request in flight the nodes idled while it was encoded, parsed and committed. Two requests cannot overlap without losing the order of a key, so keys are hashed to four buckets by their tag. The gain on three cores
  is small, since they were soon saturated. Lanes by shard would also make larger log entries, but XXH64 in Python costs more than a write.
- **A wrong guess:** that V8 would be faster than CPython. The TypeScript writer took 13 µs per write, 5 of them in the collector, because each queued write was a rope of ten strings. Encoding it into a buffer at once gave 7 µs.
  Its producer loop also awaited only resolved promises, so no request left until the queue was full; it now yields every 256 writes.
- **Lanes slowed 256 concurrent single puts,** in TypeScript from 15,000-20,000 to 6,000-7,000 a second on 16 shards: each put waited for a busy lane, and requests were a quarter of the size. Such writes now prefer one lane:
  13,000-41,000, against Go's 8,000-42,000. Python's 256 threads reach 4,000-7,000, bounded by their wake-ups.

At 80,000 writes/s a write takes about 37 µs of the three cores. Profiles gave about 10 µs to idempotency keys on three replicas (fingerprints, filters and merges), 3 to the gateway, and 4 to 7 to the client. The rest is the replicas' usual work,
in smaller entries than Go's 64 MiB buffer makes. On a machine with spare cores the client is the limit, near 200,000 a second by those costs, so a Go process there may exceed three times that. This was not measured.

Other medians of the last run, at 16 shards: `get_many` reads 61,000 keys a second in Python, 75,000 in TypeScript and 63,000 in Go. A snapshot delivers 250,000, 460,000 and 2.9 million.

## The examples

The dock display has no build step and is embedded in the binary, so it has the package as one generated file, which CI compares with its source.

- `fetch` with `cache: "no-store"` made Chromium repeat the CORS preflight for every poll. The test of a kill in the middle of a diff found it.
- 200 idle displays on 512 shards cost the nodes 0.35 cores as polls and 0.04 as streams (one run). That is 5 cores for 2,800 displays, in exchange for skipping states and one client. The profile is flat: two requests a second on cold caches.

## What stands in the way

- An attempt that a paused node or a proxy holds for over 10 minutes outlives its idempotency key. After `outcome_unknown`, a write can also apply after a later one; Go has a fence for that.
- A lane [waits 2 s](bugs/tlang-8-unavailable-shard-outlasts-the-timeout.md) for each request with an unavailable shard.
- Python has no `asyncio` interface, and no call for reconciliation.
