# tcmd-6: bulk writes took small nodes over their memory limit

- **Found by:** an independent tester of the command line (a model). The fix of cli-4 exposed it.
- **Symptom:** An `import` and a `del --prefix` of 2,000,000 keys in 512 shards took nodes to 657-680 MiB at a limit of 512 MiB, and to 624 MiB at 384 MiB. Without idempotency keys the peaks were 536-538 and 411 MiB.
- **Cause:** Each replica kept up to 4,096 idempotency records in a map, and no budget covered their sum.
- **Fix:** Once a node's memtables exceed a tenth of the limit, one that grows is merged at 512 records. The division into runs is local, so neither a result nor a format changes. In one run each, the peaks were 538 and 415 MiB.
- **What remains:** Each replica can hold 511 records, about 64 KiB, beyond the budget. The keys still [cost time](../import.md#times-of-8e7ec58).
- **Test:** `TestMemtablesOfManyShardsShareABudget`.
- **Cost:** Beyond the budget, up to eight times as many merges.
