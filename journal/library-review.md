# Review against the libraries, and of the defaults

The findings are model-labelled: language models that had not written the code read it in two passes, and no person has checked their judgement.
"Failed first" means that the named test was run, and failed, before the fix.

## Problem

The fault tests passed, but they find only what their generators produce. The review compared the code with the duties that its libraries place on a
caller, in their documentation and source. It looked above all for a lost acknowledged write, a wrong root or a wrong diff.

| Pass | Read | Against |
|---|---|---|
| First | Replication, the log, the shard state machine, the server, the transport, the client, the doorbells, the store's durability paths, the manual's warnings and the flags' defaults | etcd raft v3.7, grpc-go, Pebble's `vfs` |
| Second | Line by line: `multiraft` again, `tree`, all of `history` with its change index, `placement` with its planner, `check`, `bench`, and the others that [design-review.md](design-review.md) lists | The same and otter. Pebble's `record` is not used |

The second pass found no lost write, wrong root or wrong diff. Its findings are the last row of each of the next two tables, and the section on disks and moves.

## Lost writes and wrong answers

| Finding | Evidence | Fix |
|---|---|---|
| **A crash after a snapshot's restore, plus one old disk, lost acknowledged writes.** The machine was ahead of its log, which counted as damage. A damaged voter still acknowledges entries but may discard them, so the only usable copy was on the disk that was then rolled back | Simulation seed 42, after an unrelated change to tick timing: entries 75 to 97 were committed and on no replica. `TestCrashBetweenRestoreAndLogRecord` had asserted the damage; it now asserts its absence | A flag is logged before a restore begins. With it, a machine ahead of its log is valid |
| **An old copy of a sole voter forked its group.** It trusted its disk after 1 s without contact. The first node is the metadata group's sole voter until three have joined | `TestFormerSoleVoterDoesNotForkItsGroup` failed first: "node 1 applied a different entry 2" | It waits for a later voter or for `confirm-disk`, unless the cluster has one replica per shard |
| **An applied write was reported as refused.** The client took `unauthenticated` before a stream's first response as proof that no request was read. A revocation also ends streams that have read some. The client would then reuse the sequence number, and the shard would answer the next write with the old result | `TestWriteWhoseTokenIsRevokedBeforeTheFirstResponseHasAnUnknownOutcome` failed first | The node sends the header before it reads. Only a trailers-only response is a certain refusal |
| **A replaced replica answered with its old root.** A page request that waited for its target while a snapshot was installed had its ReadIndex confirmed for the successor. It then compared against the closed store, and could answer `resnapshot` for a valid cursor | `TestReplacedReplicaConfirmsNoRead` failed first | A confirmation holds only for the shard's open replica |
| A repeat with an idempotency key was refused as a different write if its write-back depth differed, as it can in a redelivered batch | `TestIdempotencyKeyIgnoresDepth` failed first | The depth is not part of the fingerprint |
| **A metadata leader without a quorum answered from its own state** if a request changed nothing there. It acknowledged `drain --cancel` for a drain that its successor had started, and answered `not_found` to the revocation of a newer token | `TestLeaderWithoutQuorumAnswersNoRequestFromItsOwnState` failed first | Every such request commits an entry before it is answered |

For the sole voter I also considered asking the `--join` nodes, and discarding an identity that has no shard map yet. The first proves nothing when
the list is empty or unreachable. The second strands the nodes that have joined. The choice costs one `confirm-disk` if the first node reboots
during `cluster init`; `status` says so, which I checked with three processes.

## Availability and memory

| Finding | Evidence | Fix |
|---|---|---|
| A leader that had missed a placement began to undo the move | `TestLeaderWithOldPlacementDoesNotUndoMove` failed first | Each configuration change carries its placement's version, and the newer one wins |
| Consumer reports with large unknown fields made a node's heartbeat exceed gRPC's message limit for good. The read right sufficed | `TestConsumerReportWithUnknownFieldsDoesNotBlockHeartbeats` failed first | Only known fields are copied |
| A 16 MiB request could hold 8 million empty messages of over 100 bytes each when decoded. grpc-go decodes a unary request before the interceptors authenticate it | Read in the code; `TestRequestWithTooManyNestedMessagesIsNotDecoded` | The server's codec counts nested messages first |
| Results that no client acknowledged were bounded per session only, at about 48 MB. Every flush stores them, and a flush above 4 GiB stops every replica's node | Read in the code; `TestUnacknowledgedResultsAreBounded` | A shard refuses writes as `overloaded` beyond 64 MiB of results |
| A snapshot whose installation failed outlived its replica, and blocked later restores until a restart | Read in the code; `TestDestroyRemovesASnapshotThatWasNotInstalled` | It is deleted with the replica |
| When two edits shared an evicted leaf, the second read it after the first had returned it to a pool of all trees. The root stayed right only because the leaf was fetched again later | `TestTreesShareNoRecycledLeaf` failed first, with `-race` | Each edit takes its leaf from the parent |

## Disks and moves

| Finding | Evidence | Fix |
|---|---|---|
| A rebuild or an absent replica could retain log entries until the disk was full: up to 64 GiB | `TestRetainedEntriesDoNotFillTheDisk` failed first | Below twice the disk reserve, a node keeps only the last 512 MiB for other replicas |
| With one node dead and one full, writes used up the reserve and then timed out | `TestScenarioDiskFull/dead_node_and_*` failed first | A voter that has been silent for 2 s counts as absent, so the writes get `disk_full` |
| A move to a node that died waited for the whole repair grace, although that node held no vote | `TestMoveToFailedTargetIsRedirected` failed first | The planner picks another target after 5 s |
| Replay read each log file whole, into new memory. After a power loss of all machines, one node took 2.6 s | The table below | Replay decodes through one window of 1 MiB |

The log's limit follows the free space, because a smaller fixed cap would also restart large rebuilds on disks that have room. A rebuild that loses its
entries starts again. The first version of the redirection acted as soon as a heartbeat call broke, so one reconnection could have aborted a long snapshot.

Opening a log of 500 MiB, on 3 cores of a loaded machine, over 5 alternating runs:

| | Whole files | Window |
|---|---|---|
| Not in the page cache | 0.86 to 1.47 s | 0.43 to 0.63 s |
| In the page cache | 0.43 to 0.92 s | 0.26 to 0.33 s |
| Peak RSS | 184 MiB | 31 MiB |

## Defaults

| Was | Is |
|---|---|
| `Client.Close` dropped asynchronous writes and returned nil | It flushes for at most `Config.Timeout`, and returns the failure |
| A repeated JSON field took the last value, in an import and in an HTTP batch, where it could cancel a condition | Refused, also if the names differ in case or escapes. Import lines outside the plain form are parsed twice for this; the cost was not measured |
| `Follow` retried a handler's `ErrWriteLoop` for ever, which blocked the shard | It returns the error. Skipping the batch would lose changes |

## Suspects that were not faults

- **A store that lost its newest file** opens at an older flush. Its index is then either in the log, which is replayed, or before it, which is damage.
- **Unsynced segments after a process crash.** A file gets its name only after its fsync, and opening a store syncs the directory before the log can be truncated.
- **Asynchronous storage writes.** Responses wait for all earlier writes, in order, and a restarted `RawNode` waits for the last. Raft's single-voter
  ReadIndex shortcut, and its leading before its own vote is durable, were already guarded.
- **A forwarded ReadIndex** that outlives its requester cannot confirm a later read, because each replica starts its request IDs at a random number.
- **Equal priorities** give the same boundaries whether a leaf is spliced in place or rebuilt.
- **The base of a delta record** is not dropped by a compaction while a retained checkpoint needs it.
- **Buffers.** Decoded messages alias a buffer that is never reused, and recycled page buffers are copied by the codec. The transport reuses a message after
  `Send`, which grpc-go forbids for the sake of stats handlers; none is installed, and adding one requires a copy.

## Not fixed

- On a disk that has room, a rebuild can still hold up to 64 GiB of log.
- After a power loss of all machines, convergence waits for the slowest node to read its log. The faster replay was not measured on separate machines, so
  the 2 s bound is not shown to hold there.
- Crafted keys can make one insert rewrite many leaves ([tree-shape.md](tree-shape.md)). A secret boundary hash would prevent that, but roots would then
  differ between clusters. It costs work and never a wrong result.
- With one replica per shard, a sole voter still trusts an old disk.

## Further runs

After the first pass, 2,500 further simulation seeds (1000 to 3499) passed, as did one 50 s `rootdiff check` (seed 9101).
After the second, 8,000 seeds of a denser schedule passed: 50 faults each, with slow and low disks, drains and leader kills. That schedule found nothing,
and is not in the repository.

## Third pass: the calls added after cda9c89

Model-labelled: Claude, a model that wrote none of this code, did this pass, and no person has checked it. It read the calls in the two tables below. The
rest of that range was not read, including `tree`, `doorbell`, `bench`, `check`, and most of `placement` and `client`.

| Finding | Evidence | Fix |
|---|---|---|
| The huge-page advice allocates the whole memory limit, by default half of the machine's memory. A refused mapping is fatal in the runtime, so with `vm.overcommit_memory=2` or `RLIMIT_DATA` a node could crash when its live heap reached 64 MiB | `TestAdviceIsSkippedIfTheKernelRefusesTheMapping` failed first, with `RLIMIT_DATA`. Strict overcommit was not run | A trial `mmap` precedes it. If that fails, there is no advice |
| `NewSyncingFile` turns `Sync` into `SyncData`, so the hooks of the slow-disk and compaction crash tests in `history` saw only directory syncs | Read in Pebble's source | They match both operations, and still pass |

| Read | No mismatch, because |
|---|---|
| `vfs.NewSyncingFile` | `Sync` always calls `fdatasync`, which covers the file's size; `waitingFile` passes it on and never retries it. `Write` returns a `sync_file_range` error, and the segment writer retains it. `Close` syncs only unsynced data |
| Windowed replay | A read error is returned, not taken for a torn tail. Retained data is copied out of the window, and header searches overlap |
| Several proposals per round | Each is followed by its `Ready`, so its index is right. Leadership and flow control are checked again before the next |
| grpc-go's limits, the socket checks | Clients multiplex their requests, far below 1,024 streams. `IsClosed` gets only TCP sockets, and certificate records are pruned every second |
| Revocation lists | The CA has the `crlSign` usage. `VerifyConnection` runs on every handshake |
| `AddCleanup`, the GC settings, `MADV_POPULATE_WRITE` | The object is too large for the tiny allocator. Population changes no contents, and stops at 3/4 of the limit |
| The flush pacer | A timer frees the slot within 40 ms, and `Close` cancels the wait before it waits for flushes |

Lesser findings, not fixed:

- `ApplyFallback` of automemlimit hides every cgroup error, so an unreadable limit silently selects the machine's memory. `--memory-limit` avoids that.
- `Revoke` takes no lock, so two concurrent calls can lose a revocation.
- Under strict overcommit, another process can commit the memory between the trial mapping and the allocation, which still ends the node.

## Fourth pass: the remainder, up to 06c4823

Model-labelled: Claude, a model that wrote none of this code, did this pass and its fixes, and no person has checked them. It read all non-test code of
`client`, `tree` and `internal/{doorbell,placement,bench,check,rpc,wire}`, with their subpackages. Of the other product packages it read every line added
after cda9c89, as a diff. It did not read generated code beyond one decoder, the AVX-512 assembly, the examples or the etcd driver.
The library source that it opened was grpc-go's streams, transports, target parsing and buffers, vtprotobuf's `Skip`, `net.Dialer` and Porcupine's checker.
For the replay after a restart it also opened raft's handling of the applied index and Pebble's `Prefetch`.
It read the commits after 441e20a only quickly; the fifth pass covers them.

| Finding | Evidence | Fix |
|---|---|---|
| **A relay delivered another cluster's roots.** A root feed named no cluster, so a leader's address that had passed to a node of another cluster, in plaintext or with the same CA, fed foreign roots. Their higher positions then suppressed the real ones | `TestRelayGetsNoRootFromAnotherClusterAtTheLeadersAddress` failed first: generation 500 instead of 1 | Feeds carry the cluster ID, and the source checks it. So do full-disk reports, without a test of the refusal |
| Since Raft starts before the machines open, the log could grow past a machine that was ahead of it. The machine then served instead of being rebuilt | `TestMachineAheadOfLogIsRebuiltEvenIfTheLogGrowsBeforeItOpens` failed first: the replica diverged | The check uses the log's last index at the restart |
| Two bytes disabled the limit on nested messages. The count stopped at a field that `protowire` rejects, which vtprotobuf skips | `TestMalformedFieldDoesNotHideNestedMessages` failed first | Such a request is refused |
| That limit did not count repeated `bytes` fields, whose decoded form can be 12 times their size | `TestRepeatedBytesCountAsNestedMessages` | Each element counts |
| The connect timeout cancelled `net.Dialer` for all of a host's addresses, so a name whose first address was silent never connected | `TestDialerTriesTheNextAddressOfAHost`, which fails if the name is passed to `net.Dialer` | Each address gets its own attempt |
| `HasUnreadBytes` was always false with a custom dialer, which every gateway's client has | `TestPoolSeesUnreadBytesOfACustomDialer` | `rpc.WithDialer` and `Config.Dial`. A plain `grpc.WithContextDialer` stays opaque |
| grpc-go refuses a token with a newline as `Internal`, which the client retried as `unavailable` | `TestInvalidInputIsRefusedLocally` failed first | `New` refuses it |
| A write's deadline overflowed with the largest `Config.Timeout`, and one without a monotonic reading was off by any change of the wall clock | `TestWriteDoesNotExpireUnderTheLargestTimeout` failed first | It is computed from the remaining time, and saturates |
| `StopFollow(nil)` from the first `LoadCursors` was returned as an error | `TestFirstLoadCursorsCanStopFollow` failed first | `Follow` returns nil |
| With `--endpoints`, `bench` left a node that did not answer out of the CPU time per write | `TestCPUTimeOfOnlySomeNodesIsNotReported` failed first | The figure is then not measured |
| After an aborted `check`, write callbacks could modify the history during its validation | Read in the code | Each writer waits for its callbacks |

| Read | No mismatch, because |
|---|---|
| `ClientStream.Header`, `WithDisableRetry` | The header is nil only if none arrived. Transparent retries remain, but only for a stream that the server did not process |
| A `SendMsg` that outlives its handler | The status cancels the stream's context, which ends the wait for write quota |
| Shared frames and pooled leaves | A `SliceBuffer` is never returned to a pool. A leaf's only pointer is into its own allocation |
| `Config.Applied` and the replay | It never exceeds the commit index. With asynchronous writes Raft delivers only stable entries, so the replay finds them in the log. Configurations are adopted at commit, not by the machine |
| `TrackedMessage`'s empty trailer | `mem.Reader` frees it only after the buffers before it, and the writer discards those after the write |
| Recycled diff buffers | A read has one attempt at a time, only a message with a single result is recycled, and the reader copies the last key |
| Porcupine | Calls sort before returns at equal times, `Step` copies the state that it changes, and a timeout counts as a violation |

Not fixed:

- The default dialer cannot connect over a round trip above 400 ms. A Go client can set `Config.Dial`.
- An admin request whose connection breaks fails as `unavailable`, although it may have been applied. Repeating it is safe, but a lost `token create` needs a `token revoke` first. [Fixed later](placement.md#failures).

## Fifth pass: 441e20a to 0a5598a

Model-labelled: Claude, a model that wrote none of this code, did this pass and its fixes, and no person has checked them. It read the non-test Go lines of those commits outside `test/`,
and grpc-go 1.86's `SendMsg`, server writer and `mem.Reader`. It also read most of the product diff from 1e4f530 against the design criteria. A search for repeated blocks found only import lists.

| Finding | Evidence | Fix |
|---|---|---|
| A client never reset its list of relay candidates. A later failover therefore went to nodes that are no relays, each of which opens a feed to every leader, while relays were healthy | `TestSecondFailoverTriesTheRelaysBeforeOtherNodes` failed first | The list restarts when a stream that is at least 1 s old lists no stale shard. The partition measurements predate this |
| With 128 or 256 shards, a scan's page size equalled one of a diff's first two. After each page the node read a larger one ahead, which nobody requested | `TestScanRequestsThePageSizeThatANodeReadsAhead` failed first. The cost was not measured | A scan avoids those two sizes |

| Read | No mismatch, because |
|---|---|
| A sent diff message is recycled | The writer copies or writes a frame before `Discard`, and only that frees the trailer. `SendMsg` holds a reference until it returns. A stream's clean-up runs on the writer's goroutine |
| A received page is recycled | The codec copies it out of gRPC's buffers. Cursors, roots and the last key are copies. The three users of `ReuseBytes` encode a page before they return, and the page cache never enters the pool |

Not fixed; read in the code and not reproduced:

- After a relay replacement, an idle shard that was stale stays listed for up to 1.25 s more, because the trial consumed its doorbell. One that was current stays unlisted for the new relay's first 0.5 s.
- Each loss of the control connection can also replace the bulk connection, and so restart a large message on a slow, lossy network.

## Sixth pass: the library calls added after c3f1e78

Model-labelled: Claude, a model that wrote none of this code, did this pass and its fix, and no person has checked them. It read the changes to `rpc`, `transport`,
`admission`, `goheap`, `batchhash` and most of `multiraft`, the block cache, and the senders of `historysync`. The library source that it opened was grpc-go's `recv` and
`mem`, raft's leadership transfer, otter's `Set`, and the runtime's pacer and weak pointers. No call of MinLZ has changed.

**A fragmented heap was collected without pause.** The soft limit was the live heap plus a headroom. But the runtime subtracts the free slots of partly used spans from the limit
before it computes the heap goal, and cannot release them. Once they fill the headroom, the goal equals the live heap, however much memory `--memory-limit` allows. A node
would get there when shards move away, since the leaves of all its trees share spans. The limit now leaves half of the headroom beyond those slots.

A program with `PaceCollections` allocated 4 GiB in objects of 4 KiB, freed every second one, and then allocated 2 GiB of garbage. One run each; it was not reproduced on a node:

| Heap | Collections before | After |
|---|--:|--:|
| Dense | 2 | 2 |
| Half freed | 177 | 4 |

Adding the free slots to the whole headroom would have raised every node's memory. With half of it, the limit is unchanged until they exceed 768 MiB.

| Read | No mismatch, because |
|---|---|
| `rpc.Borrowed` | `MaterializeToBuffer` takes its own reference before gRPC frees the message. One goroutine receives, uses and releases it, and pushes and doorbells are copied first |
| The compression of history pages on a second goroutine | Each answer has its own buffer. File parts, which share one, bypass it |
| The options of a `Pool` | They embed a `DialOption`, and the pool removes its own before it dials |
| A conceded pre-vote | It only drops granted responses, which Raft takes for loss. Two candidates with different placements can both concede, until the next randomized campaign |
| A transfer during a replay | The target must report itself current, so two replaying replicas do not pass the leadership back and forth. A transfer to the leader itself aborts the one in progress |
| The loop around `FreeOSMemory` | It waits for a whole collection and its sweep, which clears the weak pointer. `Value` keeps the object only through a collection that is already running |
| The block cache | `maphash.Comparable` hashes a file's address, and each entry keeps that file reachable, so the address is not reused. A shared block never returns to the pool |
| Cached tree diffs | They hold the whole key range, are weighed, and have keys of their own. A failed load is not stored |
| `monitoredFile` | It passes on the results of `Write`, `Sync` and `SyncData` unchanged, and retries none |
| `PREFETCHT0` | It cannot fault, so rounding the address down to a cache line is safe, also for an empty slice |
