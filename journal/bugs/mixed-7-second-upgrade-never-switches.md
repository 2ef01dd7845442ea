# mixed-7: second upgrade never switches

- **Found by** an independent tester of mixed releases (a model).
- **Symptom:** After a permitted downgrade of the last node, its second upgrade did not raise the format version.
- **Cause:** 0.1.0 had dropped `next_format_version` and kept the state version, so the node got no delta.
- **Fix:** That of mixed-4: the node fetches the whole state.
- **Tests:** `TestStateSavedByEarlierReleaseIsFetchedAgain`.
- **Resolution:** The test was deleted in the change to [one protocol version](../one-protocol-version.md).
