# dial-1: the connection to an unreachable node stays open and redials

- **Found by** repeating `TestCutOffWatcherOfLargeClusterDialsAtABoundedRate` on a [runtime that yields at random](../intermittent-tests.md). It counted 856 to 980 dials a minute, with a limit of 900; the ordinary runtime gave 830 to 842.
- **Cause:** after a failed request the client closed the connection only in the state `TransientFailure`. gRPC fails the waiting calls first and sets that state afterwards, so a caller that ran at once saw `Connecting`.
- **Fix:** the pool records the failure of its own dial, which precedes both. It costs two atomic stores per dial.
- **Tests:** `TestFailedDialIsKnownBeforeTheChannelStateChanges`. The first test then passed 60 of 60 runs on the yielding runtime, after about half had failed.
