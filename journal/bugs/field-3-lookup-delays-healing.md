# field-3: A lost DNS query delayed doorbells after a partition

- **Found by:** an independent tester of operational accidents (a model).
- **Symptom:** The latest root arrived 2.2 to 4.2 s after a short partition.
- **Cause:** A redial waited for the resolver's timeout of 5 s.
- **Fix:** That of field-2. The delay was then at most 0.35 s in 10 partitions.
- **Test:** `TestRedialDoesNotWaitForASilentNameServer`, which fails without the fix.
- **Cost and limits:** As for field-2.
