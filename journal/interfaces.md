# The cost of each interface

## Problem

The workloads use only the Go client. Nothing showed what gRPC, HTTP and the command line add, so `bench interfaces` times all four.

## First run

300,000 records, load average about 110, so only the ratios mean anything. Median milliseconds with one caller:

| Case | Client | gRPC | HTTP | CLI |
|---|--:|--:|--:|--:|
| Get 16 B | 0.47 | 0.98 | 1.07 | 33 |
| Get 1 MiB | 3.5 | 7.6 | 11.4 | 45 |
| Scan 10 records | 21 | 24 | 23 | 57 |
| Diff of 10 records | 1.1 | 1.3 | 1.2 | 28 |
| Scan 300,000 records | 105 | 234 | 172 | 238 |
| Diff of 300,000 records | 42 | 125 | 81 | 166 |

- **gRPC streams were slower than JSON.** The gateway built a message struct for each record. It now encodes records straight into the
  response. Encoding 10,000 small changes took 4.4, 8.8 and 8.9 ms with 1.8 MB allocated, and now 0.9, 1.0 and 1.5 ms with 0.5 MB
  (`BenchmarkAppendChanges`, busy machine). End to end the gain was below that machine's noise. The caller still decodes a struct per record.
- A small gRPC or HTTP call costs twice the client's, because it has a second hop.
- A small scan asks all 512 shards through any interface. A prefix with a `{tag}` asks one.
- `rootdiff version` alone takes 20 ms of CPU and 1,300 page faults, spread over the initializers of many packages. No single one is worth removing.

## Large diffs over gRPC

A diff of 1,000,000 small records took 403 ms over plain gRPC and 117 ms in the Go client. The guess was the second hop. A probe on six busy cores
showed that it is the caller's protobuf decoder, which allocates a struct, a key and a value per change (medians of 9):

| Caller | ms | Caller's CPU, ms |
|---|--:|--:|
| Go client | 334 | 271 |
| gRPC, default options | 1,019 | 769 |
| With 4 MiB flow-control windows | 727 | 611 |
| With those and a generated decoder that does not copy | 564 | 445 |
| With those and no decoding | 293 | 79 |

A node controls none of these settings, but it controls the shape of the message. With `use_columns` a page is eight fields, however many changes it has. It is an
option because a list of messages is what `grpcurl` and a first program need. `bench interfaces`, three runs, median milliseconds; the caller also splits the columns:

| 1,000,000 records | Go client | gRPC | gRPC with columns | HTTP |
|---|--:|--:|--:|--:|
| Diff, 1.5 s per case | 70, 103, 99 | 221, 328, 315 | 101, 143, 123 | 172, 250, 209 |
| Snapshot, 0.5 s per case | 120, 109, 103 | 340, 291, 307 | 129, 137, 133 | 207, 231, 252 |

With 0.5 s per case, the diff with columns had only two calls per run, right after the load, and took 164, 397 and 344 ms. The next section has the likely cause.
Scans have no columns: they take 1.3 times the client's time.

## Large diffs over HTTP

HTTP took five times the client's time. Timing each call showed that calls through the gateway became three times slower at one moment, whatever their protocol. From then on
35% of the node's CPU was the copy of a received page into new memory, at 270 MB/s: the speed of first page faults on this virtual machine. Each diff left 36 MB or
more of garbage. Another quarter was JSON encoding.

| Change | Its own gain, on busy cores |
|---|---|
| `DiffOptions.ReuseBytes` recycles a page's message after the handler. The gateway and `rootdiff diff` set it | The slowdown no longer appeared. Not timed alone |
| A gRPC diff's message is recycled once gRPC has written it | 10,000 changes: 1.0–1.3 ms and 483 KB, now 0.27–0.45 ms and 1 KB |
| Text without special characters is recognized eight bytes at a time | A small change: 70–163 ns, now 41–56 |
| Quotes are escaped without a branch | A change with 258 bytes of JSON: 307–383 ns, now 230–267 |
| Changes are decoded in place, with a fast path for lengths of one byte | 12–20 ns per change. The client's total is within the noise |

`bench interfaces --operations diff --duration 1500ms`, three alternating runs, median milliseconds. The machine was twice as fast during the first new run.

| 1,000,000 records | Go client | gRPC | gRPC with columns | HTTP | CLI |
|---|--:|--:|--:|--:|--:|
| Before | 110, 89, 101 | 291, 270, 291 | 162, 124, 176 | 211, 373, 406 | 377, 360, 377 |
| **After** | 44, 123, 96 | 141, 279, 332 | 67, 141, 135 | 73, 168, 170 | 137, 303, 266 |

Plain gRPC is unchanged, because its caller's decoder is busy for the whole call. The CLI decodes, encodes and writes to a pipe on one goroutine; overlapping them was not tried.
`Follow` and `Scan` do not recycle their pages.

## Start-up of the command line

`inittrace` shows 255 initializers that take 11 ms together, as before. `strace` and `gctrace` showed something else: a `get` crossed the runtime's first
heap goal of 4 MiB, and that one collection started workers and threads for 32 cores. Data commands now let the heap grow by 32 MiB between collections.
Three alternating rounds of 30 processes each, against a local cluster of 512 shards, median milliseconds:

| Process | Elapsed | CPU |
|---|--:|--:|
| `get`, before | 31.1, 29.9, 30.3 | 48, 46, 49 |
| **`get`** | 25.2, 24.7, 25.3 | 31, 29, 30 |
| `put`, before | 32.3, 30.5, 31.7 | 49, 46, 48 |
| **`put`** | 25.8, 25.7, 26.4 | 29, 29, 30 |
| `get` with `GOMAXPROCS(1)` too; not kept | 24.4, 24.7, 24.1 | 25, 26, 25 |
| `get` built with `CGO_ENABLED=0`; not the default build | 23.6, 24.0, 22.8 | 28, 28, 28 |
| A program with only the Go client and one `Get` | 17.6, 17.1, 17.7 | 23, 22, 23 |
| `rootdiff version` | 17.5, 17.0, 17.3 | 21, 20, 21 |
| A Go program that prints one line | 4.4, 4.2, 4.5 | 5, 5, 5 |

The rest is 1,650 page faults in a 40 MB executable, and two gRPC connections. A separate client executable could save at most 8 ms more. The cost of the change
is memory: a diff of 1,000,000 records peaks at 53 MB instead of 37.

## Node IDs in `dev`

IDs follow the order of joining, so `node2/` could hold node 3. `dev` now starts each new node once its predecessor has an ID. Benchmarks and tests
still start all nodes at once, since they read the IDs from the cluster.

## The gaps that remain

`bench interfaces --duration 150ms` on an idle 32-core machine, one run each, median milliseconds. In brackets are the nodes and CLI of 0.1.0, with the current Go client.

| Case | Go client | gRPC | gRPC with columns | HTTP | CLI |
|---|--:|--:|--:|--:|--:|
| Get 16 B | 0.7 (0.7) | 1.0 (1.1) | | 0.9 (1.0) | 19 (17) |
| Put 16 B, 64 callers | 5.9 (5.3) | 6.9 (6.0) | | 7.2 (6.1) | 61 (52) |
| Get 1 MiB, 64 callers | 30 (33) | 85 (178) | | 32 (38) | 84 (73) |
| Scan 10 records, 64 callers | 164 (91) | 152 (67) | | 152 (91) | 287 (203) |
| Diff of 10 records | 0.7 (0.7) | 1.1 (1.5) | 1.1 (1.4) | 1.0 (1.5) | 20 (17) |
| Scan 1,000,000 records | 168 (165) | 346 (356) | | 289 (410) | 357 (458) |
| Diff of 1,000,000 records | 85 (111) | 356 (317) | 182 (154) | 172 (176) | 246 (213) |

The worst gap on large inputs is still plain gRPC, whose cause is the caller's decoder. The CLI spends 0.2 CPU-s per million records, and 17 ms on starting. Neither was changed.
The slower concurrent scans did not repeat in two alternating runs on a shared machine: 125 and 118 ms against 105 and 162. The first case after a cluster's start, single
puts, is slower every time: 15 to 40 ms against under 2. It passes within about 0.3 s, and its cause is unknown.
