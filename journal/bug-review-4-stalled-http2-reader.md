# review-4: stalled http2 reader

- **Found by:** an independent tester of the dependencies (a model).
- **Symptom:** A stalled HTTP/2 reader stayed connected.
- **Cause:** The deadline only queued a reset behind a full socket.
- **Fix:** The connection is closed a second after the deadline.
- **Test:** None yet, so this bug is not finished.
- **Cost:** Its other streams end too.
