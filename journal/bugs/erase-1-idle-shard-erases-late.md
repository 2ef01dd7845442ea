# erase-1: an idle shard erased after the deadline

- **Found by:** an independent tester of the promises (a model), who searched the files of three real nodes for random values.
- **Symptom:** Without further writes, deleted values outlasted the retention, the margin and the erasure delay. Under load they were gone in time.

| Retention; delay, s | Deadline | Last seen, idle | With the fix, one run |
|---|--:|--:|--:|
| 6; 5 | 13 | 14.3, 14.4, 14.6 | 11.2 |
| 10; 10 | 22 | 22.3, 22.3 | 19.6 |
| 120; 5 | 131 | 132.6 | Only simulated |

- **Cause:** The stores waited 80% of the delay after a root's expiry, and three other waits were not counted.
  The expiry comes later than the margin, by `maxCountedCommitDelay` and the age of the retention's confirmation. It also needs an entry, which an idle leader proposed after 2% of the retention, or 10 minutes.
  And an erasure waited up to twice for the stores' maintenance, which runs once a second.
- **Fix:** Every wait is part of the delay. An idle leader proposes after 2% of the delay if that is shorter, the eraser schedules the due stores in each of its periods, and the stores' wait leaves room for the expiry's lag.
- **Test:** `TestQuietShardErasesWithinAShortDelay`, in the simulation. Its retention of 2 minutes fails without the fix, for five of eight values.
- **Cost:** None if the delay is the retention and at least 42 s. The stores wait 2.15 s instead of 4 at the shortest delay, so a busy shard is then rewritten about twice as often, and an idle one with retained roots gets two entries a second.
- **Rejected:** Subtracting the maintenance intervals too, which would leave a wait below 1 s at the shortest delay. Erasing at once when no superseded root is left, which misses a shard with one later write.
