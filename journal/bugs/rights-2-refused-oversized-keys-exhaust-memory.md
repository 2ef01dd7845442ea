# rights-2: Refusing oversized keys took a node to twice its memory limit

- **Found by:** an independent model tester.
- **Symptom:** A prefix token sent 16 concurrent gets with binary keys of 15 MiB outside its prefix, and the node was killed.
- **Cause:** The prefix was checked before the size, and the refusal quoted the whole key into 60 MiB. It was shortened only for gRPC, and only afterwards.
- **Fix:** `Principal.CheckKey` and `CheckFilter` check sizes first, which covers all their callers. `apierror.New` cuts long keys, texts and lists before it formats them, and then the message.
  Adding a precision to each of about 100 formats was rejected, since the next error would lack it.
- **Test:** `TestSizesAreCheckedBeforePrefixes`, `TestErrorIsBoundedWhereItIsBuilt`.
- **Cost and limits:** A message shows 256 bytes of a key, 8 items of a list, and 1,283 bytes in all.
