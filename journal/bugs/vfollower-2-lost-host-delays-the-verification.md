# vfollower-2: after a failover from a lost host, the sink needs minutes to notice lost commits

- **Found by** an independent model tester, on real processes.
- **Symptom:** rows stayed outdated for 126 s and 188 s, with a lag of 0.
- **Cause:** each verification of the cursors waited a minute, on one of the pool's dead connections after another.
- **Fix:** the verification's queries and the ping of an idle connection time out after 3 s, and a failed ping resets the pool. The tester's case then took 5 s.
- **Rejected:** the ping's timeout alone gave 66 s, since a connection that was used in the last second gets no ping. A short timeout that includes the wait for a connection would fail whenever batches use all of them.
  A connection only for the verification would exceed `--connections`.
- **Remains:** by reading, if batches hold every connection when the host is lost, the verification waits for their timeout of a minute. The manual says so.
- **Cost:** new connections after the database has stalled for 3 s.
- **Test:** `TestSinkReplacesUnresponsiveConnections`.
