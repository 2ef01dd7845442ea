# A slow `cluster init` failed although it had founded the cluster

- **Found by:** the project's CI on a saturated machine, in eleven tests of one run.
- **Symptom:** `cluster init` against a node outside the `--join` list exited with 4, `already belongs to cluster`.
- **Cause:** That node passes the request to a `--join` node. If the first attempt timed out, the second found that node in a cluster, and stopped.
- **Fix:** It passes the request on then too, and the member compares the request ID.
- **Test:** `TestRepeatedInitOutsideJoinListContinuesItsFirstAttempt`.
- **Cost:** None.
