# Review of changed tests

A test that is wrong must be replaced by one as strict. A model that wrote none of these edits read them, so every verdict is model-labelled. A verdict rests on reading unless it names a run.

## From 1f3fee5a to 6566fcac

| Edit | Verdict |
|---|---|
| The benchmark's unscheduled writes get 10 minutes instead of 1 | **Looser**, after a full-size load had failed. Restored for every workload but `real-size`, where a write can therefore wait over a minute without failing the run |
| `TestMetricsAlertsAndProfiles` allows five more labels | **Looser**, on every metric. Now only on the `request` and `consumer` metrics, which bound their values; it passes |
| The benchmark's bursts grow up to fourfold above 300,000 writes/s | The same writes, with the delay counted in each latency. But **larger bursts are cheaper to serve**, so such runs are not comparable with earlier ones. Up to that rate the interval is unchanged |
| `first_doorbells_seconds` no longer includes the wait for readiness | More exact, and **not comparable** with earlier figures |
| With `--spread-displays`, 500 consumers start at a time | An easier set-up, which is not measured |
| The benchmark's journal is in the order of sending | Stricter: a generation that decreases is now a violation |
| The benchmark checks gets, writes and changes in passes | As strict. Each comparison remains. A get's candidate versions can differ by one burst |
| The checker's half-dead faults and HTTP clients use only primary nodes | As strict: without sites those are all nodes. With sites, it sends no HTTP request to a standby node, and makes none half-dead |
| The recovery of a stored cursor, `FuzzReplay`, the doorbell and packet tests | Stricter |
| `TestExpiryFreesADiskWithNoFreeSpace` | Stricter: an expected failure became an assertion. It now has a reserve, as a node does |
| `TestErasureOfABusyStoreNeedsOnlySnapshots` is told the retention | As strict for a node, which always tells it. Without that it fails (1 run) |
| `TestRebuildKeepsTheLastReadableCopyOfAValue`, `TestScenarioUnreadableNode`, the flush interval | As strict: only the set-up follows the new layout or constant |
| `TestSlowFollowerOfRevertedKeysFallsBackToOneNetDiff` | Unchanged; the client was fixed. 100 of 100 runs pass |
| The push tests start at the leader; `goheap`; the alerts name their consumer | As strict for the new designs |
| The rights test accepts `not_found` | As strict: only on two new routes, and only for a credential with the right |
| The dock and indexer tests | As strict. After a kill, the rows must equal the state at the last complete diff. The slow link still takes 4 s against a timeout of 3 s. The indexer's tests no longer cover gRPC, which it no longer uses |

Two product changes were also read. The key sampler's reset is right, since each message asks for the interval first. The fix of [site-2](bugs/site-2-recovery-stops-a-restarted-member.md) **let two members hold one shard**, and is corrected.

## From 8e7ec58 to 22b6ef1c

Only `test/operations`, `test/cli`, `test/planted` and `internal/testing/check` were read, and nothing was run for this part. Most edits are as strict, and several expected failures became assertions. These check less. All but the last follow a behavior that was removed, so the old test cannot be restored:

- The reboot beside a dead node now runs `confirm-disk`, since the witnesses are gone.
- A dead member of an exclusive group needs a restart or a removal. Three tests of automatic takeover now use a fenced sink.
- Upgrades stop all nodes. The tests of rolling upgrades and downgrades are gone, and undo files of versions 1 and 2 are only lists of roots.
- `follow` refuses an output file that it used to repair, and must be restarted after its cluster is replaced. That test has lost its `--group` case.
- `stalled_statfs` waited 5 s and for readiness before it started, and the checker's held cursors had no slot. Both are replaced, as below.

## Loosened tests that were restored

| Test | Loosened to | Now |
|---|---|---|
| `TestStallsCostAPrefixFollowerAtMostOneJoinPerShard` | Up to 30 joins instead of 20 | The original, with [the product fixed](bugs/push-1-second-stall-repeats-joins.md) |
| `TestJumpOfAllClocksSuspendsExpiry` | Records fell due 5 s after the jump instead of at once | The original was wrong: a leader cannot know of the jump before its next heartbeat replies. Records now fall due after 150 ms, and others, from before and after the jump, only by the jumped clock. It passes 40 of 40 seeds. A sweep that goes on for 2 s fails 3 of 3, by either clock |
| `stalled_statfs` | A wait before the fault | The original was wrong: the previous fault can make a node unhealthy up to 5 s later. The fault starts at once again, and the original sample excuses only that status. `statfs` then stays blocked until 5 s have passed and every node is ready. The original's 3.5 s were too short for a health status that `statfs` causes |
| `holds_exact` | No cursor had its slot | Half of the diffs use the cursor as delivered. The reason for the edit was mistaken: the readers' token may not reopen that slot, so the range ends anyway |

## From 3d843d86 to 19d011ea

A second model read these, including the restorations above. No edit needed to be reverted.

| Edit | Verdict |
|---|---|
| `.ci/run`: other stages, fewer packages at once, `netns` and `race` in two steps each | As strict: every step and test still runs, with the same flags. The tests with time bounds meet less load from other steps |
| The three restorations of the table above | As strict. One gap: `stalled_statfs` accepts an unhealthy status that ends while `statfs` still blocks, whatever its cause |
| The checker waits for the timed writes before the first fault | As strict: they keep the bound of 2 s, and the wait ends there |
| The checker removes `unknown-after-recovery` after a recovery | As strict: it is a step of the runbook. It still checks that no shard has two members |
| `TestProceduresUnderLoad` runs four tests apart from the others | The same loads and limits, on a less loaded machine |
| The rolling restart waits until a node leads, before `safe-to-stop` | **Slightly looser** in a precondition: a node may lose its leaderships again before it stops. Left, since the immediate assertion fails after any election |
| `TestSiteRunbooks` heals the link after the recovery | As strict. The original let the proxies deliver the write that it expected to be lost |
| `TestGracefulStopAnswersAcceptedRequests`, `TestLostRestartDoesNotReplaceALaterProcess`, `TestLoweredRetentionBringsTheProgressForward` | Stricter, or as strict with a set-up that has no race |
| `overwriteUntilRefused` bounds the bytes instead of the total time | **Looser in time**, from 2 minutes in all to 1 for each write. Stricter in bytes. Left, since the speed of filling a disk is no promise, and belongs to the machine |
| The drain of a full disk lowers the retention after the fill | As strict: the set-up now always causes the blocked flush |
| `TestSlowUploadWithoutSocketStatisticsIsSaved`: a timeout of 1 minute instead of 8 s | **Looser in time.** The 8 s excluded a second upload, which a count of the bytes now excludes exactly. Left |
| The client's tests of pushes, and of a takeover, in virtual time | The same assertions. Under the race detector they run on one thread, so they meet fewer interleavings |
| `TestUncertainWriteBehindRefusalMovesToNewSession` | As strict: both batches are still in flight together |
| `TestLongDiffRequestsLessWhileItsPagesAreDelayedInTransit` disables the scheduling probe | The same assertions, but no test has both the probe and a delayed link. That was run by hand, below |
| `TestDelayedDepartureReleasesNoLeaseOfALaterProcess`, rewritten for run IDs | Stricter. It no longer passes through the forwarder, which `TestReopenedStreamContinuesAsItsMember` does |
| `TestGroupDropsStandbyOnlyInBothSites` | As strict, and it now checks a write after the recovery. It has lost the check of a write right after the option is added again |
| The copy check, the gateway, the sink and the packages' proxy | Only additions. The prefetch test lost the call of a deleted function |
| `real-size`: a failed step does not end the run; the targets | Stricter: the run and that step's targets still fail, and so does a loading write of over a minute, which closes the first row of this page. The storm's write p99 is bounded by twice the steady one instead of 100 ms, as its target is defined |
| `real-size`: the storm's roots are up to an hour of writes old when it begins; the live phase takes at most 10 s | **Not comparable** with earlier runs, whose roots were older by the writes of the preceding steps |
| Consumers that start in batches wait for the generations from before the first batch | An easier set-up if writes run meanwhile. The final comparison of the copies is unchanged |

### The fixes of that range, on real processes

Three to six nodes and their clients shared three cores. Each figure is from one run, unless it says otherwise.

| Change | Test | Result |
|---|---|---|
| Shared ranges of prefix snapshots; planned reads of old values | 32 followers and two readers of snapshots, with up to 6,000 writes/s, deletes and reverts. Kills, wipes, pauses and partitions; three of four runs with small limits. Each state and old value was compared with the acknowledged writes | No wrong state among about 308,000, of which 62,000 were snapshots. The first run preceded the planned reads, and ended before its slowest follower had caught up |
| client-3 | The same runs, with handlers of up to 0.8 s that sometimes fail | At most 2.3 s of unlisted lag |
| report-1 | [A crash loop](bugs/group-1-crash-loop-under-one-id.md) | Fixed for new IDs; **open under one ID** |
| push-1 | Six stalls of all nodes, of 0.5 to 3 s, under 80 followed shards | 0 to 82 joins per stall; exact copies |
| Leaderships when all replicas stall | All nodes stop for 0.4 s every 3 s, and one restarts | It leads again within 3 s, and keeps its leaderships |
| The same beside a slow node | One node also stops for 0.35 s every second | It loses its leaderships within 4 s. With common stalls every 9 s they returned **once, for 3 s**, in 54 s; with one every 3 s, never |
| The repair pacer | A wiped node under 3,000 writes/s, with and without a source that pauses for 6 s | Healthy after 10.5 and 1.7 s; write p99 51 and 50 ms. There was no run without the change |
| The bulk window's scheduling delay | A snapshot through 40 Mbit/s with a buffer of 4 s, by a consumer that is stopped for two thirds of the time | The link's queue stays below 110 ms, against 92 without stops |
| Unknown holders; run IDs | A site is lost while an exclusive HTTP member hangs. It had joined before or during the lost interval | No second member gets its shards, also after its departure. After the runbook's command the copy is exact |
| tlang-8 | Python writers count up while shards lose their quorum five times | No error, and no value out of order. TypeScript was only read |

The changes of the sink, of erasure, of slow uploads, of the encoding pool and of the sources in sparse clusters were only read.

## From 4f7f21d3 to 29c84311

A third model read these, and did not run them.

| Edit | Verdict |
|---|---|
| The test consumer of `internal/consumer/push` checks the order of each push | Stricter |
| `TestCheckFindsPlantedBugs` sets `CommitTimeout` | The same assertions and seed. **An easier set-up:** two faults now wait for the commits that expose the bug, so the test no longer shows that `rootdiff check` finds those bugs with its default timing |
| `TestPromisesHold` passes a `CommitTimeout` of 0 | As strict: every new wait is skipped |
| The CI step `planted` follows `build` | As strict: no step was removed |

## Not read

- New test files and the new parts of the benchmark (`intervals.go`, `worker_processes.go`), apart from `write_order*.go` and `site_faults.go`.
- `internal/tools/localcluster` and `scripts/build-release-bench.sh`.
- In the older range: files that it added, such as the checker's `process_cluster.go` and the new `VerifyDetection`, and every other directory.
- Any other product code. The browser and indexer tests were not run.
