# replication-7: A leader whose entries reached nobody kept its shards

- **Found by:** an independent tester of replication, and one of recorded histories as record-5 (a model).
- **Symptom:** With one node's packets above 1,400 bytes dropped, its shards took no write.
- **Cause:** Elections and the quorum check see only heartbeats, which use another connection than entries.
- **Fix:** A leader that commits nothing for 2 s, beside followers that answer and could elect one of themselves, sends `MsgTimeoutNow` to the one with the longest log. It then reports a stall for a minute, so that it is not preferred. A first version counted such stalled peers as voters, and elections never ended while all nodes lost entries.
- **Test:** `TestLeaderWhoseEntriesAreLostYields`, `TestLeadershipSettlesWhileAllNodesLoseEntries`.
- **Cost and limits:** While the fault lasts, the preferred node tries again each minute, which stalls its shards for about 2 s.
