# pause-1: a local cluster's `Pause` returned before the node had stopped

- **Found by:** one failure of `TestLostQuorumIsReported` in a full CI run. A put succeeded just after two of three nodes had been paused.
- **Cause:** `Pause` only sent SIGSTOP. The kernel wakes one thread, which then stops the others, so on busy cores they run on meanwhile. The new test saw such a thread in 20 of 20 runs.
  That a follower so acknowledged this put is inferred: the run kept no trace, and the failure was not reproduced.
- **Fix:** On Linux, `Pause` waits until `waitid` reports the stop. That covers every Go test and benchmark that pauses a node. The examples' Node.js tests wait for an effect of their pauses.
- **Test:** `TestPauseReturnsOnceEveryThreadHasStopped`.
