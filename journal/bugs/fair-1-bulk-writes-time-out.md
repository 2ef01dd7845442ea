# fair-1 (open): bulk writes time out beside a light token

- **Found by:** `experiments/token-flood -clients 4` (a model).
- **Symptom:** Four clients of one token call `PutAsync` at full speed while another token writes. 61,417 of their writes failed.
- **Cause:** Their timeout: each client buffers 64 MiB, and [the token's share](../token-rates.md#turns-for-bulk-writes) takes about 10 s for all of that.
  An independent tester (a model) measured it on four cores: each client buffered about 270,000 writes and drained 11,000 a second, which takes 24 s. 40% of the writes failed, 1,070,915 with `overloaded` and 60 with `outcome_unknown`. One client alone drained 50,000 a second, and had no failure.
- **Fix:** None yet. A buffer that is bounded by its drain rate [was rejected](../token-rates.md#bounding-the-clients-buffer-was-rejected). A longer timeout, or a rate limit that replaces the share, should avoid it.
- **Test:** None.
