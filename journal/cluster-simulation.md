# A whole cluster in virtual time

## Problem

The seeded Raft simulation covers 13% of the product, and no promise about doorbells or diffs. `rootdiff check` covers those on real
processes, but a failure does not repeat, and it needs idle cores. The data plane is about to be rewritten.

A prototype ran three nodes under `testing/synctest`, with graceful restarts only. A goroutine that waited for a mutex stopped virtual
time, and six runs of one seed gave six traces.

## Options

| Option | Result |
|---|---|
| A durable mutex type under a build tag, and an injected clock | Not built. It edits 64 files, and misses the mutexes that gRPC, `net/http` and `crypto/tls` hold during I/O. It has no pause. A kill would be a graceful stop against dead I/O, which runs code that a killed process never runs. In a bubble `time.Now` has no monotonic reading, so a jump of the wall clock cannot be expressed |
| **An overlay of the runtime** | 148 lines and 42 small patches, in `internal/simulation/process`. The product gained `server.Environment` and a read pool per node, and nothing on its data path |
| Pebble's `MemFS` | Not used: we need torn writes, renames that are atomic at a power loss, and faults per operation |
| A second workload and set of faults | Not built. `check` has a `Cluster` interface instead, so its actors, faults and validators run on both |

The price of the overlay is that a new Go release can move an anchor, which fails the build with the file and the text. `go` also refuses
an overlay of a toolchain in the module cache. So plain `go test ./...` tests only the simulated disk and network. The package-level
origins of the monotonic clock in `client` and `shard` remain, since the overlay makes them constant.

## The scheduler

A goroutine that becomes ready stays parked in a queue, and a seeded draw selects the next whenever none runs. A pause holds a process's
goroutines back, and a kill does so forever. Two seeds in three also switch before some mutex acquisitions.

What made runs of one seed differ, found by comparing traces of the draws:

| Cause | Change |
|---|---|
| Package `testing` set `GOMAXPROCS` to the 4 that the patch reported, so the queue had no lock on four threads | It stays 1 |
| The supervisor goroutine held a mutex of `godebug`, and virtual time ran two hours meanwhile. One run in 140 failed | Nothing outside the bubble locks a mutex, and cleanups do not run |
| `select` registers timers in the order of channel addresses | Channels have serial numbers. 5 of 6 short runs then repeated, against none |
| A context cancels its children in the order of a map with pointer keys | Such keys all collide. Tables of 32,768 slots overflowed a counter, so the limit is 7,168 entries |

Preemption in the cleaning of the timer heap was a wrong guess: its patch changed nothing measurable.

**The last known cause was the process ID.** Short tests repeated, but one of two long runs diverged, and later one of three. A trace of all 20 million draws with their callers
was identical in five runs, with other values of `GOGC` and other directories, and differed in a new PID namespace. A group member's generated ID has the host name and the PID, so
the number of its digits changed the size of messages. The overlay now makes both constant. Replay on another machine is not tested.

## Cost and coverage

| Workload | CPU time per virtual second, on a busy machine | Memory |
|---|--:|--:|
| One writer and one follower | 0.07 s | Not measured |
| The checker's, divided by 8 | 0.5 s | 2.3 GiB after 4 minutes |
| The checker's | 1.0 to 1.8 s | 1.9 GiB after 80 s |

The profile is flat. One seed of each test executes 83% of the 28,207 handwritten statements of the node and the client, and 71% with
the command line and its tools, which it does not run. The gateway has 51%. Computation takes no virtual time and sockets have no TCP
statistics, so overload and the uses of those statistics still need real processes.

## Findings

- Twelve runs, with 323 faults and 341,746 acknowledged writes, violated no promise.
- `cluster init` returned, and the status was healthy, while a joint metadata group still needed its founder. Erasing that disk stopped
  the group on 12 of 12 seeds.
- The checker's group members were no longer cut off after a service was renamed. Two planted bugs showed that.
- `stalled_statfs` could blame the product for a health status that the previous fault had caused. It now waits for the health window.

## Planted bugs

On the first seed each of the 18 gave its expected verdicts, after three changes. A node's panic now ends only that node. A direct test
finds stale reads, since the search for a linearization did not end in 5 minutes. The third is the renamed service above.

On the second seed `acknowledge_before_fsync` survived four power losses, because a write was at risk for 1 ms. Syncs now block for up to
100 ms before a power loss. All of three seeds then failed, but two without a verdict on `writes_durable`: the shards stopped. The likely cause is that a
random subset of many unsynced frames looks like a damaged log, so the runs with planted bugs use disks that keep the order of writes.
Their search for a linearization gets 5 s, since it can take its whole timeout on a wrong history.

With those changes 17 of 18 were found on a third seed, and `hold_keeps_only_reported_root` on the next. Any edit of the source changes
every schedule, so the test tries up to six seeds per bug. Tests of the correct product never repeat a run.
