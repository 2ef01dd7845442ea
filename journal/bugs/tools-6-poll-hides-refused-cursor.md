# tools-6: `Poll` hid a refused cursor while other shards were busy

- **Found by:** an independent tester of the connectors (a model).
- **Symptom:** One of 128 shards had an expired cursor. 36 successive polls succeeded without that shard.
- **Cause:** A response with batches dropped the error of its follow, and the next poll discarded that too.
- **Fix:** A poll whose follow has ended returns the error and no batch. A `resnapshot` between two polls is the answer to the second.
- **Test:** `TestPollReportsARefusedCursorBesideBusyShards` in the simulation.
