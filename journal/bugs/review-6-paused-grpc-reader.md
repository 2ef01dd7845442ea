# review-6: A gRPC reader that paused was dropped after 20 s

- **Found by:** an independent reviewer of the dependencies (a model).
- **Symptom:** A scan whose client paused for 40 s was reset, although 2 minutes are documented.
- **Cause:** gRPC also sets its keepalive timeout as `TCP_USER_TIMEOUT`, which Linux applies to a closed receive window.
- **Fix:** That timeout is 2 minutes.
- **Test:** `TestServerSocketOutlastsAReaderThatPausesForTheSendTimeout` reads the socket's option.
- **Cost and limits:** A vanished client keeps its connection 100 s longer.
