# K33: checks of holds were narrowed after failures

- **Found by:** a review of the project's commits (a model). A developer who wrote none of them (a model) judged each against its promise.
- **Symptom:** Nothing failed if the roots of a held shard expired late, or if many held diffs were refused.
- **Cause and fix:**

  | Change | Judgement | Now |
  |---|---|---|
  | `roots_expire` skips served diffs of held shards (e7a87de) | Each replica may keep other old roots beside a hold, so the checker cannot tell which must be refused. But the hold test allowed 2 minutes for expiry | The hold test applies the limit of `roots_expire` to roots after the held range |
  | `holds_exact` accepts a refusal whose repeat is exact (3913589) | This is [K29](K29-held-diff-target.md), which is open | K29 has an expected-failure test, and the verdict counts these refusals. Any other refusal is a violation |
  | The hold test accepts a refusal of an expired root (5d04a64) | A refusal is the promised answer, and every served page is still verified | Unchanged |

- **Tests:** `TestHeldCursorsOutliveRetentionRestartsAndRebuilds`; the planted bug `hold_keeps_only_reported_root`.
- **Cost:** None in the product.
