# hist-2: leadership did not settle while all nodes lost large packets

- **Found by:** an independent tester of the replication fixes (a model). Its report and script were not available for a rerun, so the fault was reconstructed on real processes.
- **Symptom:** The reconstruction showed one round of yields per minute, and no endless series. That series occurs once a former leader counts as a voter, as [hist-1](hist-1-former-leader-is-no-voter.md) requires.
- **Cause:** A term's first entry is small and arrives, so every former leader qualifies as a successor again.
- **Fix:** A leader stays if every candidate has stalled too.
- **Test:** `TestLeadershipSettlesWhileAllNodesLoseOnlyLargeEntries`. It fails without that rule, and passes on the code before hist-1's fix.
- **Cost and limits:** Each replica is tried once a minute while the fault lasts: 2 yields per shard with three replicas, against 1 before. Every shard took a write 0.5 s after healing. If only some links heal, the rule delays a yield: [ttiming-2](ttiming-2-all-peers-have-yielded.md).
