# record-2: a slow link hid seconds of lag

- **Found by:** an independent tester of recorded client histories (a model).
- **Symptom:** At 256 kbit/s the latest root came 5 s after the writes stopped, and no shard was stale.
- **Cause:** Frames queued in gRPC and TCP, and each arrival counted as a current confirmation.
- **Fix:** Frames carry the relay's clock. A confirmation ages from when its frame was built, and a stream whose frames are over 1 s late for 0.5 s is replaced.
  Heartbeats of gRPC and HTTP streams carry `elapsed_ms` for the same check.
- **Test:** `TestClientLeavesARelayWhoseFramesAreQueued`.
- **Cost and limits:** Up to 8 bytes per frame. A client whose links are all too slow reconnects every few seconds. Delay is measured against the stream's
  fastest frame.
