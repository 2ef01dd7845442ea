# The Go runtime under `peak`

## Problem

At 300,000 writes/s the first version left cores idle while its generator lagged by 200 ms. A system-wide profile had 9% in the
kernel's page allocation and zeroing, and the Go profiles 9% in `asyncPreempt`. Six processes each ran 32 scheduler threads.

## Options

`peak` at 300,000/s for 10 s, on an otherwise idle 32-core EPYC (family 25), single runs in this order. The host was still backing
the VM's memory during the first runs, so the first gain is overstated.

| Setting | Write p50 / p99, ms | Apply p99 | Generator lag p99 |
|---|--:|--:|--:|
| Defaults | 836 / 2,851 | 5,374 | 1,655 |
| Huge pages | 118 / 762 | 1,901 | 141 |
| `GOMAXPROCS=8` in the nodes | 74 / 381 | 819 | 118 |
| Both | 31 / 199 | 389 | 79 |
| Huge pages, 6 in the nodes and 12 in the generator | 28 / 219 | 475 | 16 |

Go does not request transparent huge pages, and most distributions grant them only on request. `internal/node/goheap` allocates one
untouched slice of the memory limit's size, advises it and frees it; the heap then grows into that mapping. A local cluster divides
the cores among its processes. A node that has a machine to itself needs no setting.

## The write tail and garbage collection

[write-latency.md](write-latency.md) later showed that collections explain less than half of the tail.

A build that logged every slow fsync, apply, commit and timer, and every collection, showed that nearly all commits over 60 ms
coincide with a collection on the leader or a follower. One cycle takes about 370 ms of CPU and 60 to 80 ms of wall time, in which the
idle mark workers occupy every processor. With five nodes and a cycle every 3.6 s, that covers more than 1% of the writes. Fsyncs over
25 ms were rare.

| Attempt | Result |
|---|---|
| Recycle the buffers of live diff pages (kept) | A cycle every 4.3 s instead of 3.6. Write p99 79–93 ms against 76–106, three alternating runs each: no clear gain in latency |
| `GOGC=400`, up to the memory limit | 97 ms against 106, single runs, and 340 MiB more RSS |
| No collection at all, to find the floor | Far worse: 803 ms and more. On this VM, fresh memory costs more than collecting |
| 6 processors per node instead of 8 | 108 ms against 94 |

**Wrong guess:** a heap profile attributed 57% of all allocation to diff pages, so recycling them should have halved the collections.
A Go allocation profile lags by up to two cycles, and that one still contained the consumers' initial snapshots.

Half of a node's 850,000 heap objects are tree nodes.

## A memory test that counted the reservation

`TestSlowClientsKeepTheNodeWithinItsMemoryLimit` sampled `go_memstats_heap_inuse_bytes` and failed at random. To advise huge pages, a node briefly allocates a whole memory
limit that it never touches, and a sample could fall on that. The test now takes the lower of that figure and the resident memory, so it misses only allocations that are never touched.
