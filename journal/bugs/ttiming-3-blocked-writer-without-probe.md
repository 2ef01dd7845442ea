# ttiming-3: a blocked connection between nodes never timed out

- **Found by:** an independent tester of the liveness fixes (a model).
- **Symptom:** With an MTU of 1,500, a node that received no large packets still kept its shards. Its peers' bulk connections stayed open without progress.
- **Cause:** A batch asked for an acknowledgement only every 200 ms or 256 KiB. A writer blocks earlier, at the socket's buffer plus gRPC's quota of 64 KiB, and then no timeout ran.
- **Fix:** A batch asks after 32 KiB. The shards resume after 5.0 s.
- **Test:** `TestWriterThatIsBlockedByASmallBacklogTimesOut`, which fails without the fix.
- **Cost:** Up to eight times as many acknowledgements on a busy link, and at most one per batch. The effect on throughput was not measured.
