package group

import (
	"math"
	"slices"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/peerpb"
)

// After a recovery, the stored cursors of a group are trusted if its record has IsStandbyOnly. So no member without that option
// gets a shard while the standby site's copy of the record may still have it. And a group that adds the option is trusted
// in a shard only once it has caught up there, at a root that two sites have stored. A removal drops the option too, so it leaves
// an empty record until the standby site has stored that.

// unknownIndex is the dropIndex of a group until its record is known to be committed. Only a cluster without a standby site reaches it.
const unknownIndex = math.MaxUint64

// checkStoredCursors refuses a standby-only member if a stored cursor may trail values that a recovery has lost.
func (g *group) checkStoredCursors(heartbeat *rootdiffv1.GroupHeartbeat, recoveryGenerations map[uint32]uint64) error {
	mayTrailLostValues := func(state *shardState) bool {
		return (!g.isStandbyOnly || state.MayExceedStandby) && state.Cursor != "" && state.Generation < recoveryGenerations[state.Shard]
	}
	if heartbeat.IsStandbyOnly && heartbeat.StoresCursors && slices.ContainsFunc(g.states, mayTrailLostValues) {
		return apierror.New(apierror.ConditionFailed,
			"group %q has cursors from before a recovery, and read them without standby_only; let it catch up without that option first", g.id.Name)
	}
	return nil
}

// recordOptionChange precedes an assignment to g.isStandbyOnly.
func (g *group) recordOptionChange(isStandbyOnly bool) {
	switch {
	case isStandbyOnly == g.isStandbyOnly:
	case isStandbyOnly:
		g.dropIndex = 0
		for _, state := range g.states[:len(g.shards)] {
			state.MayExceedStandby = state.Cursor != ""
		}
	default:
		g.dropIndex = unknownIndex
	}
}

// recordDropIndexes requires that appliedIndex covers the results of all earlier calls of TakeChanges.
func (c *Coordinator) recordDropIndexes(appliedIndex uint64) {
	for _, g := range c.groups {
		if g.dropIndex == unknownIndex && !g.hasUnsavedShards {
			g.dropIndex = appliedIndex
		}
	}
}

// finishDrop fails until standbyIndex covers the record in which the group has dropped isStandbyOnly.
func (g *group) finishDrop(standbyIndex uint64) error {
	if g.dropIndex > standbyIndex {
		return apierror.New(apierror.Unavailable,
			`group %q gets no shard without standby_only until the standby site has stored that change; restore the link, or remove the standby site`, g.id.Name)
	}
	if g.dropIndex != 0 {
		g.dropIndex, g.hasUnsavedShards = 0, true
	}
	return nil
}

func (g *group) isBeingRemoved() bool { return g.mode == modeUnspecified && g.dropIndex != 0 }

// beginRemoval gives g the state of a new group, which waits like one that has dropped isStandbyOnly.
func (g *group) beginRemoval(forcedVersion uint64) {
	g.membership, g.mode, g.isStandbyOnly, g.dropIndex, g.forcedVersion = newMembership(g.shards), modeUnspecified, false, unknownIndex, forcedVersion
	for _, state := range g.states {
		g.reserveCursorBytes(state.Cursor, "")
		*state = shardState{GroupShard: &peerpb.GroupShard{Shard: state.Shard, IsVacated: state.IsVacated}}
		g.markUnsaved(state)
	}
}

func (g *group) newRemovalError(code apierror.Code) error {
	return apierror.New(code, `the removal of group %q waits until the standby site has stored that change; `+
		`restore the link or remove the standby site, and repeat "rootdiff consumer remove"`, g.id.Name)
}

// finishRemoval follows RemoveGroup, and fails until the standby site has stored the empty record. It keeps a group that a member has joined since.
func (c *Coordinator) finishRemoval(id ID) error {
	switch g := c.groups[id]; {
	case g == nil || !g.isBeingRemoved():
	case g.dropIndex > c.standbyIndex:
		return g.newRemovalError(apierror.OutcomeUnknown)
	default:
		c.deleteGroup(g)
	}
	return nil
}
