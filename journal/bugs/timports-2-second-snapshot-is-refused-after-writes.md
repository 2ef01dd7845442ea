# timports-2 (open): a pipe with the snapshots of two prefixes is refused after its writes

- **Found by:** an independent model tester, on real processes.
- **Symptom:** The pipe was repeated after the cluster had got a new key under the second prefix. It exited with 2, and had set 400 of 401 records back.
- **Cause:** A pipe's snapshots are compared with the cluster while they are written.
- **Tried:** The check before the first write in [vbulk-3](vbulk-3-repeated-pipe-is-refused-halfway.md) ended after the first prefix, since it cannot know that another follows. It is undone, so the order of the prefixes no longer matters: the tester's control, with the refused prefix first, also sets 400 records back.
- **Test:** `TestRefusalOfASecondPipedSnapshotSetsNoRecordBack`, an expected failure.
