# K25 (open): changes take over a second on saturated nodes

- **Found by:** the project's benchmarks (a model).
- **Symptom:** Changes took 1.1 to 3.0 s at 300,000 writes/s, and 1.4 s for an HTTP follower whose node's link was saturated by 1,000 snapshots.
- **Cause:** A lack of CPU or bandwidth, as far as is known. Three nodes and their load on 4 cores met the bound with 300 consumers at 30,000 writes/s in 3 runs of 3, and took 1.6 s with 600 at 52,000. No new profile was taken.
- **Fix:** None. [Admission](../admission.md) slows catch-ups first, but refuses no write for the sake of live diffs, and does not share a link.
- **Test:** `TestChangesArriveWithinASecondOnSaturatedNodes`, an expected failure that showed in 3 runs of 3.
