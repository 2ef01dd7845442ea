# combined-6: a recovery through a stale node restarted groups that had a quorum

- **Found by:** an independent tester of recoveries (a model).
- **Symptom:** Node 3 was down while nodes 4 to 6 joined. After the loss of nodes 1 and 2, `cluster recover` through node 3 restarted every shard from its old replicas, and fenced the others.
- **Cause:** The state is only pulled, from known members. A node whose known members are all gone never learned of later ones, and the survey asked no others.
- **Fix:** The metadata leader calls one silent member per second, and during an outage of that group the nodes call about 16 members per second, at most one each. One call from every node raised the dials of a large cluster's minority to 299, against the limit of 144 in `TestMinorityDialsLittle`. A node without a leader adds an unknown caller to its seeds. The command also passes its endpoints, which the coordinator asks with its seeds before the survey. A node now saves new members, expiry rules and hold limits at once.
- **Rejected:** Only choosing the endpoint with the newest state: a command with one endpoint stays wrong, and the stale node stays stale. Sending the state with each call: it is large, and the callee may have it.
- **Cost:** Those calls, one more write of the membership file per join, and up to 2 s per recovery if an endpoint is silent.
- **Remains:** A command that names only the stale node, in the seconds before the first call reaches it, or while it is cut off from the others.
- **Tests:** `TestRecoverThroughAStaleNodeKeepsIntactQuorums`.
