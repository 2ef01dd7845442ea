# K9: crafted keys make one insert rewrite many leaves (open)

- **Found by:** the experiment in [tree-shape.md](tree-shape.md).
- **Symptom:** Among 200,000 keys with ascending priorities, one insert creates 3,126 leaves. Roots and diffs stay exact.
- **Cause:** Without a local minimum, each leaf ends after 64 entries, so an insert moves every later boundary of that run of keys.
- **Fix:** None exists that keeps the roots: the root is defined over those leaves, so computing it takes one hash for each. Refusing such keys would bound the work, but needs a new replicated outcome that clients know, and was not attempted. Crafting the keys takes a quadratic search and the right to write.
- **Test:** `TestInsertAmongCraftedKeysRewritesFewNodes`, an expected failure.
