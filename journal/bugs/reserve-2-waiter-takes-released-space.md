# reserve-2: a waiting write takes the space that the reserve released for another

- **Found by** CI, as one failure of `TestOnlyTheLogAndExpiryUseTheReserve`. Repeating that test gave 7 failures in 600 runs, at three assertions.
- **Symptom:** on a full disk, a flush that had no access to the reserve completed with its space. The log's write or the expiry for which it was released then needed a second release, or found too little left and waited.
- **Cause:** the release and the repeated write were two steps, and every waiting operation retries every 100 ms. The test's timers made a retry coincide with the release.
- **Fix:** one semaphore covers each retry: the refill, the operation and its releases. An operation's first attempt takes no lock, so a disk with space pays nothing.
  Such a first attempt, or another program, can still take released space; the reserve then releases again, as in [plane-6](plane-6-growing-filler-takes-the-reserve.md). Locking every write was rejected for its cost.
- **Also:** the test's fake disk reported negative free space for a moment during a failing write. It now uses compare-and-swap.
- **Tests:** `TestWaitingWriteDoesNotTakeReleasedSpace` makes the write last for three retry intervals, and fails without the fix. It and the old test passed 2,400 runs each.
