# site-4: the standby site trusts a group that has dropped `StandbyOnly` (fixed up to a limit of the failure model)

- **Found by:** the author of the standby site (a model), who had only documented it.
- **Symptom:** The link is cut, and a group with stored cursors drops the option in order to continue. The primary site is lost, and the group sets the option again. It gets no `resnapshot`, and its sink keeps lost values.
- **Cause:** The standby's copy of the group's record still has the option, and its cursors are from before the cut, so they are valid.
- **Fix:** No member without the option gets a shard while the standby's copy may have it. The drop is committed with `awaits_standby`, and members get `unavailable` until that entry is stored in two sites, or the cluster has no standby site.
  A new metadata leader waits for an entry of its own term. Other groups wait for nothing.
- **Test:** `TestGroupDropsStandbyOnlyInBothSites`.

| Option | Verdict |
|---|---|
| Trust no stored cursor after the loss of a site | Every standby-only group would get the snapshot that the option exists to avoid |
| Refuse the drop while the link looks cut | The cut can come between the check and the commit |
| Keep the wait in the coordinator's memory | An election would end it |

## The opposite change

Reading the code showed that a group which **added** the option was trusted at once. Its last member may have ended with an unconfirmed batch, which a lagging standby replica lacks although the metadata is current.
Each of its shards now has `may_exceed_standby` until a member with the option has caught up there. Until then, a recovery of the shard gives the refusal of a group that never had the option.
`TestAddedStandbyOnlyIsTrustedOnceTheGroupHasCaughtUp` tests the coordinator, and the simulation tests that an idle shard becomes trusted.

## Three more paths to a stale record

Each was found by reading, and then reproduced in the simulation: the sink kept a lost value.

**`consumer remove` during a cut.** The next member created the group anew, without the option and without a wait. A removal now empties the record, and deletes it once two sites have stored that.
No member gets a shard meanwhile, and the command fails with `outcome_unknown` after 5 s. Test: `TestGroupIsRemovedInBothSites`.

**The recovery also loses the one standby node that stored the drop.** A forced metadata group must now pass the same test as a shard: one site has lost no replica. Otherwise the force clears every shard's
`has_standby_copy`, so their recoveries refuse all stored cursors, also in a repeated command. Test: `TestRecoveryThatLosesAStandbyNodeRefusesStoredCursors`.

| Option | Verdict |
|---|---|
| Let a drop wait for every replica of the metadata | A group drops the option because a standby node is dead, and would then wait for that node |
| Set `may_exceed_standby` in every group | Running members would end with `condition_failed`, instead of getting `resnapshot` |
| **Refuse the cursors in the shards** | Chosen. One dead standby node with a metadata replica costs all such groups a snapshot |

**A recovery in a removed standby site.** That site has the same state after a plain loss of the primary site as after a cut, its removal and that loss, and a restarted member has no state. So it must trust
the cursors in both cases or in neither, unless the operator tells them apart: `cluster recover --removed-standby` takes the path above. Test: `TestRecoveryInARemovedStandbySiteRefusesStoredCursors`.

| Option | Verdict |
|---|---|
| Trust only a running member that still has its root | Consumers that are lost with their site would always get the snapshot that the option exists to avoid |
| Let the removal wait for a lease of the standby site | A recovery would have to start within that lease |
| Do not release groups with stored cursors | The loss of the standby site would stop them for good |

## What remains

- An operator who omits `--removed-standby` leaves lost values in those sinks. The failure model says so.
- `consumer seek` during a cut is lost with the primary site, like any administrative change, and must be repeated.
