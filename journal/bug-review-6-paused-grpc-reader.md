# review-6: paused grpc reader

- **Found by:** an independent tester of the dependencies (a model).
- **Symptom:** A gRPC reader was dropped after 20 s.
- **Cause:** The keepalive timeout is also the TCP user timeout.
- **Fix:** It is 2 minutes.
- **Test:** None yet, so this bug is not finished.
- **Cost:** A vanished client keeps its connection 100 s longer.
