# known-41: after a recovery had lost a group's record, a new member waited for nobody

- **Found by:** an independent tester of recoveries (a model).
- **Symptom:** The new member got a shard beside the unconfirmed batch of a paused one, which then overwrote a newer value.
- **Cause:** A lost group looks like a new one.
- **Fix:** An exclusive group that is created under [unconfirmed metadata](../unconfirmed-metadata.md) starts with unknown holders. One that is created after the confirmation counts as new.
- **Tests:** `TestNewExclusiveGroupWaitsWhileTheMetadataIsUnconfirmed`.
