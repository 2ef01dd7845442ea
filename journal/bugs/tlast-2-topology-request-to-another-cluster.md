# tlast-2: a node of another cluster makes `GetTopology` refuse a valid token

- **Found by:** an independent tester of the fixes of the client and the command line (a model).
- **Symptom:** While its own cluster is down and one address leads to another, `Client.GetTopology` returns `unauthenticated`. Other calls return `unavailable`.
- **Cause:** A topology request named no cluster, so the refusal lacked the mark of cons-5.
- **Fix:** The request names the client's cluster. No release checks that name before answering it, so it still reaches a replacement. A marked refusal counts as `unavailable`, unless as many addresses refuse the token as a replacement needs.
- **Test:** `TestGetTopologyOutlivesAnotherClusterThatRefusesItsToken`; `TestReplacementThatRefusesTheTokenEndsFollow` guards the final refusal.
- **Cost:** One header per topology request.
