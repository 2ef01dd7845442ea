# tmove-3: a returning replica keeps its replay although the state would fit (open)

- **Found by:** an independent tester of the fixes of handovers, moves and disk space (a model).
- **Symptom:** A node with 60 MB in three versions missed 90 MB, and returned with 60 MiB free. It filled its disk and stayed behind, as before the fix of tnode-3. With five versions it catches up.
- **Cause:** The upper bound of thold-1 needs the size of the old keys, which a store does not record, so it counts their values too. It is the new state plus twice the old one.
- **Fix:** None yet. Summing the old keys with a scan, or bounding them by the size of the old tree, is untried. Undoing the fix of thold-1 would exchange this case for one in which finished work is deleted.
- **Test:** `TestFinishedReplayIsDeletedForAStateBesideThreeOldVersions` expects the failure.
- **Cost:** None.
