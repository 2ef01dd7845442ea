# rights-11: One token's refused confirmations stopped other tokens' groups

- **Found by:** an independent model tester.
- **Symptom:** 12 calls of `ConfirmCursors` per node, each with 1 MiB of binary prefixes and for a missing group, left another token's group without a batch for 16 s.
- **Cause:** The coordinator quoted the prefixes twice under its only mutex: for the group's label, and for the refusal. The refusals of 4 MiB also overflowed the response that a node's members share.
- **Fix:** Errors are bounded, as for [rights-2](rights-2-refused-oversized-keys-exhaust-memory.md). That alone still left a gap of 9 s. So a request with a filter of over 16 KiB gets its own call to the coordinator,
  which left 1.7 s, and the labels are computed before the mutex is taken. The label is stored, so a cheaper one was not an option.
- **Test:** `TestLargeFilterSharesNoCall`, `TestErrorIsBoundedWhereItIsBuilt`.
- **Cost and limits:** Members with such filters are not batched. Their labels still take the metadata leader's CPU.
