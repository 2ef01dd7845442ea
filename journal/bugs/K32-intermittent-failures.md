# K32: failures that were seen once (open)

- **Found by:** runs of the checker, the benchmark and the tests on saturated machines; a review of the project's notes (a model) listed them.
- **Symptom, cause and fix:**

  | Failure | Cause | State |
  |---|---|---|
  | 1,226 healthy watches ended; a stalled relay was kept for 10 s; a proof read took over 2 s | Inferred in [health.md](../health.md) and [separate-machines.md](../separate-machines.md) | Changed there. None was reproduced, so no fix is shown |
  | `commits_unaffected`, seed 3137 | It compares two periods, so outside load that begins between them fails it. Three concurrent checks on an overloaded host failed it together, with nearly equal medians | Probably the same; not shown |
  | One test of `test/security`, whose name was not recorded | Probably `TestTokensWithoutMetadataLeader`, which killed a node that had confirmed a token and not saved it | The test waits for the save (8add01f). It has not failed since, in over 15 runs under CPU contention |
  | `TestStreamsCountTowardsTheQuotaOfTheirToken` | A new metadata leader lacks the groups that were not saved, so the quota was not full | The test registers them until they are listed. With four suites on 4 cores it failed 6 times before, and in none of 4 runs after. A change of leader just after the listing would still fail it |
  | `TestScanHoldsFewLargeValuesAndReturnsThoseOfItsRoots` | A collection counts pages that arrive and are discarded while it runs | The test waits for the retained memory, with half the former bound |
  | `TestCopyContinuesWithTheSamePeer`, `TestBuilderResumesAfterEveryInterruption` | In a slow run, a background merge replaced the files of the fixture | The fixture merges only on request. A pause of 1.2 s failed both before, and neither after |
  | `TestFollowThatStartsBehindASlowUploadDoesNotRestartIt` | Probably its proxy, which slept after each KiB, and so fell far below its stated rate on a busy host | The proxy has a rate limiter. A unit test that had replaced this one proved weaker, so both run |
  | `TestWatchHeartbeatAfterASlowHandlerListsTheChangedShard` | The test assumed that the first frame arrives before `takeHeartbeat`. If it arrives just after, the next heartbeat follows the new doorbell and is rightly empty | The test blocks a call that starts with a heartbeat due. A delay of 50 ms there failed the former test and not this one, which still fails without `refreshHeartbeat` |
  | `TestReadsOfTheLargestValuesStayWithinTheMemoryLimit/Diff/HTTP`: a heap of 752 MiB at a limit of 256 MiB, on an overloaded host | Garbage that outran the collector: with 32 threads on 3 busy cores, up to 250 MB was allocated during one mark phase. 58% of it was buffers that had grown for JSON escapes, which no pool accepted | They now come from the pool, and a diff recycles a page that it discards. Under that load the peaks of HTTP diffs, range reads and follows were 251 to 347 MiB in 14 runs, against 248 to 487 MiB in 12 before. The test allows 512 MiB |
  | `TestUpgradeFromRelease`: "the procedure outlasted the load" | The upgrade took 11 s of the load's 40 s, and the steps after it 30 s. Those are mostly diffs, which yield to writes on a busy host. Run alone, the test also built the program within that time | The build precedes the load, and the test no longer runs beside the others of its package. The limit of 38 s covers the upgrade and the diffs, one after another. They had been concurrent for a while, which a second reader (a model) found looser |
  | `TestQueuedWritesOfAPrefixDeletionStayOutOfAReplacingCluster`, once under the race detector | The step was sent before the client had noticed the kill, so `outcome_unknown` was right | The test then sends a second step, which must be `unavailable`: 0 of 40 |
  | `linearizable` in the simulation's `zones`, seed 1: no result in 5 minutes | The checker searched all keys of a shard together, and each expiry is an operation of unknown outcome that lasts up to 2 s | It searches keys that share no batch apart. The saved history has a linearization, found in 10 ms |
  | `TestSlowFollowerFallsBackToOneNetDiff`, 7 of 1,440 runs under contention | The test resumed its handler before the last doorbell had arrived, which then caused a fifth batch | It waits for that doorbell, with the same limit: 0 of 1,440 |
  | `linearizable` and `roots_committed` in `TestGrowthFromThreeToSixNodesUnderLoad`, in a run that was aborted after minutes without free memory | Probably the checker. An aborted run had no final contents, so `loadReceipts` assumed that followers lag by under 10 s, and ruled out timed-out writes whose receipts reads had returned. Doorbells lagged by 149 s | The history was not kept. A tester reproduced both verdicts for a correct history, and that is fixed: [rec4-1](rec4-1-aborted-check-reports-false-violations.md) |
  | `cluster_recovers`, seed 21 of `-small-limits` for 290 s on 4 cores: after `drain_node`, two new replicas fetched history for 65 s | In two traced repeats, the copy of the files outlasted the retention of 8 s and was discarded. The repair then replayed from the first generations, in the small pages of that build, and slept for three quarters of the time, which is the most that it yields | Slow, not starved, and unchanged. It repeated in 3 of 3 runs of `--faults drain_node` at 4,000 or 5,000 writes/s on 4 cores beside busy loops. The traced repairs read at least 15 pages in every 3 s, towards a fixed root. A repair waits without bound only while the node receives snapshots, which is intended |

- **Tests:** Those named. The second row and the last have none. The tests of the first row show the inferred causes, not the original runs, so they are no expected failures. A second reader (a model) saw each fail without its change:

  | Symptom | Test | Change that was undone |
  |---|---|---|
  | Watches ended | `TestWithdrawalEndsExchangesButNoWatch` | A withdrawal leaves watches open |
  | A stalled relay was kept | `TestLeaderWithABlockedRaftWorkerLosesTheHeartbeats` | A metadata leader without a recent confirmation takes no heartbeats |
  | A proof took over 2 s | `TestFollowerThatFallsBehindRefusesPendingReads` | A follower that falls behind refuses the reads that it holds |

- **Reproduced with an injected delay:** Each failed once, in a CI run on an overloaded host, and passed 10 and 12 repeats. The delay gave the same message in one run of one. The nodes' files of the original runs were not kept, so their cause is inferred.

  | Failure | Cause | Injected delay | Fix |
  |---|---|---|---|
  | `TestScenarioRepairWithoutSpaceForTheHistoryLeavesTheReserveFree`: "the leader's log still has 8663212 bytes" | The active log file grows beyond its capacity until the next one is prepared, and is released only whole. `waitForLogTruncation` assumes files of one round, and its writes of 8 bytes never move the last round beyond the pinning distance | 400 ms in `prepareNextFile`: 21,159,379 bytes | The tests with one shard wait until `rootdiff_log_truncated_entries_total` covers an entry that the follower lacks. Those with several shards still wait for the log's size |
  | `TestScenarioEndlessRebuild`: no snapshot is received | The test assumes that the peers have flushed and truncated their logs before the erased node returns. Otherwise that node can catch up from the log | `getTruncatableIndex` returns 0 for the first 10 s | The test waits for that metric before it erases the node |

- **Not analysed, and without a test:** In one of 45 fault rounds of a recorded history with one replica, six of seven follows got the latest root after 2.13 s. A node had been drained and paused. No answer was wrong.

- **Cost:** A buffer that grows for JSON escapes is up to a quarter larger.
