# bulk-retry-1: a throttled shard's bulk writes are sent again many times

**Open, with no expected-failure test, and no fix was tried.**

- **Found by:** the nodes' counters in [a full-size run](../where-the-time-goes.md#after-the-overload-fixes).
- **Symptom:** While two of a shard's three nodes were slow, its leader refused 192 million writes in 860 s, and accepted about 15 million. No write failed, and no answer was wrong. Whether earlier releases do the same was not measured.
- **Likely cause, not confirmed:** A refusal frees the stream's window, so the client sends the same large batches again after its retry delay.
- **To try:** A refused shard retries with one small batch until that is accepted.
