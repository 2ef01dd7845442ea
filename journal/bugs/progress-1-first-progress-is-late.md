# progress-1: a subscription's first progress can exceed its interval

- **Found by** repeating `TestQuietNodeAddsNoDelayAndWithholdsOnlyProgress`: 2 failures in 321 runs, and 26 in 621 with [jitter near its bounds](../intermittent-tests.md).
- **Cause:** progress is sent by the first sweep after its deadline. Later deadlines leave time for that sweep, but the first was drawn from the whole interval, so it could be 83 ms late. No answer was wrong.
- **Fix:** the first draw subtracts the sweep's interval too. It costs nothing.
- **Test:** `TestFirstProgressArrivesWithinTheInterval` has 200 subscriptions, and failed 20 of 20 runs before. The first test then passed 2,000 runs.
