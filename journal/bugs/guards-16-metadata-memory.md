# guards-16: A reader exhausted the memory of the metadata replicas

- **Found by:** An independent tester of the guards and limits (a model).
- **Symptom:** Some hundred groups with long prefixes ended all nodes, and again after a restart.
- **Cause:** Each cursor repeated its group's prefixes, and only counts were bounded.
- **Fix:** Cursors are stored without prefixes, and those of an earlier release lose them when they are loaded. Long last keys and former leases share 32 MiB, and other
  consumers' records 256 MiB. A credential without the admin right gets at most half of each limit. In one run, a cluster that the previous release had filled until two
  nodes ended started with this build and accepted a write.
- **Test:** `TestCredentialGetsHalfOfTheGroups`, `TestLastKeysOfAllGroupsAreBounded`, `TestCredentialGetsHalfOfTheListedConsumers`,
  `TestPrefixesStoredByEarlierReleaseAreDropped`.
- **Cost:** Beyond the byte limits, batches are repeated and new consumers are not listed.
