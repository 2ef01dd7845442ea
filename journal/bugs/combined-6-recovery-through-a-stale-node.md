# combined-6: a recovery through a stale node restarted groups that had a quorum

- **Found by:** an independent tester of recoveries (a model).
- **Symptom:** Node 3 was down while nodes 4 to 6 joined. After the loss of nodes 1 and 2, `cluster recover` through node 3 restarted every shard from its old replicas, and fenced the others.
- **Cause:** The state is only pulled, from known members. A node whose known members are all gone never learned of later ones, and the survey asked no others.
- **Fix:** The metadata leader calls one silent member per second, and during an outage of that group the nodes call about 16 members per second, at most one each. One call from every node raised the dials of a large cluster's minority to 299, against the limit of 144 in `TestMinorityDialsLittle`. A node without a leader adds an unknown caller to its seeds. The command also passes its endpoints, which the coordinator asks with its seeds before the survey. A node now saves new members, expiry rules and hold limits at once.
- **Rejected:** Only choosing the endpoint with the newest state: a command with one endpoint stays wrong, and the stale node stays stale. Sending the state with each call: it is large, and the callee may have it.
- **Cost:** Those calls, one more write of the membership file per join, and up to 2 s per recovery if an endpoint is silent.
- **Tests:** `TestRecoverThroughAStaleNodeKeepsIntactQuorums`.

## A node that has just started, or is cut off

- **Just started:** the command could precede the first call of the others. A coordinator that has reached no metadata leader since its start, and finds no metadata quorum, now surveys again 15 s after its start.
  That covers the 5 s in which the others notice an outage, and ten calls by each. `TestRecoverThroughAJustStartedStaleNodeKeepsIntactQuorums` shows it.
- **Cut off:** the coordinator ignored the endpoints that did not answer it, so naming all of them did not help. The command now asks each endpoint for its topology, and prefers the one that knows the most lost nodes, and then the highest node ID.
  `TestRecoverIsCoordinatedByTheEndpointThatKnowsTheLatestNodes` shows it. If that is a declared node that still runs, it refuses.
- **Cost:** up to 15 s for a recovery just after a start, and one call per endpoint.

| Option (not built) | Verdict |
|---|---|
| Prefer the highest topology version | A lost side that still runs has it, so every such recovery would be refused |
| Refuse if an unknown endpoint is silent | It may be another name of a lost node |
| Wait 15 s in every recovery | It delays each failover of a site, to cover a partition that heals in those seconds |

## No fix: the others reach neither the stale node nor the command

In one history, node 3 stops, and nodes 1 and 2 are lost. In the other, nodes 4 to 6 join and take over in between, and none of their calls reaches node 3. Its disk, its messages and the command are the same in both.
The first history needs the restart, so the second gets it too. The same holds for a partition that heals just before the command, and for more members than the others call in 15 s. Only the operator knows of nodes 4 to 6, and names them in `--endpoints`.
