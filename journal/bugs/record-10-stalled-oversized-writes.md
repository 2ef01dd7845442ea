# record-10: stalled oversized writes

- **Found by:** an independent tester of recorded histories (a model).
- **Symptom:** Stalled gRPC writes exceeded the memory limit.
- **Cause:** Each counted as 2 MiB.
- **Fix:** A request is charged at its announced size.
- **Test:** `TestUnfinishedUnaryRequestIsChargedAtItsSize`.
- **Cost:** Not measured.
