# oper-3: on low disks the metadata group's new voters were abandoned in a loop

- **Found by:** an independent tester of the operator's tools (a model). The fix of [ops-2](ops-2-move-to-low-disk.md) caused it; no release has it.
- **Symptom:** `cluster init` timed out on five nodes with 8% free, and the metadata stayed on one voter.
- **Cause:** The rule that abandons a target without space for the history also applied to the metadata group, which has none.
- **Fix:** It applies to shards only.
- **Test:** `TestMetadataVotersNeedNoCopySpace`.
- **Cost:** None.
