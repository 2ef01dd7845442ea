# K34: `convergence` could pass while subscribers were late

- **Found by:** a review of the project's code and notes (a model).
- **Symptom:** Beside `peak` the verdict held during K23, the late roots after a restart under load. A late HTTP or gRPC watch, or disorder in a relay's stream, failed nothing.
- **Cause:** The checker watched only the shards that it writes, which are the first to open, and only through the Go client, which discards old doorbells. No subscriber connected during a recovery.
- **Fix:** One watcher per protocol (the Go client, HTTP, gRPC and a relay's frames) subscribes to all shards, and a new one per protocol connects at each healing. Each must have, within 2 s,
  the latest position of every shard that was acknowledged or announced. The doorbells of the connected ones count for `doorbell_order` and `roots_committed`.
- **Limit:** In a shard that only other clients write, the expected position is the latest that one of these watchers received.
- **Tests:** The invalid histories of `convergence` in `internal/testing/check`; `TestPromisesHold`; the tests of `test/operations` that run under load.
- **Cost:** None in the product.
