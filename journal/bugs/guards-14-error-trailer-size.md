# guards-14: An error for a long key exceeded gRPC's metadata limit

- **Found by:** an independent tester of limits (a model).
- **Symptom:** A client with a limit of 8 KiB got `INTERNAL` for an absent key of 4 KiB.
- **Cause:** A status holds its message twice, and the message quoted the whole key.
- **Fix:** Every gRPC status keeps the first and last 640 bytes of its message.
- **Test:** `TestStatusOfLongMessageFitsMetadataLimit`.
- **Cost and limits:** Long messages lose their middle in gRPC.
