# cons-4: gRPC and HTTP consumers bypassed their credential's quota

- **Found by:** An independent tester of consumer groups and holds (a model). Its script was not available for a rerun, so the bug was reconstructed from a draft of the fix.
- **Symptom:** A token with only the read right could create every group and consumer entry of the cluster, and so lock the others out.
- **Cause:** A node follows for a stream with its own credential, which has the admin right and therefore no share.
- **Fix:** The node names the stream's credential in a header of its heartbeats and reports, which counts only from a caller with the peer right.
- **Test:** `TestStreamsCountTowardsTheQuotaOfTheirToken`, on real processes.
- **Cost:** None known. Groups that exist stay charged as they were.
