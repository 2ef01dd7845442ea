# tlead-1: [tguard-1](tguard-1-tls-body-counted-as-headers.md) remained over HTTP/2

- **Found by:** an independent tester of the memory fixes (a model). No release has it.
- **Symptom:** While the budget was full, 10 to 19% of the HTTP/2 puts of 40 to 60 KiB were reset.
- **Cause:** A read that began during one request was not shortened, and returned the whole next one.
- **Fix:** A read counts as at most 4 KiB of headers.
- **Test:** `TestReadThatBeganDuringARequestIsNotRefusedAsHeaders`.
- **Cost:** The rest of that one read is not charged.
