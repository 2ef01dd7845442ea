# Tests that failed on a slower machine

A full run on a machine with CPU steal and a slower disk failed nine tests, and took 1,855 s of the 1,500 that it may.

## The order of steps

The three stages took 268, 614 and 970 s. In the last, `cluster` ran beside the benchmark's workloads, the planted bugs and about 30 clusters that fill loop devices. `nice` gave it the CPU, but not the disk.

| Change | Reason |
|---|---|
| `workloads` and `planted` run in the first stage, above the simulations and linters | Neither side asserts a time bound |
| The first stage also fills the build cache | `test` and `race` began with a minute of compilers on every core |
| Three packages that need minutes under the race detector, on few threads, start beside `test` | They were the last to end, at 350 and 380 s, while the others took at most 140 |
| `test` and `race` run 13 packages at once on 32 cores, the longest first | With 32, each with 32 parallel tests, goroutines waited for longer than a stream's silence limit |
| The tests of full disks are a step of their own, `disks`, which runs alone | They write gigabytes through loop devices to the disk on which every other cluster calls `fsync` |

Only the end of a long output is read, so a failed run ends with each failed test's first assertion.

## The tests

| Test | Cause | Change |
|---|---|---|
| `TestLoweredRetentionBringsTheProgressForward` | A subscription's first progress is due at a random time within 20 s. In about 1 of 40 runs that fell into the 0.5 s in which the test expects none | It waits for that progress first |
| `TestUncertainWriteBehindRefusalMovesToNewSession` | It held the fake's mutex, which stops heartbeats too, until two batches were in flight. If the large batch left alone, it closed the write window for 0.5 to 1 s, and the stream was silent after 0.6 s. A lost wake-up in the write intake was a wrong guess | The fake defers requests and keeps sending heartbeats |
| `TestRunningClientNeverUsesAClusterThatTakesOverAllAddresses` | A write whose attempt is unanswered at its deadline of 1.5 s rightly has an unknown outcome | Virtual time |
| `TestScenarioDrainFreesADiskWithNoFreeSpace` | With a retention of 1 s, a slow start let the value of 1 MiB be flushed before the disk was filled. The log then deleted its files, the next flush fitted, and no write ever waited: 3 of 72 runs with nodes paused at random. A fixed delay before the fill did not reproduce it | The retention is shortened after the fill: 0 of 90 |
| `TestScenarioShorterRetentionFreesAFullDisk` | Filling 1 GiB had one deadline of 2 minutes, of which the test itself sleeps 45 s. That is a throughput target, which busy cores missed | Each write has the client's timeout, and the refusal must come within the disk's size |
| `TestSlowFollowerOfRevertedKeysFallsBackToOneNetDiff`, `TestFaultyPushesOfTwoReplicasFallBackToPages` | They failed in 4 of about 13 runs of the package with pauses of up to 0.7 s. The first needs its handler to have been blocked for a while when the last push arrives, and a worker that starts late has not been. The second counts page requests, which depend on timeouts | All tests of the push fixture run in virtual time |
| `TestFollowThatStartsBehindASlowUploadDoesNotRestartIt` | A bug of the client. A request that timed out behind an upload reset the connection unless the upload had advanced within 0.6 s, so a pause of the process restarted the upload: 859 ms had passed, but 2 ticks. With pauses of about 1 s, 2 of 66 runs failed | The stream's ticks decide too: 0 of 42, and `TestPauseOfTheProcessDoesNotEndAnUpload` |
| `TestSlowUploadWithoutSocketStatisticsIsSaved` | It inferred from a timeout of 8 s that an upload of 6 s was not repeated | It counts the bytes. Without the presumed upload time it fails, with twice as many |

Pausing a test's processes at random with `SIGSTOP` found more than busy cores did.

## Removing the causes by kind

Fixing the tests that had failed was not enough. The next full run failed two others, `TestDoorbellsOfPushedShardsStopAndResume` and `TestOnlyTheFirstListeningAddressIsDialledLate`.
An independent model tester then repeated every package under random pauses, and sorted 23 failing tests into kinds. Each kind now has one remedy.

| Kind | Remedy |
|---|---|
| The test asserts that no failure detector fires, or has a real-time limit on work that is counted in ticks | The client's tests against the fake cluster run in virtual time, on in-memory connections. Only two that need sockets or subtests remain in real time |
| An assumed order of two goroutines | The test waits for the event. The test of muted doorbells narrowed its feed before the last shard was muted, which left three shards, below the minimum for another narrowing |
| Unseeded randomness | gRPC's jitter is off in the test of redials, which now checks all 40 addresses. The property tests have a fixed seed. CI replays the committed fuzz inputs, and `scripts/fuzz.sh` searches for new ones |
| The search for a linearization had a timeout | It has a limit of 5 million steps. The largest search of the simulation's runs took 8,416 steps for 7,630 operations, and an exponential one takes about 6 s and 1 GiB per million |
| The checker took a stall of its machine for a broken promise | It records a gap of 250 ms in its own execution as a fault. A bound starts again at the gap's end, unless it had already passed. Late reads have their own verdict, `reads_available` |
| A procedure had to fit into a fixed window of load | The window stays open until the procedure has ended. Its limit of 38 s is unchanged, and starts again after a stall |
| Steps with time bounds ran beside each other | `test`, `race`, `promises`, `cluster`, `netns` and `disks` run alone, and the first two with 9 packages and 9 tests at once on 32 cores |
| Product bugs | [frame-1](bugs/frame-1-send-succeeds-after-the-end.md), [entry-1](bugs/entry-1-declared-length-is-allocated.md) and [soak-1](bugs/soak-1-kill-during-a-removal-reports-damage.md) |

The conversion to virtual time was mechanical, except for one test that slept under the fake's mutex: a goroutine that waits for a mutex stops the virtual clock, so the fake now delays its response instead.

soak-1 had been left open as harmless. But the simulation fails on any report of damage, and every change shifts its schedules, so each commit was a new draw. An open bug that a fault test can reach is an intermittent failure.

`TestCrashedNodeDoesNotExitWithUsageCode` required SIGABRT after SIGQUIT, and got SIGSEGV once in a sweep and once in up to 600 further runs. That run's dump ends within the stack of a goroutine in a system call.
The inferred cause is that the Go runtime unwinds stacks while their threads run. A supervisor restarts the node after either signal, so the test accepts both once the dump has begun. It still fails for the runtime's exit code 2.

One failure is unexplained. `TestConcurrentRangeReadsWaitForEachOther` failed once in 9 runs of its package, with one thread per process and three runnable threads per core: the node closed prompt HTTP connections as stalled.
It did not recur in 40 runs with pauses, 48 on starved cores, 48 bursts beside a paused node, or with clients that paused before, within or after their request.
The budget measures a transfer until its goroutine runs again, so the node may have counted its own scheduling delay as the client's.

## Finding the rare ones by volume

CI then refused a submission for `TestOnlyTheLogAndExpiryUseTheReserve`, which fails about once in 100 runs and needs no pause. The sweep above had 13 to 15 runs per test, which cannot find that.

So each test binary was built once, and each test was repeated in its own process with an equal share of CPU time, and more for new tests. Quick tests got over 1,000 runs in each of three builds:

| Build | Purpose |
|---|---|
| Ordinary, mostly with `GOMAXPROCS=32` | CI's `test` step |
| `-race -tags invariants` | CI's `race` step. It costs the most per run, and found nothing that the others missed |
| An overlay of the Go runtime | The scheduler is randomized as under the race detector. Goroutines yield before 1 in 4 to 64 mutex and channel operations. A quarter of the durations from `rand.N` lie within 1% of a bound |

The overlay produces only schedules and draws that are possible anyway. It raised the reserve test's rate from 1% to 9%, and that of the progress test below from 0.6% to 4%.

| Test | Cause |
|---|---|
| `TestOnlyTheLogAndExpiryUseTheReserve` | [reserve-2](bugs/reserve-2-waiter-takes-released-space.md) |
| `TestQuietNodeAddsNoDelayAndWithholdsOnlyProgress` | [progress-1](bugs/progress-1-first-progress-is-late.md) |
| `TestCutOffWatcherOfLargeClusterDialsAtABoundedRate`, only with the overlay | [dial-1](bugs/dial-1-unreachable-connection-stays-open.md) |

All three were bugs of the product, and no assertion changed.

### A seed did not always repeat its simulation

A passed simulation predicts CI's result only if the seed decides the whole run. Running each test twice, and comparing the counts of goroutine switches, showed two leaks.

| Leak | How it showed | Fix |
|---|---|---|
| `/metrics` had the real process's memory and CPU time, whose digits decide the response's size. The checker's bit rot fetches it too | 2 of the 6 runs that fetch it differed from their repetition | The simulation's build omits those collectors: `TestMetricsHaveNoValueOfTheRealProcess` |
| The block cache's hash seed is drawn when its package is initialized, outside the seeded scheduler. It decides which reads reach the disk | One test had two schedules. A trace of the switches diverged among disk reads, and the printed hash seed had one value for each schedule, in 5 and 19 of 24 runs. Why the earlier draws vary was not traced | Every draw during the initialization is one constant: 20 equal runs, and `TestSeedOfAPackageDoesNotDependOnEarlierDraws` |

### What was not explained or fixed

On six saturated cores, four tests of real processes failed by timeouts: `TestProceduresUnderLoad` with 65 stalls of the host, `TestScenarioEndlessRebuild`, whose leadership did not return, `TestReadsOfTheLargestValuesStayWithinTheMemoryLimit`, and on a third of a core `TestConcurrentRangeReadsWaitForEachOther`.
They need the cores that CI gives them, so such a sweep says little about them.

The eviction in that last test did not recur in those 15 runs, nor in 48 bursts of HTTP requests with one thread on a shared core. The guess about the scheduling delay is unconfirmed, so the budget is unchanged.
