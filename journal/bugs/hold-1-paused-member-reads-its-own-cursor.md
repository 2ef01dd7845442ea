# hold-1: a paused member got resnapshot although its group was current

- **Found by:** a developer of the project (a model), in a soak on real processes with a retention of 10 s, killed nodes, and killed and paused members.
- **Symptom:** A member that was paused beyond the retention ended with `resnapshot` when it continued. With stored cursors, a hold prevented that unless the pause began before the first snapshot was confirmed. Members with the cursor swap were affected too.
- **Cause:** Its first read started from the cursor in its memory, and was refused before a heartbeat had told it that the shard had passed on. Only handler calls checked the lease.
- **Fix:** After an expiry of the lease, a refused read is repeated until the next assignment restarts the follower from the group's cursors. Running handlers finish first.
- **Test:** `TestPausedMemberGetsResnapshotOnlyIfTheGroupsCursorHasExpired`. On real processes, members of a held group exited in 4 of 4 runs before the fix, and in 0 of 4 with it.
- **Cost:** A member without a coordinator reports an expired cursor only when the coordinator is back.
