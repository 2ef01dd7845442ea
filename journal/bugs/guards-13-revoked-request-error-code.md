# guards-13: A revoked HTTP request ended with `unavailable`

- **Found by:** an independent tester of access control (a model).
- **Symptom:** Diffs, range reads and slow uploads ended with the wrong code.
- **Cause:** Only the gRPC stream interceptor looked at the cause of the cancellation.
- **Fix:** HTTP handlers and unary calls replace `unavailable` by the rejection of the token. `outcome_unknown` stands.
- **Test:** `TestUploadThatOutlastsItsTokenIsUnauthenticated`.
- **Cost and limits:** None.
