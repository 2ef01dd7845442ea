# tpush-2: a follower that was short of CPU never left a silent node

- **Found by:** an independent tester of pushes (a model). A regression of [push-collapse](../push-collapse.md).
- **Symptom:** With 35 busy goroutines on one processor, 11 of 32 shards got nothing for the 60 s in which their node was paused. Before that change they were 12 to 17 s late.
- **Cause:** Each tick that was over 400 ms late counted as the end of a pause, and silence was measured from there. If all ticks were late, only the age limit ended the stream. That had risen from 5 to 45 s, and blames no node.
- **Fix:** A stream counts the consecutive ticks at which its message is overdue, and its socket has neither unread bytes nor received any since the previous tick. Each counts as 100 ms of silence, so the fifth ends the stream as a fault of the node.
  One pause is one tick, and any message or byte resets the count.
- **Rejected, not built:** The old age limit, which brings the collapse back. Comparing with the other streams, which does nothing for a client with one.
- **Result:** The largest lag was 17.7, 6.2 and 6.2 s in three runs on a busy machine, of which the first preceded the second fix of [tpush-1](tpush-1-old-push-counted-as-fresh.md) and is not explained. Each step of the move waits for a processor too.
- **Limit:** In such a process, a stream that is silent while other streams use its socket still ends only at the age limit.
- **Test:** `TestSilentPushStreamEndsAlthoughEveryTickIsLate`. `TestLateTicksKeepAPushStreamThatDelivers` guards the opposite case.
- **Cost:** Up to two system calls per tick for an overdue stream. The overload of push-collapse was not run again.
