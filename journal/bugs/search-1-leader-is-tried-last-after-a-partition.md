# search-1: a healthy relay lost its role after a partition

- **Found by:** the project's CI; `TestSilenceOfMostNodesKeepsRelays` then failed in 7 of 433 runs.
- **Symptom:** With the intervals of 1,000 nodes, a relay could need over 19.5 s to reach the metadata leader after healing, and was replaced.
- **Cause:** A node preferred the leader that a parent named only if that leader was new. After a partition it is the same one, so the node tried every other parent first, one per backoff.
- **Fix:** It also prefers the leader when a parent that had not answered names it. In 162 runs, no relay was silent for 14 s after the majority.
- **Test:** `TestParentThatAnswersAgainMakesTheLeaderTheNextAttempt`.
- **Cost:** A node that reaches the followers and not the leader tries the leader once more per follower.
