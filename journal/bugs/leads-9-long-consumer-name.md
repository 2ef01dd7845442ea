# leads-9: a consumer name above 128 bytes was accepted and never listed

- **Found by:** an independent tester who followed the other testers' leads (a model).
- **Symptom:** `follow --name` and an HTTP follow accepted the name, `consumer list` had no entry, and `consumer hold` gave `not_found`.
- **Cause:** Only the node that received the consumer's report checked the name, and its refusal never reached the caller.
- **Fix:** `Follow` checks consumer, group and member names before any request, and returns `invalid_argument`. gRPC, HTTP and the command line go through it. The same change
  fixed guards-12.
- **Test:** `TestInvalidConsumerNamesAreRefusedBeforeAnyRequest`.
- **Cost:** A program with such a name now fails at once.
