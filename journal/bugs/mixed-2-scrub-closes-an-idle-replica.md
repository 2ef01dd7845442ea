# mixed-2: the scrub closed an idle replica whose state was in memory

- **Found by:** an independent tester of combined faults (a model).
- **Symptom:** A bit flip in the state block of an idle sole replica made the shard unreadable, also after a restart.
- **Cause:** A flush without a new entry did nothing, and the repair then reported damage, which discarded the state in memory.
- **Fix:** Reads fall back to the second copy of the state. If neither is readable, the repair makes the open replica flush again, and never closes it.
- **Test:** `TestStoreOpensWithADamagedStateBlock`, `TestIdleReplicaStoresAnUnreadableStateAgain`.
