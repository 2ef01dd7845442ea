# vbulk-7: a node that had missed a restore served low versions

- **Found by:** an independent tester (a model).
- **Symptom:** A node was paused during `backup restore`. A fenced sink that then followed through its HTTP API got 100 of 100 records with versions below the source's.
- **Cause:** The gateway took the version base from the node's copy of the metadata, whatever its age.
- **Fix:** A fenced sink's follow waits until that copy is confirmed, by the rule that applies to new tokens: the restore waits 2 s for each live node, and older evidence proves nothing. Rejected: a topology request, which the same stale node may answer.
- **Cost:** A fenced sink starts only once its node has reached the metadata leader.
- **Open:** A follow without `fenced_sink` through such a node keeps the low base until it reconnects. The same wait would stop those follows whenever the metadata group has no leader, so it was not tried. A client whose topology comes from such a node has the old base until its next refresh.
- **Test:** `TestFollowWaitsForTheCurrentVersionBase`, whose second half is an expected failure.
