package group

import (
	"maps"
	"time"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/peerpb"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

const maxMembersPerGroup = 10_000

// Coordinator holds every group during one term of metadata leadership. It is not safe for concurrent use.
type Coordinator struct {
	// Retention is the cluster's retention period.
	Retention time.Duration
	// Holds is the cluster's set of holds, or nil.
	Holds     *peerpb.HoldSet
	startedAt time.Time
	// saved holds the records of the groups that have had no request in this term.
	saved       map[ID]*peerpb.ConsumerRecord
	groups      map[ID]*group
	quota       quota
	generations timeline
}

// NewCoordinator continues from the groups among the replicated records.
func NewCoordinator(records []*peerpb.ConsumerRecord, now time.Time) *Coordinator {
	c := &Coordinator{startedAt: now, saved: map[ID]*peerpb.ConsumerRecord{}, groups: map[ID]*group{}, quota: quota{byCredential: map[string]usage{}}}
	for _, record := range records {
		if len(record.Progress) > 0 {
			c.saved[ID{record.Report.Name, record.Report.Instance}] = record
			c.quota.addUsage(record.Credential, usage{1, len(record.Progress), sumExtraBytes(record.Progress...)})
		}
	}
	return c
}

// Result is the answer to one heartbeat: an assignment, an error, or neither for a confirmation.
type Result struct {
	Assignment *rootdiffv1.GroupAssignment
	Err        error
	// NeedsQuorum is true if the function of that name is, or if the group is new or has returned: a hold, even a later one, needs its record.
	NeedsQuorum bool
}

// ApplyHeartbeats answers heartbeats that ValidateHeartbeat returned. It plans each group once, so a burst of
// joins costs one rebalance. See NeedsQuorum before sending the results.
func (c *Coordinator) ApplyHeartbeats(heartbeats []*rootdiffv1.GroupHeartbeat, shardCount uint32, now time.Time) []Result {
	results, groups := make([]Result, len(heartbeats)), make([]*group, len(heartbeats))
	for index, heartbeat := range heartbeats {
		groups[index], results[index].Err = c.recordHeartbeat(heartbeat, shardCount, now)
	}
	isPlanned := map[*group]bool{}
	for index, heartbeat := range heartbeats {
		g := groups[index]
		// Only the first attempts wait for the record, because reads must continue while the metadata group cannot commit.
		results[index].NeedsQuorum = NeedsQuorum(heartbeat) || g != nil && now.Sub(g.returnedAt) < wire.GroupHeartbeatTimeout
		if g != nil && !g.hasSavedRecord {
			g.unsavedIndexes[0] = true
		}
		if g == nil || heartbeat.IsConfirmation {
			continue
		}
		horizon := c.getRewindHorizon(heartbeat.Group, now)
		// Only a renewal shows that members can reach this coordinator.
		if !isPlanned[g] && g.renewedAt.Equal(now) {
			isPlanned[g] = true
			g.planTargets(now)
			g.rewindSilentLeases(now, horizon)
		}
		assignment := &rootdiffv1.GroupAssignment{NextHeartbeatMs: g.getNextHeartbeatMs(now)}
		for _, text := range heartbeat.FinalReceipts {
			receipt, _ := wire.ParseReceipt(text) // ValidateHeartbeat has parsed it.
			if g.recordFinalReceipt(receipt, heartbeat.IsDisconnected, horizon) {
				assignment.ConfirmedReceipts = append(assignment.ConfirmedReceipts, text)
			}
		}
		for _, shardIndex := range g.grantShards(heartbeat.Member) {
			assignment.Shards = append(assignment.Shards, g.shards[shardIndex])
			if lease := g.grantLease(heartbeat, shardIndex, now); lease != nil {
				assignment.Leases = append(assignment.Leases, lease)
			}
		}
		results[index].Assignment = assignment
	}
	return results
}

// MinSilenceLimit is the shortest absence after which the record of a consumer gets end generations.
const MinSilenceLimit = 15 * time.Second

func (c *Coordinator) recordHeartbeat(heartbeat *rootdiffv1.GroupHeartbeat, shardCount uint32, now time.Time) (*group, error) {
	g, err := c.openGroup(heartbeat, shardCount)
	if err != nil {
		return nil, err
	}
	leaseStart := g.getLeaseStart(heartbeat, now)
	if now.UnixMilli()-max(g.contactAt.UnixMilli(), g.savedUnixMs) >= MinSilenceLimit.Milliseconds() {
		g.hasSavedRecord, g.returnedAt = false, now // An update would keep its end generations, at which a hold ends.
	}
	g.contactAt, g.hasHold = now, c.findHold(heartbeat.Group) != nil
	g.recordOpenLeases(heartbeat, now)
	for _, cursor := range heartbeat.Cursors {
		if wire.IsReceipt(cursor) {
			receipt, _ := wire.ParseReceipt(cursor) // ValidateHeartbeat has parsed it.
			g.confirmReceipt(receipt, heartbeat.IsConfirmation)
		} else if err := g.confirmCursor(heartbeat, cursor); err != nil {
			return nil, err
		}
	}
	if heartbeat.StoresCursors && (heartbeat.IsLeaving || heartbeat.IsDisconnected) {
		g.markHeldShardsUnsaved(heartbeat.Member)
	}
	switch {
	case heartbeat.IsConfirmation:
		if heartbeat.Member != "" && len(g.keepAlives) <= 2*maxMembersPerGroup {
			g.keepAlives[heartbeat.Member] = now
		}
	case heartbeat.IsLeaving:
		g.removeMember(heartbeat.Member)
		g.hasDeparture = true
	case now.Sub(leaseStart) >= wire.GroupLeaseDuration:
		g.removeMember(heartbeat.Member)
	case g.members[heartbeat.Member] == nil && len(g.members) >= maxMembersPerGroup && now.Sub(g.renewedAt) < recoveryDuration:
		return nil, apierror.New(apierror.Overloaded, "group %q has its limit of %d members", heartbeat.Group, maxMembersPerGroup)
	default:
		g.renewMember(heartbeat.Member, heartbeat.Shards, leaseStart, now)
		g.lastRenewedMember = g.members[heartbeat.Member]
		g.lastRenewedMember.mustConfirm = !heartbeat.IsConfirmationOptional
	}
	return g, nil
}

func (c *Coordinator) openGroup(heartbeat *rootdiffv1.GroupHeartbeat, shardCount uint32) (*group, error) {
	id := getID(heartbeat)
	if g := c.groups[id]; g != nil {
		return g, nil
	}
	shards, err := listShards(heartbeat, shardCount)
	if err != nil {
		return nil, err
	}
	saved, credential := c.saved[id], heartbeat.Credential
	switch {
	case saved != nil:
		credential = saved.Credential
	case heartbeat.IsConfirmation || heartbeat.IsLeaving:
		return nil, apierror.New(apierror.NotFound, "group %q with the prefixes %q does not exist; its first member creates it", heartbeat.Group, heartbeat.Prefixes)
	default:
		err = c.quota.admitGroup(credential, len(shards))
		if err != nil {
			return nil, err
		}
	}
	g := newGroup(shards, saved, &c.quota, &c.generations, credential)
	if saved.GetMemberCount() > 0 {
		g.waitUntil = c.startedAt.Add(recoveryDuration)
	}
	g.restoreOpenLeases(c.startedAt.Add(recoveryDuration))
	c.groups[id] = g
	delete(c.saved, id)
	return g, nil
}

// RemoveGroup forgets a group and its cursors, if id is one. Members that still run create it again.
func (c *Coordinator) RemoveGroup(id ID) {
	if g := c.groups[id]; g != nil {
		c.quota.addUsage(g.credential, usage{-1, -len(g.shards), -g.extraBytes})
	}
	saved := c.saved[id]
	if saved != nil {
		c.quota.addUsage(saved.Credential, usage{-1, -len(saved.Progress), -sumExtraBytes(saved.Progress...)})
	}
	delete(c.groups, id)
	delete(c.saved, id)
}

// RecordGenerations takes ownership of the shards' present generations, in which 0 means unknown.
func (c *Coordinator) RecordGenerations(generations []uint64, now time.Time) {
	c.generations.addSample(now, generations)
}

// TakeRecords calls visit with the record of each group that has had a request since the last call.
// isUrgent is true if a member has left, which will not confirm its cursors to a later coordinator.
func (c *Coordinator) TakeRecords(now time.Time, visit func(record *peerpb.ConsumerRecord, isUrgent bool)) {
	for id, g := range c.groups {
		maps.DeleteFunc(g.keepAlives, func(_ string, confirmedAt time.Time) bool { return now.Sub(confirmedAt) >= wire.GroupLeaseDuration })
		if g.contactAt.After(g.recordedAt) {
			visit(g.buildRecord(id, c.generations, now), g.hasDeparture)
			g.recordedAt, g.hasDeparture = g.contactAt, false
		}
	}
}
