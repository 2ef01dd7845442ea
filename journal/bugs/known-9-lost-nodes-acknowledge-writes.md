# known-9: lost nodes acknowledged the writes of clients that also reached the survivors

- **Found by:** an independent tester of recoveries (a model).
- **Symptom:** Two nodes were cut off and declared lost, and kept running. 10 of 48 later writes vanished.
- **Cause:** A client took the first topology, and refreshed it only after a failure. The lost side fails nothing.
- **Fix:** A topology names up to four members whose heartbeats the metadata leader lacks. The Go client asks them too, and adopts a higher version. While it writes, it refreshes about every 5 s.
- **Cost:** That request. While a member is unreachable, a client's first contact waits up to 0.3 s longer, and each refresh dials it.
- **Tests:** `TestClientThatReachesBothSidesUsesTheRecoveredOne`.

| Option | Verdict |
|---|---|
| Ask every endpoint at the first contact | It multiplies the connections of a restart storm in a healthy cluster, and misses a single DNS name |
| Let the command stop the lost nodes | The operator may not reach them although clients do |
| Refuse writes while a member is silent | One dead node would stop the cluster |

## What remains

The lost side notices the cut after up to 4 s, and a running client's writes go there until its next refresh. A survivor that takes over 0.3 s to answer misses a new client's first writes. Clients that only read,
and those of the HTTP and gRPC API, stay with the node that they use.

No node can fix that. Nodes 1 and 2 hear nothing from node 3. In one history it is dead, and in the other it is cut off and has been recovered. They receive the same messages in both, and must acknowledge writes in the first, because a cluster survives the loss of one node.
A client that talks only to them receives the same answers in both too. A shorter refresh narrows the interval of a client that reaches both sides, but only asking the silent node before each write would close it, and then a dead node would stop all writes.
