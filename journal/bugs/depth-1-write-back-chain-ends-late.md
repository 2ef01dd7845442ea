# depth-1 (open): on a saturated machine, a chain of write-backs ended at 35 instead of 33

- **Found by** a model's rerun of the script of record-1, once, with three runnable threads per core. Two further runs ended at 33. An earlier tester saw one doorbell with too low a depth after its node had been paused.
- **Symptom:** a consumer that answers each doorbell with a write, and reopens its watch every 10 doorbells, got `write_loop` two write-backs late.
- **Cause:** not traced.
- **Test:** none, since it did not repeat.
