# field-10: foreign directory

- **Found by** an independent tester of faults reported for similar systems (a model).
- **Symptom:** A node served another cluster's directory if its network came up late.
- **Cause:** The `--join` nodes were asked once, for 300 ms.
- **Fix:** The check repeats until it decides. A directory with one replica that knows none of the configured addresses serves nothing until then. One that knows an address still serves until the `--join` nodes answer, since it looks like an ordinary restart. No fix exists: the directory and the flags are those of a one-node cluster whose other `--join` nodes were never started, which must serve.
- **Tests:** `TestForeignDirectoryIsRefusedOnceTheNetworkIsUp`; `TestForeignDirectoryWithTheSameAddressWaitsForTheNetwork` is an expected failure.
- **Cost:** With one replica, a node whose address and `--join` list are all new waits for a `--join` node.
- **Resolution:** Closed in format version 4 ([design](../cluster-identity.md)). A node with one replica serves only once a `--join` node or `--cluster-id` has confirmed its cluster. `TestForeignDirectoryWithTheSameAddressWaitsForTheNetwork`.
