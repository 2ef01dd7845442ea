# field-5: one reused address moved a client to another cluster

- **Found by:** an independent tester of deployment conditions (a model).
- **Symptom:** after an outage of 8 s, another cluster acknowledged the client's writes. A new client could also start there.
- **Cause:** one endpoint's answer decided the cluster.
- **Fix:** `clusterCensus` counts answers. A replacement needs at least two addresses and a majority; a first contact takes the cluster with most endpoints. Admin commands, which used the first endpoint, compare the endpoints' cluster IDs too, and wait up to 1 s per call for a silent one. A new client that reaches only the other cluster has no evidence against it, and uses it. No fix exists: it sees exactly what a client sees whose own cluster has one reachable endpoint, and that client must work.
- **Test:** `TestOneForeignEndpointDoesNotReplaceAnUnreachableCluster`, `TestFirstContactIgnoresAForeignMinority`, `TestAdminCommandIgnoresAForeignEndpoint`; `TestFirstContactThatReachesOnlyAnotherClusterWritesNothing` is an expected failure.
- **Cost:** a client of a one-node cluster, or with one endpoint and new node addresses, must be recreated after a restore. If the endpoints are not advertised addresses, the first contact asks several, and can wait 3 s for a silent one.
- **Resolution:** Closed in format version 4 ([design](../cluster-identity.md)). A client adopts a cluster only by its ID, a token or a majority of the endpoints, and never changes it. `TestFirstContactThatReachesOnlyAnotherClusterWritesNothing`, `TestRunningClientNeverUsesAClusterThatTakesOverAllAddresses`.
