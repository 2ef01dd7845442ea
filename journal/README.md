# Journal

Each entry records one design decision: the problem, the options with their measurements, the wrong guesses, and the choice. Entries describe the code of their time, and [the manual](../README.md) describes the present product.

[`bugs/`](bugs) has one report per bug, with its symptom, cause, fix and test. A title marked "open" or "partly open" is a [known issue](../docs/known-issues.md), and one marked as a limit is in [the failure model](../docs/guarantees.md#limits). A "Resolution" supersedes the text above it.
[`experiments/`](../experiments) keeps the code of rejected designs.

## Trees and storage

- [Tree shape](tree-shape.md): node boundaries that depend only on the keys.
- [Storing a day of roots](history-storage.md): change sets and checkpoints.
- [Checkpoint layout](checkpoint-layout.md): storing tree nodes as deltas.
- [History in key order](sorted-history.md): runs, merges and expiry.
- [Trees in arenas](tree-arena.md): applying a write at twice its roofline.
- [Trees beyond memory](trees-beyond-memory.md): eviction, and one read per leaf.
- [Storage costs](storage-costs.md): flushes, back-pressure and the sizing coefficients.
- [Fewer copies](fewer-copies.md): merge levels, erasure, write-back, and scans after a mass delete.
- [The disk path](disk-path.md): what the disk sustains, one queue for background I/O, and erasure cycles.
- [A saturated disk](saturated-disk.md): what the slowest writes wait for, and how flushes and merges yield to the log.
- [Symbol coding](symbol-coding.md): compressing each value once.
- [The write-ahead log](write-ahead-log.md): one log for all Raft groups of a node.
- [Idempotency keys](idempotency-keys.md): keeping them at the full write rate.
- [Erasure](erasure.md): removing deleted values from the files of a quiet node.
- [Repair](repair.md): finding damage, and healing it from several replicas.
- [Storage leads](storage-leads.md): suspected faults of storage and replication that were investigated.

## Replication and recovery

- [Replication](replication.md): hundreds of Raft groups on one node.
- [The shard's state machine](shard-state-machine.md): sessions and the shard clock.
- [Reads by time](reads-by-time.md): dating writes by a quorum of wall clocks.
- [Record expiry](record-expiry.md): a sweep with conditional deletes.
- [Peer transport](peer-transport.md): detecting failed connections.
- [Raft's observer](raft-observer.md): separating Raft from admission and health.
- [Leadership](leadership.md): one rule for transfers, and the probe.
- [Joint consensus](joint-consensus.md): moves that survive the loss of a zone.
- [State transfer](state-transfer.md): bringing a new or returning replica up to date.
- [Restart recovery](restart-recovery.md): restarting on a disk that may be old.
- [Disk proof](disk-proof.md): the same without witnesses or clocks.
- [Quorum recovery](quorum-recovery.md): restarting groups whose majority is lost, and fencing the lost disks.
- [The restore boundary](restore-boundary.md): a restored cluster has no earlier past.
- [Unconfirmed metadata](unconfirmed-metadata.md): what a recovered metadata group may act on.
- [A standby site](standby-site.md): learners in a second site, switchover, and consumers that are never ahead.
- [Independent test of the standby site](site-test.md): the runbooks and faults in each step, on real processes.
- [Rollback detection](rollback-detection.md): how clients notice that all disks were restored.
- [Restart replay](restart-replay.md): bounding the work of opening a store.
- [Restart time](restart-time.md): from a power loss to the latest root.
- [A restart at peak](restart-storm.md): elections, catch-up and the heap in the first seconds.

## Clusters and operations

- [Placement](placement.md): one metadata group for 1,000 nodes.
- [Cluster identity](cluster-identity.md): which cluster a node or client belongs to.
- [Node identity](node-identity.md): connections that reach the wrong node.
- [Health](health.md): detecting nodes that are alive but slow.
- [The disk reserve](disk-reserve.md): expiring history with no free space, and disks that hang.
- [Request metrics](request-metrics.md): counting per message, and sampling hot keys.
- [Tokens and operations](security-and-operations.md): authentication without a metadata leader.
- [Token revocation](token-revocation.md): when a revocation is certain.
- [Credential renewal](credential-renewal.md): reloading in clients, and when a refusal is final.
- [Format upgrades](format-upgrade.md): switching formats in a running cluster, which the next entry replaces; an independent check of upgrades from the three releases.
- [One protocol version](one-protocol-version.md): a full stop, and migration at the start.
- [Format 5](format-5.md): raising the version without repeating the migration.

## Doorbells and diffs

- [Doorbell fan-out](doorbell-fan-out.md): thousands of subscribers on a hot shard.
- [Ranked sources](ranked-sources.md): how clients and relays choose where to read.
- [Reconnection](reconnection.md): redialling after an outage.
- [Partition healing](partition-healing.md): the latest root after a partition of a large cluster.
- [Partitions under overload](partition-overload.md): the same without spare CPU.
- [Long diffs](long-diffs.md): work that follows the changed keys.
- [Parallel diffs](parallel-diffs.md): key ranges and compressed pages.
- [Page bundles](page-bundles.md): sending values as they are stored.
- [Planned reads](planned-reads.md): a long diff from three cold disks.
- [Cold old values](cold-old-values.md): the same rounds for pushes, and a failure that they did not cause.
- [Pushed diffs](pushed-diffs.md): serving current consumers without requests.
- [Pushes that cost per change](fan-out.md): one index of prefixes, heartbeats instead of doorbells, and merging in the client.
- [Pushes in an overload](push-overload.md): why a stall ended every subscription, and what 30,000 consumers cost.
- [Bursts and collapses of pushes](push-collapse.md): the memory of pushes, and four feedback loops of spread followers.
- [A gateway's followers after an outage](gateway-overload.md): why HTTP followers and polls collapsed, and what a followed shard reserves.
- [30,000 consumers](many-consumers.md): what a snapshot of a few keys costs, and the steady state of a prefix on every shard.
- [Poll](poll.md): skipping states over gRPC and HTTP.
- [Reconciliation](reconciliation.md): correcting a copy without a snapshot.

## Consumers

- [Consumer groups](consumer-groups.md): leases, and the meaning of lag.
- [One follower for all assignments](follower-pause.md): pausing instead of restarting.
- [Many groups that start together](group-start.md): shared commits and packed heartbeats.
- [Stored cursors](stored-cursors.md): exclusive leases and fenced sinks.
- [Expiry and holds](expiry-and-holds.md): expiring history under settings that may be stale.
- [Slots](slots.md): holds that the cursor names and the shard enforces.
- [Event streams](event-stream-resumption.md): resuming an `EventSource`.
- [Example consumers](example-consumers.md): where the obvious consumer code is wrong.

## Clients and commands

- [The Go client](client.md): sessions, failure detection and `Follow`.
- [WriteMany, GetMany and reverse scans](many-and-reverse.md): the order of a retry, and reading backward with outlines.
- [The Python and TypeScript packages](language-clients.md): lanes, continuations and a status that expires.
- [Returned slices](returned-slices.md): who owns the bytes of a result.
- [Interfaces](interfaces.md): the costs of gRPC, HTTP and the command line.
- [The output of `follow`](follow-output.md): one writer per file, and a reader that confirms.
- [Import](import.md): importing, exporting and backing up quickly.
- [Incremental backups](incremental-backups.md): chains, partial backups and S3.
- [Operations](operations.md): recording the author of a change in the shard.
- [Bulk commands](bulk-commands.md): import, prefix deletion and undo as operations.
- [The PostgreSQL sink](postgres-sink.md): one statement per batch, and reconciliation without a shard column.

## Overload

- [Admission](admission.md): one signal in place of seven.
- [Three times the capacity](write-overload.md): unknown outcomes, the followers' backlog, and HTTP callers that time out.
- [Rate limits of tokens](token-rates.md): the default share of a token at full speed, explicit limits, and how nodes share one.
- [Load pacing](load-pacing.md): batching by commit latency.
- [Backlog pacing](backlog-pacing.md): a node that returns under load.
- [Catch-up admission](catch-up-admission.md): sharing a node between live and returning consumers.
- [Ending a storm](catch-up-share.md): the cores of catch-up, and pages that different roots share.
- [Idle cores](idle-cores.md): measuring what catch-up may take.
- [The bulk window](bulk-window.md): keeping catch-ups out of the network's queues, and away from slow nodes.
- [Stalled readers](stalled-readers.md): bounding the memory held for clients.
- [Cancelling and charging reads](read-cancellation.md): reads whose callers have left, and their memory.

## Speed

- [Sync capacity](sync-capacity.md): the new data plane as a whole, and what limits it.
- [Where the time goes](where-the-time-goes.md): phases, tails and limits at full size.
- [The write path](write-path.md): the cost of a write in a replica.
- [The cost of the fixes](cost-of-the-fixes.md): `peak` before and after those of followers, reads and the log.
- [Frames beside gRPC](frames.md): the cost of a message, and polling.
- [From the client to the log](cost-per-write.md): packed writes, sessions, the load generator, and unknown outcomes in an overload.
- [The cost of the load](load-cost.md): the writers, the consumers and their checks on the nodes' machine, and the timeline.
- [A fast path beside Raft](raft-fast-path.md): the cost of an entry, direct log writes, and the gap after a kill.
- [Where a write's time goes](write-path-costs.md): the nodes' CPU time by part, the heap, the log's reads, and the length of the window.
- [Write rounds](write-rounds.md): the fixed costs of each batch.
- [Write latency](write-latency.md): the tail at peak load.
- [Garbage collection](garbage-collection.md): what a collection marks, and the rest of that tail.
- [Runtime tuning](runtime-tuning.md): the Go runtime at peak load.
- [A hot shard's tail](hot-shard-tail.md): write latency beside many subscribers.
- [Idle cost](idle-cost.md): CPU and latency in a quiet cluster.
- [Many nodes](many-nodes.md): a window from the shards' rate, copysets and idle wake-ups.
- [Scale](scale.md): 1,000 nodes under load.
- [A slice on nine machines](cluster-slice.md): one slow node decides.

## Benchmarks

- [Benchmark method](benchmark-method.md): how the workloads measure.
- [Isolation in benchmarks](benchmark-isolation.md): cutting a node off at full load.
- [The baseline](baseline.md): the commit that speed work is compared with.
- [The etcd comparison](etcd-comparison.md): the same load and checks on etcd.
- [Figures of the first release](first-release-figures.md): runs up to 0.1.0.
- [Figures of the later releases](second-release-figures.md): runs from 46be621 to 8e7ec58.
- [Figures of the release after 8e7ec58](third-release-figures.md): alternating runs, the baseline and the peers.
- [Figures of the release after 1f3fee5a](fourth-release-figures.md): the last alternating runs.
- [Honest benchmarks](honest-benchmarks.md): sustained runs, spread displays, sinks and Valkey.

## Tests and reviews

- [Checking the promises](promise-check.md): the checker, and what each round found.
- [The cluster simulation](cluster-simulation.md): a whole cluster in virtual time.
- [Separate machines](separate-machines.md): the checker with real power losses and partitions.
- [Failure scenarios](failure-scenarios.md): fault suites on real processes.
- [An hour of restarts and moves](soak.md): level memory, files and descriptors at a constant size.
- [Testing the rewritten data plane](data-plane-testing.md): a model-labelled model check on real processes.
- [Second test of the data plane](data-plane-retest.md): model-labelled runs at high rates, on full disks and with new credentials.
- [Test of recovery, time and backups](feature-test.md): model-labelled findings on real processes.
- [Test of trees, frames, rate limits and polls](limit-testing.md): model-labelled findings on real processes.
- [Test of the packages and the PostgreSQL sink](language-test.md): model-labelled findings of a new user on real processes.
- [Rerun of the testers' scripts](script-rerun.md): model-labelled results of 184 reproductions on real processes.
- [Review of changed tests](test-change-review.md): a model-labelled second reading of edits to existing tests and checks.
- [Tests that failed on a slower machine](intermittent-tests.md): the order of the CI steps, and the cause of each intermittent failure.
- [Design review](design-review.md): model-labelled findings on the design.
- [Library review](library-review.md): model-labelled findings on dependencies and defaults.
