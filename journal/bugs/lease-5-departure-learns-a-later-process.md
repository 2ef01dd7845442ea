# lease-5: a delayed `is_leaving` learned the ID of the restarted process

- **Found by:** an independent tester of the promises (a model), on real processes.
- **Symptom:** A departure waits in a node that is cut off from the coordinator and the client. Its retry succeeds elsewhere, and the member restarts. After the healing, a second member gets the unconfirmed shards.
- **Cause:** The node asked for the process ID after the delay, so [lease-2](lease-2-delayed-departure-ends-a-later-process.md) covered only a delay of the second request. Only the consumer knows which start is leaving.
- **Fix:** The consumer draws a `run_id` at each start, and sends it with its streams and its departure. A lease records its hash, and a departure frees only the leases of its run.
  An exclusive group refuses a departure without one, unless the member ID is generated, and so belongs to one run.
- **A second case,** found by reading: a delayed join of the old run inherits the new run's leases, and its delayed departure frees them. A lease that is inherited from another run is therefore
  freed by no departure until it has a confirmation, or had nothing to repeat.
- **Tests:** `TestDelayedDepartureReleasesNoLeaseOfALaterProcess`, `TestDelayedJoinAndDepartureReleaseNoLeaseOfALaterRun`, `TestReopenedStreamContinuesAsItsMember`.
- **Cost:** A member that restarts after a crash, and leaves before it has confirmed a repeated batch, keeps that shard blocked.

| Option | Verdict |
|---|---|
| Send the process ID in each assignment | Each stream and poll session is a process. After a lost response the consumer would name an earlier one, and its shards would wait |
| Identify the run by the receipts in the departure | The same, and a member may have no receipt |
| Remember the runs that have left | An election forgets them, and the partition that delays a request can cause one |
