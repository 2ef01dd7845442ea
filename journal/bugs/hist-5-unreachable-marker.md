# hist-5: a run in a container left a marker that proved a restored disk current

- **Found by:** an independent tester of the replication fixes (a model).
- **Symptom:** After one run with a private `--marker-dir` and a restore of the earlier disk, an acknowledged write disappeared.
- **Cause:** A run cannot erase a marker that it cannot reach. The same held for two restores that alternate between marker directories, and for a move between machines without `diskseq`.
- **Fix:** Such a run has no marker of its own, so it polls every other voter. The polls now carry a number, which the voters log and pass on to learners. Votes and acknowledgements carry it too, and a peer that knows a higher one drops them and has their sender recover. No property of the filesystem is involved.
- **Test:** `TestLeftoverMarkerDoesNotProveARestoredDisk`, `TestLeftoverMarkerDoesNotProveARestoredDiskToALaterMember`, `TestRestoredDiskAcknowledgesNothingToADeposedLeader`, `TestSimulationWithLeftoverMarkers`.
- **Cost:** A peer syncs its log once per shard before it answers a recovery, and each acknowledgement is 5 bytes longer after one. Neither was timed.
- **Second fix:** Only the polls carried a new number, so a voter that `confirm-disk` or the witnesses had skipped never learned it, and no voter did if the run preceded format version 3. A leader now logs the numbers in heartbeat replies, and sends all numbers to each voter until that has answered a later heartbeat. It costs a few small messages per term. Tests: `TestLeftoverMarkerDoesNotProveARestoredDiskToAVoterThatMissedTheRecovery`, `TestLeftoverMarkerFromFormatVersion2DoesNotProveADiskRestoredAfterTheUpgrade`.
- **Remains, with no fix:** The disk is restored while no running voter can have recorded the run: the cluster is below format version 3, in which released peers record nothing, or the skipped voter has not rejoined. The restored disk, its marker and that voter are then exactly as after a plain restart beside a dead node. Refusing both would stop a majority after every restart of a process. `TestLeftoverMarkerDoesNotProveARestoredDiskInFormatVersion2` and `TestLeftoverMarkerOfAnUnobservedRunDoesNotKeepARevokedToken` expect that failure. A run of a released program has no number, and a shard with one replica has no other voter (K2).

## Resolution

Only `confirm-disk` skips a voter, and it is refused while an earlier marker may exist. The first start in format version 4 polls, and a restarted node is no part of a token majority before it has had a lease. Tests: `TestConfirmationIsRefusedBesideALeftoverMarker`, `TestFirstStartInThisFormatPollsInEveryGroupWithOtherVoters`, `TestLeftoverMarkerOfAnUnobservedRunDoesNotKeepARevokedToken`. See [disk proof](../disk-proof.md).
