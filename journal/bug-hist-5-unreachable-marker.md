# hist-5: a run in a container left a marker that proved a restored disk current

- **Found by:** an independent tester of the replication fixes (a model).
- **Symptom:** After one run with a private `--marker-dir` and a restore of the earlier disk, an acknowledged write disappeared.
- **Cause:** A run cannot erase a marker that it cannot reach. The same held for two restores that alternate between marker directories, and for a move between machines without `diskseq`.
- **Fix:** Such a run has no marker of its own, so it polls every other voter. The polls now carry a number, which the voters log and pass on to learners. Votes and acknowledgements carry it too, and a peer that knows a higher one drops them and has their sender recover. No property of the filesystem is involved.
- **Test:** `TestLeftoverMarkerDoesNotProveARestoredDisk`, `TestLeftoverMarkerDoesNotProveARestoredDiskToALaterMember`, `TestRestoredDiskAcknowledgesNothingToADeposedLeader`, `TestSimulationWithLeftoverMarkers`.
- **Cost:** A peer syncs its log once per shard before it answers a recovery, and each acknowledgement is 5 bytes longer after one. Neither was timed.
- **Remains:** The run without a marker precedes format version 3, as in the start that upgrades the program. Released peers record nothing, and the restored disk and marker are then those of a node that never ran, so there is no fix. `TestLeftoverMarkerDoesNotProveARestoredDiskInFormatVersion2` expects that failure. Nor is a run covered that skipped a voter's answer through `confirm-disk` or its witnesses, or a shard with one replica (K2).
