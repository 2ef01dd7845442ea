# core-4: a returning replica filled its disk with its snapshot

- **Found by:** an independent tester of the core under recorded load (a model).
- **Symptom:** After an outage of nearly the retention period, a node whose disk was half used ran out of space, and stayed in `receiving a snapshot`.
- **Cause:** It replayed the missed change sets onto its own history, of which nothing expires during a fetch, and then waited for space that only the end of that fetch could free.
- **Fix:** A lack of space ends that attempt and deletes its files. The replica fetches the state, and a repair then copies the history.
- **Test:** `TestScenarioReturningReplicaWithoutSpaceForItsMissedChangesFetchesTheState`.
- **Cost:** The disk is full for a moment, and the abandoned transfer is wasted. An interrupted transfer of the state that meets a full disk when it resumes also starts again.
- **Rejected:** Ending the attempt below the disk reserve would cost a nearly full node all its history after any short outage. [tlate-2](tlate-2-finished-replays-fill-the-disk.md) does so for long ones.
