# tlast-2: a node of another cluster makes `GetTopology` refuse a valid token (open)

- **Found by:** an independent tester of the fixes of the client and the command line (a model).
- **Symptom:** While its own cluster is down and one address leads to another, `Client.GetTopology` returns `unauthenticated`. Other calls return `unavailable`.
- **Cause:** A topology request names no cluster, so the refusal lacks the mark of cons-5.
- **Fix:** None yet. Naming the cluster in that request is untried; the request must still reach a replacement.
- **Test:** `TestGetTopologyOutlivesAnotherClusterThatRefusesItsToken` expects the failure.
- **Cost:** None.
