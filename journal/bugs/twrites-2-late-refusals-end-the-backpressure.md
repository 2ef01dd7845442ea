# twrites-2: after a late refusal, a `PutAsync` loop is no longer paced by its buffer

**Open, with no expected-failure test.**

- **Found by:** an independent tester of [the overload changes](../write-overload.md) (a model).
- **Symptom:** One goroutine wrote values of 2 KB to unevenly loaded shards over 160 Mbit/s. Once the busiest shard's queue reached its timeout, about 36,000 writes failed in 20 s, against 4,000 before those changes. Both builds saved 198,000, and every outcome was known. Two runs each.
- **Cause:** The first late refusal widens the margin of the whole stream to two thirds of the timeout. The buffer then never fills, so the loop never blocks, and the further refusals renew the margin.
- **Why the change stays:** The loop failed before too, and saves as much. Without the margin, an overload leaves thousands of outcomes unknown.
- **To try:** No wider margin while callers wait for the buffer.
