# mixed-1, secure-5: an expired bare root got `invalid_argument`

- **Found by:** an independent tester of combined faults (a model). Another tester found it too.
- **Symptom:** A bare `from` root that had expired before `to`, and recurred after it, was refused as reversed, so the consumer took no snapshot.
- **Cause:** A later occurrence was taken as proof that there had been no earlier one.
- **Fix:** That counts as proof only while no root of the shard has expired. Otherwise the answer is `resnapshot`.
- **Test:** `TestBadRootsAreRefused`, which had expected `invalid_argument` in spite of expired history, and now checks both cases.
- **Cost:** A request whose bare roots really are reversed also gets `resnapshot` once any root has expired. Cursors are unaffected.
