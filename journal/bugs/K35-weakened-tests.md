# K35: tests were weakened after failures

- **Found by:** a review of the project's commits (a model). A developer who wrote none of them (a model) judged each against its promise.
- **Symptom:** The regressions below would have passed.
- **Cause and fix:**

  | Unnoticed regression | Cause | Test now |
  |---|---|---|
  | Resident memory above the limit | The test took the lower of heap and resident memory (60b12df) | `TestSlowClientsKeepTheNodeWithinItsMemoryLimit` bounds both, and subtracts only the untouched huge-page reservation |
  | A diff of merged history costs in proportion to the writes | The test ran without merges (8212e28) | `TestMergedDiffWorkGrowsSlowerThanWrites`. It shows a cost that is sublinear in the writes, not constant |
  | A slow recovery of a relay among 500 nodes | The test shrank to 300 (cd42abe) | `TestCutOffRelayOf500NodesRecoversWithinOneConnectTimeout`, without the race detector |
  | Any failure of an upgrade | The test skipped wherever the released commit was missing | `TestUpgradeFromRelease` skips only in a shallow clone |
  | A rebuild that never happens; a candidate that leads before its term is durable; faults in format version 2 | Any snapshot counted as a rebuild; 19 of 20 elections had another winner; most scenarios ran only in the latest version | The tests of `multiraft` require each of these conditions (69d3bcc) |

- **Cost:** None in the product. CI also simulates format version 2.
