# tlang-4: a batch of many rejected records never committed

- **Found by:** an [independent test](../language-test.md) (a model).
- **Symptom:** 7,500 records that a `jsonb` column refuses took about 35 s. With 15,000 in one batch, the shard delivered nothing within a minute, which was also the timeout of the transaction.
- **Cause:** The bisection made two attempts per record. Each rewrote the cursor row in the same transaction, and pgx prepared the whole statement again after each error. The shares of these were not measured.
- **Fix:** Attempts use a plain upsert that is prepared once. Their size halves and doubles, which is one attempt per record if all fail. The timeout restarts with each attempt.
- **Test:** `TestBatchOfRejectedRecordsDoesNotBlockItsShard`, which takes 9 s with its cluster on a saturated machine.
- **Cost:** A rejected record still costs two round trips.
