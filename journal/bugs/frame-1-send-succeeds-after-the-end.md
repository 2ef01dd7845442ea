# frame-1: a send succeeds after the receiver has the channel's error

- **Found by** an independent model tester, who repeated `TestCancellationEndsBothReceivers` under the race detector: 12 failures in 5,301 runs.
- **Symptom:** after a cancelled stream's receiver had returned, `SendMsg` returned nil and dropped the message. gRPC's contract is `io.EOF`. No caller takes a successful send for a delivery, so no answer was wrong.
- **Cause:** `Channel.Close` and `Finish` ended the receiving direction first, and the sending one under another mutex afterwards.
- **Fix:** both refuse sends first. It costs two uncontended locks per ended channel.
- **Test:** `TestSendsFailBeforeTheReceiverHasTheError` holds the receiving direction's mutex, so it needs no race.
