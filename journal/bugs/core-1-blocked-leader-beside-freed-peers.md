# core-1: a leader with a blocked log kept its shards after its peers' disks were freed

- **Found by:** an independent tester of the core (a model).
- **Symptom:** Three disks filled, and the operator freed two. The third node led, and its shards committed nothing for 27 s.
- **Cause:** A node avoided leadership for 30 s after its disk was low, and does so while it is unhealthy. A leader honoured that even if it could not write its own log.
- **Fix:** Once its write has taken 1.5 s, a leader also hands over to such a peer, if that can append and has had no stall in the last 5 s. The longest gap is now 1.6 s.
- **Test:** `TestLeaderThatCannotWriteItsLogHandsOverToAPeerThatAvoidsLeadership`, which fails without the fix. `TestLeaderStaysWhileAllDisksStallRepeatedly` fails without the condition on stalls.
- **Cost and limits:** A node that is stopping or unhealthy can get such a leadership. It needs format version 3, in which peers report a full disk.
