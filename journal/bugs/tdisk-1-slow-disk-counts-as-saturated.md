# tdisk-1: a slow disk counted as saturated, and erasure missed its bound

- **Found by** an independent model tester of [the yielding of background writes](../saturated-disk.md). It was never released.
- **Symptom:** write-backs took 20 ms at any concurrency, after a few fast ones or with jitter. Under 32 small writes a second, a replaced value stayed in the files for 43 s, against a bound of 27.
- **Cause:** the only signal was the mean write-back against the shortest since the start. After one fast write all merges shared one write for good, whether or not the log gained from that.
- **Fix:** background work yields only while the log waits behind it too. The log reports each sync, and those that overlap a background operation of the node must take twice as long as the others, plus 2 ms. Both are means, so they follow the disk and one fast sync is no reference. A log without a sync for a second is idle.
- **Cost:** one mutex and one reading of the clock per log sync, and at each end of a background operation. Not timed.
- **Test:** the last three cases of `TestBackgroundWritesYieldASaturatedDisk`. Its earlier cases now report syncs of 24 ms against 9, the closest pair that was measured on a saturated disk.

| Disk, one run each | Oldest value before, by the tester | After |
|---|--:|--:|
| 20 ms after a fast first write-back | 43 s | 23 s |
| Two of three write-backs take 30 ms | 43 s | 23 s |
| Always 20 ms (the control; another run ended in its set-up, with a live value not found in the files) | 24 s | 22 s |
| The first, and `fdatasync` takes 20 ms after two fast ones | not run | 23 s |

| Option (not built) | Verdict |
|---|---|
| A fixed threshold for the log's syncs, or their shortest as the reference | The same mistake on a disk whose syncs are slow too |
| The shortest recent write-back as the reference | Jitter keeps it short, and an idle log would still hold the merges back |
| No yielding | The fallback. It gives up a write p99 of 145–162 ms for 219 |

## Limits

- **`peak --sustained` was not run again.** The new condition can only make yielding rarer. Where nodes share a disk, a node's reference includes the delay from the others' writes, so some of the gain may be lost.
- The reference changes only when a sync overlaps no background operation. A disk that becomes slow during uninterrupted merges counts as saturated until they pause.
