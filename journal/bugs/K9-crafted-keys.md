# K9: crafted keys make one insert rewrite many leaves (open)

- **Found by:** the experiment in [tree-shape.md](../tree-shape.md).
- **Symptom:** Among 200,000 keys with ascending priorities, one insert creates 3,126 leaves. Roots and diffs stay exact.
- **Cause:** Without a local minimum, each leaf ends after 64 entries, so an insert moves every later boundary of that run of keys.
- **Test:** `TestInsertAmongCraftedKeysRewritesFewNodes`, an expected failure.

## Why it has no fix that keeps the roots

- The work cannot shrink. The new root is defined over leaves that all differ from the old ones, so it takes one SHA-256 for each.
- Refusing puts does not prevent such a run. A writer can store it with one local minimum in every leaf, which is an ordinary tree, and then delete
  those keys. The store would have to refuse deletes, and the restore of a valid backup.

## What bounds the harm

The work is linear in the run, and the writer must first store the run and search for it. In memory, the best of 9 runs on a busy machine:

| Crafted keys | New nodes per insert | That insert | Inserting all the keys |
|--:|--:|--:|--:|
| 2,000 | 35 | 0.22 ms | 0.95 ms |
| 8,000 | 136 | 1.1 ms | 7.3 ms |

One small write thus cost less than writing a quarter of those keys. A token with the `write` right can cause that load with ordinary writes too, with more
traffic, and a shard whose writes wait for 500 ms refuses further ones.
