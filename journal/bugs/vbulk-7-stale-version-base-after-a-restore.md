# vbulk-7: a node that had missed a restore served low versions

- **Found by:** an independent tester (a model).
- **Symptom:** A node was paused during `backup restore`. A fenced sink that then followed through its HTTP API got 100 of 100 records with versions below the source's.
- **Cause:** The gateway took the version base from the node's copy of the metadata, whatever its age.
- **Fix:** A fenced sink's follow waits until that copy is confirmed, by the rule that applies to new tokens: the restore waits 2 s for each live node, and older evidence proves nothing. Rejected: a topology request, which the same stale node may answer.
- **Cost:** A fenced sink starts only once its node has reached the metadata leader.
- **Second symptom:** A follow without `fenced_sink` through such a node got 100 of 100 low versions, in 3 of 3 runs. So did a Go client whose topology came from it.
- **Second fix:** A node marks its topology as unconfirmed by the same rule. A follow that would start from such a one first asks up to five nodes, until it has a confirmed answer or those of a majority: the restore has committed its base on a majority, and waited for every live node.
  Rejected: the fenced sink's wait, which would stop all follows while the metadata group has no leader; a base in each shard's state and in every page and push, which is exact, but changes the stored format and the hot path.
- **Second cost:** None through a confirmed node. Otherwise up to five small requests, which concurrent follows share, and on a cut-off node 300 ms before each follow starts.
- **Limits:** A node that has the restored data, but hears no other within those 300 ms, serves the low base until an answer arrives. A Go client that is older than the restore asks only for a fenced sink, or at its next refresh.
- **Tests:** `TestFollowWaitsForTheCurrentVersionBase`, `TestFollowThroughAnUnconfirmedNodeAsksOthersForTheVersionBase`. The latter's case "cut off" is the expected failure of the first limit.
