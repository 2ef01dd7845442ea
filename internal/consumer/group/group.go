package group

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/peerpb"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

// Short names of the cursor modes.
const (
	modeUnspecified = peerpb.CursorMode_CURSOR_MODE_UNSPECIFIED
	modeOwn         = peerpb.CursorMode_CURSOR_MODE_OWN
	modeExclusive   = peerpb.CursorMode_CURSOR_MODE_EXCLUSIVE
	modeFenced      = peerpb.CursorMode_CURSOR_MODE_FENCED
)

func getMode(heartbeat *rootdiffv1.GroupHeartbeat) peerpb.CursorMode {
	switch {
	case heartbeat.HasFencedSink:
		return modeFenced
	case heartbeat.StoresCursors:
		return modeExclusive
	}
	return modeOwn
}

func describeMode(mode peerpb.CursorMode, isStandbyOnly bool) string {
	if isStandbyOnly {
		return describeMode(mode, false) + ", with standby_only"
	}
	switch mode {
	case modeFenced:
		return "stored cursors with a fenced sink"
	case modeExclusive:
		return "stored cursors without a fenced sink"
	default:
		return "cursors that the member stores"
	}
}

// shardState is the coordinator's copy of a replicated GroupShard, which it modifies in place.
type shardState struct {
	*peerpb.GroupShard
	// isUnsaved is true if a change must be replicated before the next answer that needs a quorum.
	isUnsaved bool
	// endedAt is when the lease entered leaseEnded, or zero if that was in an earlier term.
	endedAt time.Time
	// No key of the group was written from idleGeneration until idleUntil, which is zero if nothing is known.
	idleGeneration uint64
	idleUntil      time.Time
}

// group is one name with one filter.
type group struct {
	membership
	id   ID
	mode peerpb.CursorMode
	// isStandbyOnly counts as a part of the mode.
	isStandbyOnly bool
	// dropIndex is 0 unless the group waits for the standby site to store that it has dropped isStandbyOnly; see standby.go.
	dropIndex uint64
	// forcedVersion is GroupRecord.forced_version; see recovery.go.
	forcedVersion uint64
	// modeSetAt is when the group was created or changed its mode, or zero if that was in an earlier term.
	modeSetAt time.Time
	// states starts with the elements that are parallel to shards. The vacated shards follow.
	states       []*shardState
	stateByShard map[uint32]*shardState
	// formerCountLength is the number of former shard counts for which states has the vacated shards.
	formerCountLength int
	// The group counts towards the quota of the credential that created it.
	quota      *quota
	credential string
	extraBytes int
	// contactAt is the last heartbeat or confirmation, and savedContactAt the one in the last change that had every shard.
	contactAt, savedContactAt time.Time
	// hasUnsavedShards is true if an element of states has isUnsaved.
	hasUnsavedShards bool
	// savedMemberCount is that of the record with which the term began.
	savedMemberCount uint32
	// keepAlives has the last confirmation of each member that names itself in them, for the duration of a lease.
	keepAlives map[string]time.Time
	// runHashes has the run of each member's last heartbeat; see departure.go.
	runHashes map[string]uint64
	// endedProcesses has the time at which each process left or was replaced, so that a delayed heartbeat gets it no lease.
	endedProcesses map[uint64]time.Time
	// lastRenewedMember is nil before the first heartbeat of this term. It may have left.
	lastRenewedMember *member
}

// newGroup copies record, and accounts for its cursors in quota.
func newGroup(record *peerpb.GroupRecord, quota *quota) *group {
	contactAt := time.UnixMilli(record.ContactUnixMs)
	g := &group{id: getRecordID(record), mode: record.Mode, isStandbyOnly: record.IsStandbyOnly, stateByShard: map[uint32]*shardState{}, quota: quota, credential: record.Credential,
		contactAt: contactAt, savedContactAt: contactAt, savedMemberCount: record.MemberCount, forcedVersion: record.ForcedVersion,
		keepAlives: map[string]time.Time{}, runHashes: map[string]uint64{}, endedProcesses: map[uint64]time.Time{}}
	if record.AwaitsStandby {
		g.dropIndex = unknownIndex
	}
	var shards []uint32
	for _, shard := range record.Shards {
		if !shard.IsVacated {
			shards = append(shards, shard.Shard)
			g.addState(proto.CloneOf(shard))
		}
	}
	for _, shard := range record.Shards {
		if shard.IsVacated {
			g.addState(proto.CloneOf(shard))
		}
	}
	g.membership = newMembership(shards)
	quota.addUsage(g.credential, usage{groupCount: 1})
	return g
}

func (g *group) addState(shard *peerpb.GroupShard) *shardState {
	state := &shardState{GroupShard: shard}
	g.states, g.stateByShard[shard.Shard] = append(g.states, state), state
	g.extraBytes += getExtraBytes(shard.Cursor)
	g.quota.addUsage(g.credential, usage{cursorCount: 1, extraBytes: getExtraBytes(shard.Cursor)})
	return state
}

// addVacatedShards adds the shards that could hold keys with prefixes only before a restore.
func (g *group) addVacatedShards(prefixes [][]byte, formerShardCounts []uint32) error {
	if len(formerShardCounts) == g.formerCountLength {
		return nil
	}
	for _, shardCount := range formerShardCounts {
		shards, err := listShards(prefixes, shardCount)
		if err != nil {
			return err
		}
		shards = slices.DeleteFunc(shards, func(shard uint32) bool { return g.stateByShard[shard] != nil })
		err = g.quota.checkRoom(g.credential, usage{cursorCount: len(shards)})
		if err != nil {
			return err
		}
		for _, shard := range shards {
			g.markUnsaved(g.addState(&peerpb.GroupShard{Shard: shard, IsVacated: true}))
		}
	}
	g.formerCountLength = len(formerShardCounts)
	return nil
}

func (g *group) markUnsaved(state *shardState) { state.isUnsaved, g.hasUnsavedShards = true, true }

func (g *group) hasMode(heartbeat *rootdiffv1.GroupHeartbeat) bool {
	return getMode(heartbeat) == g.mode && heartbeat.IsStandbyOnly == g.isStandbyOnly
}

// adoptMode refuses a member whose mode differs from that of another member, or of a holder that may still apply a batch.
func (g *group) adoptMode(heartbeat *rootdiffv1.GroupHeartbeat, recoveryGenerations map[uint32]uint64, now time.Time) error {
	mode := getMode(heartbeat)
	if err := g.checkStoredCursors(heartbeat, recoveryGenerations); err != nil || g.hasMode(heartbeat) {
		return err
	}
	refuse := func(code apierror.Code, advice string) error {
		return apierror.New(code, "all members of group %q must agree: expected %s, actual %s; %s", g.id.Name,
			describeMode(g.mode, g.isStandbyOnly), describeMode(mode, heartbeat.IsStandbyOnly), advice)
	}
	for id := range g.members {
		if id != heartbeat.Member && g.isLive(id, now) {
			return refuse(apierror.ConditionFailed, "stop the other members first")
		}
	}
	if now.Before(g.waitUntil) {
		return refuse(apierror.Unavailable, "the coordinator does not know the other members yet")
	}
	for _, state := range g.states {
		if state.LeaseState != leaseFree && state.Holder != heartbeat.Member {
			return refuse(apierror.ConditionFailed, "if the other members have stopped, run: "+wire.FormatRemovalCommand(g.id.Name, state.Holder))
		}
	}
	if err := g.checkHoldersAreKnown(); err != nil && mode != modeExclusive {
		return err
	}
	g.releaseLeases(heartbeat.Member, now)
	g.recordOptionChange(heartbeat.IsStandbyOnly)
	g.membership, g.mode, g.isStandbyOnly, g.modeSetAt = newMembership(g.shards), mode, heartbeat.IsStandbyOnly, now
	for _, state := range g.states {
		g.markUnsaved(state)
	}
	return nil
}

// getLeaseStart returns the time from which a heartbeat extends its membership. It must precede the update of contactAt.
func (g *group) getLeaseStart(heartbeat *rootdiffv1.GroupHeartbeat, now time.Time) time.Time {
	if !heartbeat.NeedsKeepAlive {
		return now
	}
	// After an absence of the coordinator, the proxy's heartbeat may be the first to arrive.
	isFirst := now.Sub(g.contactAt) >= wire.GroupLeaseDuration || g.modeSetAt.Equal(now)
	if len(heartbeat.Shards) > 0 && (isFirst || now.Before(g.waitUntil)) {
		g.keepAlives[heartbeat.Member] = now
	}
	return g.keepAlives[heartbeat.Member]
}

func (g *group) countMembers(now time.Time) (memberCount uint32) {
	for _, candidate := range g.members {
		if now.Sub(candidate.renewedAt) < recoveryDuration {
			memberCount++
		}
	}
	// Members need some time to find a new coordinator.
	if g.renewedAt.IsZero() && now.Before(g.waitUntil) && now.Sub(g.contactAt) < 2*saveInterval {
		return g.savedMemberCount
	}
	return memberCount
}

// takeChange returns the unsaved shards or, with includesAll, every shard.
func (g *group) takeChange(includesAll bool, now time.Time) *peerpb.GroupChange {
	record := &peerpb.GroupRecord{
		Name: g.id.Name, Instance: g.id.Instance, Credential: g.credential, Mode: g.mode, ContactUnixMs: g.contactAt.UnixMilli(),
		MemberCount: g.countMembers(now), IsStandbyOnly: g.isStandbyOnly, AwaitsStandby: g.dropIndex != 0, ForcedVersion: g.forcedVersion,
	}
	for _, state := range g.states {
		if includesAll || state.isUnsaved {
			record.Shards, state.isUnsaved = append(record.Shards, proto.CloneOf(state.GroupShard)), false
		}
	}
	if len(record.Shards) == len(g.states) {
		g.savedContactAt = g.contactAt
	}
	g.hasUnsavedShards = false
	return &peerpb.GroupChange{Record: record}
}
