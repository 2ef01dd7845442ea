package group

import (
	"cmp"
	"errors"
	"maps"
	"math"
	"slices"
	"time"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/peerpb"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

const (
	maxMembersPerGroup = 10_000
	// saveInterval is how long a cursor that only a heartbeat has confirmed may stay unreplicated.
	saveInterval = 5 * wire.GroupLeaseDuration
	// maxDueCursorCount bounds the periodic part of one TakeChanges, for whose replication the heartbeats wait. One group may exceed it.
	maxDueCursorCount = 8192
)

// Coordinator holds every group during one term of metadata leadership. It is not safe for concurrent use.
type Coordinator struct {
	groups      map[ID]*group
	quota       quota
	generations timeline
	// removals precede the other results of the next TakeChanges.
	removals []*peerpb.GroupChange
	// standbyIndex is the last result of metadata.Leader.GetStandbyIndex.
	standbyIndex uint64
	// forcedVersion is that of the metadata group's last recovery, or 0.
	forcedVersion uint64
	// isUnconfirmed is ClusterState.is_unconfirmed.
	isUnconfirmed bool
}

// NewCoordinator continues from the replicated records. forcedVersion is ClusterState.forced_version.
func NewCoordinator(records []*peerpb.GroupRecord, forcedVersion uint64, now time.Time) *Coordinator {
	c := &Coordinator{groups: map[ID]*group{}, quota: quota{byCredential: map[string]usage{}}, standbyIndex: math.MaxUint64, forcedVersion: forcedVersion}
	for _, record := range records {
		g := newGroup(record, &c.quota)
		if record.MemberCount > 0 {
			g.waitUntil = now.Add(recoveryDuration)
		}
		if g.mode == modeExclusive {
			c.applyRecovery(g, now)
		}
		c.groups[g.id] = g
	}
	return c
}

// Result is the answer to one heartbeat: an assignment, an error, or neither for a confirmation.
type Result struct {
	Assignment *rootdiffv1.GroupAssignment
	Err        error
	// NeedsQuorum means that the answer is valid only once a later TakeChanges is replicated, and a quorum has confirmed the
	// coordinator after the heartbeat.
	NeedsQuorum bool
}

// ApplyHeartbeats answers heartbeats that ValidateHeartbeat returned. It plans each group once, so a burst of joins costs one rebalance.
func (c *Coordinator) ApplyHeartbeats(heartbeats []*rootdiffv1.GroupHeartbeat, topology *rootdiffv1.Topology, now time.Time) []Result {
	return c.applyHeartbeats(heartbeats, listGroupIDs(heartbeats), topology, now)
}

// listGroupIDs takes milliseconds for a large filter, so its caller must hold no lock.
func listGroupIDs(heartbeats []*rootdiffv1.GroupHeartbeat) []ID {
	ids := make([]ID, len(heartbeats))
	for index, heartbeat := range heartbeats {
		ids[index] = ID{heartbeat.Group, wire.DescribeInstance(wire.GroupInstancePrefix, heartbeat.Prefixes)}
	}
	return ids
}

// applyHeartbeats takes the result of listGroupIDs.
func (c *Coordinator) applyHeartbeats(heartbeats []*rootdiffv1.GroupHeartbeat, ids []ID, topology *rootdiffv1.Topology, now time.Time) []Result {
	results, groups := make([]Result, len(heartbeats)), make([]*group, len(heartbeats))
	for index, heartbeat := range heartbeats {
		g, err := c.openGroup(ids[index], heartbeat, topology.ShardCount, now)
		switch {
		case err != nil:
		case heartbeat.IsConfirmation:
			err = g.recordConfirmation(heartbeat, now)
		default:
			err = c.recordHeartbeat(g, heartbeat, topology, now)
		}
		if otherID, isDeferred := errors.AsType[otherProcessError](err); isDeferred {
			results[index].Assignment = &rootdiffv1.GroupAssignment{OtherProcessId: uint64(otherID)}
			continue
		}
		// A hold needs the record of a new group. Only the first attempts wait for it, because members with their
		// own cursors must read while the metadata group cannot commit. A deposed coordinator must stop no member.
		isNew := g != nil && now.Sub(g.modeSetAt) < wire.GroupHeartbeatTimeout
		isDurable := heartbeat.IsConfirmation && (len(heartbeat.Cursors) > 0 || heartbeat.IsLeaving)
		groups[index], results[index] = g, Result{Err: err, NeedsQuorum: heartbeat.StoresCursors || isDurable || isNew || err != nil}
	}
	blockers := map[*group][]*rootdiffv1.BlockingMember{}
	for index, heartbeat := range heartbeats {
		g := groups[index]
		if g == nil || results[index].Err != nil || heartbeat.IsConfirmation {
			continue
		}
		// Only a renewal shows that members can reach this coordinator.
		if _, isPlanned := blockers[g]; !isPlanned && g.renewedAt.Equal(now) {
			g.excludePlacements(func(index int) bool { return g.states[index].hasUnknownHolder() || g.isBlocked(g.states[index], now) })
			g.planTargets(now)
			blockers[g] = g.listBlockingMembers(maxListedBlockingMemberCount, now)
		}
		results[index].Assignment = g.buildAssignment(heartbeat, now)
		results[index].Assignment.BlockingMembers = blockers[g]
		results[index].Assignment.IsIncomplete = g.isIncomplete(heartbeat.Member, results[index].Assignment.Shards)
	}
	return results
}

func (g *group) buildAssignment(heartbeat *rootdiffv1.GroupHeartbeat, now time.Time) *rootdiffv1.GroupAssignment {
	assignment := &rootdiffv1.GroupAssignment{NextHeartbeatMs: g.getNextHeartbeatMs(now)}
	// A later request of the same batch may have ended the process or changed the mode.
	if _, hasEnded := g.endedProcesses[heartbeat.ProcessId]; hasEnded || heartbeat.IsLast || !g.hasMode(heartbeat) {
		return assignment
	}
	indexes := g.grantShards(heartbeat.Member)
	if heartbeat.StoresCursors {
		g.grantLeases(heartbeat, indexes, assignment, now)
		return assignment
	}
	for _, index := range indexes {
		assignment.Shards = append(assignment.Shards, g.shards[index])
	}
	return assignment
}

func (g *group) recordConfirmation(confirmation *rootdiffv1.GroupHeartbeat, now time.Time) error {
	g.contactAt = now
	err := g.confirmCursors(confirmation, now)
	switch {
	case err != nil || confirmation.Member == "":
	case confirmation.IsLeaving:
		return g.recordDeparture(confirmation, now)
	case len(g.keepAlives) <= 2*maxMembersPerGroup:
		g.keepAlives[confirmation.Member] = now
	}
	return err
}

func (g *group) releaseMember(id string, now time.Time) {
	g.releaseLeases(id, now)
	g.removeMember(id)
}

// admitMember refuses a heartbeat before it has any effect on the other members.
func (c *Coordinator) admitMember(g *group, heartbeat *rootdiffv1.GroupHeartbeat, topology *rootdiffv1.Topology, now time.Time) error {
	isFull := len(g.members) >= maxMembersPerGroup && now.Sub(g.renewedAt) < recoveryDuration
	if isFull && g.members[heartbeat.Member] == nil && !heartbeat.IsLeaving {
		return apierror.New(apierror.Overloaded, "group %q has its limit of %d members", heartbeat.Group, maxMembersPerGroup)
	}
	if _, hasEnded := g.endedProcesses[heartbeat.ProcessId]; !hasEnded {
		if g.isBeingRemoved() && g.dropIndex > c.standbyIndex {
			return g.newRemovalError(apierror.Unavailable)
		}
		err := g.adoptMode(heartbeat, topology.RecoveryGenerations, now)
		if err == nil {
			c.applyRecovery(g, now)
			err = cmp.Or(g.finishDrop(c.standbyIndex), g.checkCursorsAreKnown(heartbeat, now))
		}
		if err == nil && heartbeat.StoresCursors {
			err = g.addVacatedShards(heartbeat.Prefixes, topology.FormerShardCounts)
		}
		if err != nil || !heartbeat.StoresCursors {
			return err
		}
	}
	return g.admitProcess(heartbeat, now)
}

func (c *Coordinator) recordHeartbeat(g *group, heartbeat *rootdiffv1.GroupHeartbeat, topology *rootdiffv1.Topology, now time.Time) error {
	if heartbeat.IsLast {
		defer g.endProcess(heartbeat.ProcessId, now)
	}
	if err := c.admitMember(g, heartbeat, topology, now); err != nil {
		return err
	}
	leaseStart, held := g.getLeaseStart(heartbeat, now), indexLeases(heartbeat)
	g.contactAt = now
	if err := g.confirmCursors(heartbeat, now); err != nil {
		return err
	}
	g.recordIdleShards(heartbeat, now)
	g.recordEndedLeases(heartbeat, held, now)
	overdue := g.findOverdueShard(heartbeat, held, now)
	if overdue != nil && g.mode != modeExclusive {
		g.releaseMember(heartbeat.Member, now)
		return apierror.New(apierror.SlowSubscriber, "member %q of group %q has confirmed no batch of shard %d for %s, so its shards have passed on",
			heartbeat.Member, g.id.Name, overdue.Shard, wire.GroupStallTimeout)
	}
	if heartbeat.IsLeaving || now.Sub(leaseStart) >= wire.GroupLeaseDuration || heartbeat.IsStalled && g.mode != modeExclusive {
		g.removeMember(heartbeat.Member)
	} else {
		// A member cannot claim a shard from the holder of its lease.
		claimedShards := slices.DeleteFunc(slices.Clone(heartbeat.Shards), func(shard uint32) bool {
			state := g.stateByShard[shard]
			return state != nil && (state.hasUnknownHolder() || state.Holder != "" && state.Holder != heartbeat.Member)
		})
		g.lastRenewedMember = g.renewMember(heartbeat.Member, claimedShards, leaseStart, now)
		g.lastRenewedMember.mustConfirm, g.lastRenewedMember.processID = !heartbeat.IsConfirmationOptional, heartbeat.ProcessId
		g.runHashes[heartbeat.Member] = hashRunID(heartbeat.RunId)
		g.lastRenewedMember.isStalled = heartbeat.IsStalled || overdue != nil
	}
	return nil
}

func (c *Coordinator) openGroup(id ID, heartbeat *rootdiffv1.GroupHeartbeat, shardCount uint32, now time.Time) (*group, error) {
	if g := c.groups[id]; g != nil {
		return g, nil
	}
	// The last heartbeat of a process may overtake its first, which must then find the process ended.
	isUnanswered := heartbeat.IsLast && heartbeat.AnswerCount == 0
	if heartbeat.IsConfirmation || (heartbeat.IsLeaving || heartbeat.IsLast) && !isUnanswered {
		return nil, apierror.New(apierror.NotFound, "group %q with the prefixes %q does not exist; its first member creates it", heartbeat.Group,
			heartbeat.Prefixes)
	}
	shards, err := listShards(heartbeat.Prefixes, shardCount)
	if err == nil {
		err = c.quota.checkRoom(heartbeat.Credential, usage{groupCount: 1, cursorCount: len(shards)})
	}
	if err != nil {
		return nil, err
	}
	record := &peerpb.GroupRecord{Name: id.Name, Instance: id.Instance, Credential: heartbeat.Credential, ContactUnixMs: now.UnixMilli()}
	// The last recovery may have lost the whole record. Once the metadata is confirmed, only a lease from before it shows that.
	if !c.isUnconfirmed && !hasLeaseBefore(heartbeat, c.forcedVersion) {
		record.ForcedVersion = c.forcedVersion
	}
	for _, shard := range shards {
		record.Shards = append(record.Shards, &peerpb.GroupShard{Shard: shard})
	}
	// The record has no mode, so adoptMode marks all of it as unsaved.
	c.groups[id] = newGroup(record, &c.quota)
	return c.groups[id], nil
}

// RemoveGroup forgets a group and its cursors, if id is one. Members that still run create it again. A group that the standby site
// may trust is only emptied, and needs finishRemoval.
func (c *Coordinator) RemoveGroup(id ID) {
	switch g := c.groups[id]; {
	case g == nil:
	case c.standbyIndex == math.MaxUint64 || !g.isStandbyOnly && g.dropIndex == 0:
		c.deleteGroup(g)
	case !g.isBeingRemoved():
		g.beginRemoval(c.forcedVersion)
	}
}

func (c *Coordinator) deleteGroup(g *group) {
	c.quota.addUsage(g.credential, usage{-1, -len(g.states), -g.extraBytes})
	c.removals = append(c.removals, &peerpb.GroupChange{Record: &peerpb.GroupRecord{Name: g.id.Name, Instance: g.id.Instance}, IsRemoval: true})
	delete(c.groups, g.id)
}

// RemoveMember passes on the shards of a stopped member, in each group with name and, unless it is nil, instance. It returns those groups.
// It skips a group in which the member is live and no shard waits for it. If none remains it fails, with condition_failed after such a skip.
// A proxy renews the membership of a consumer that has stopped.
func (c *Coordinator) RemoveMember(name string, instance *string, memberID string, now time.Time) (consumers []*rootdiffv1.ConsumerStatus, _ error) {
	var matches []*group
	refusal := apierror.New(apierror.NotFound, `no shard of group %q waits for member %q; see "rootdiff consumer list"`, name, memberID)
	for id, g := range c.groups {
		switch {
		case id.Name != name || instance != nil && id.Instance != *instance:
		case memberID == wire.UnknownMemberID && g.hasUnknownHolders() && now.Before(g.waitUntil):
			refusal = apierror.New(apierror.ConditionFailed, "the running members of group %q may not have reached the coordinator yet; repeat the command", name)
		case memberID == wire.UnknownMemberID && g.hasUnknownHolders():
			matches = append(matches, g)
		case g.isLive(memberID, now) && !slices.ContainsFunc(g.states,
			func(state *shardState) bool { return state.Holder == memberID && g.isOverdue(state, now) }):
			refusal = apierror.New(apierror.ConditionFailed, "member %q of group %q is running; stop it first", memberID, name)
		case slices.ContainsFunc(g.states, func(state *shardState) bool { return state.Holder == memberID }):
			matches = append(matches, g)
		}
	}
	if len(matches) == 0 {
		return nil, refusal
	}
	for _, g := range matches {
		if memberID == wire.UnknownMemberID && g.hasUnknownHolders() {
			g.releaseUnknownHolders()
		} else {
			g.releaseMember(memberID, now)
		}
		consumers = append(consumers, g.describeGroup(c.generations, now))
	}
	return consumers, nil
}

// ListConsumers returns the groups in any order, without their holds and expiry.
func (c *Coordinator) ListConsumers(now time.Time) (consumers []*rootdiffv1.ConsumerStatus) {
	for _, g := range c.groups {
		consumers = append(consumers, g.describeGroup(c.generations, now))
	}
	return consumers
}

// RecordGenerations takes ownership of the shards' present generations, in which 0 means unknown.
func (c *Coordinator) RecordGenerations(generations []uint64, now time.Time) {
	c.generations.addSample(now, generations)
}

// TakeChanges returns the removals, lease transitions and confirmations since the last call. With isPeriodic it adds groups whose
// heartbeats are due, up to maxDueCursorCount. The caller must replicate them in order and before any later ones, or else stop using the coordinator.
func (c *Coordinator) TakeChanges(isPeriodic bool, now time.Time) (changes []*peerpb.GroupChange) {
	changes, c.removals = c.removals, nil
	dueCursorCount := 0
	for _, g := range c.groups {
		isDue := isPeriodic && dueCursorCount < maxDueCursorCount && g.isSaveDue(now)
		if isDue {
			dueCursorCount += len(g.states)
			maps.DeleteFunc(g.keepAlives, func(_ string, confirmedAt time.Time) bool { return now.Sub(confirmedAt) >= wire.GroupLeaseDuration })
			maps.DeleteFunc(g.runHashes, func(id string, _ uint64) bool { return g.members[id] == nil })
			maps.DeleteFunc(g.endedProcesses, func(_ uint64, endedAt time.Time) bool { return now.Sub(endedAt) >= wire.GroupStallTimeout })
		}
		if !isDue && !g.hasUnsavedShards {
			continue
		}
		for _, state := range g.states[:len(g.shards)] {
			if isDue || state.isUnsaved {
				state.dateCursor(c.generations, now)
			}
		}
		changes = append(changes, g.takeChange(isDue, now))
	}
	return changes
}

func (g *group) isSaveDue(now time.Time) bool {
	return g.contactAt.After(g.savedContactAt) && now.Sub(g.savedContactAt) >= saveInterval
}

// countDueSaves returns the number of periodic calls of TakeChanges that suffice for the groups that are due now.
func (c *Coordinator) countDueSaves(now time.Time) int {
	cursorCount := 0
	for _, g := range c.groups {
		if g.isSaveDue(now) {
			cursorCount += len(g.states)
		}
	}
	return cursorCount/maxDueCursorCount + 1
}
