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
