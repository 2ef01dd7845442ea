package group

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/fourwinds-freight/rootdiff/internal/base/failpoint"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

const (
	// recoveryDuration is how long a coordinator that has been out of contact with a group waits for
	// its members. The nodes that forward their heartbeats find a new coordinator at different times.
	recoveryDuration = 2 * wire.GroupLeaseDuration
	// formationDuration is the pause in the joins after which a group without readers is divided, or else after recoveryDuration.
	// Dividing it among the first members, and again after each further one, read every shard three times.
	formationDuration = wire.GroupHeartbeatInterval * 4 / 5
)

type member struct {
	joinIndex           uint64
	joinedAt, renewedAt time.Time
	// mustConfirm is false if the member can be current without ever confirming a cursor.
	mustConfirm bool
	// processID is that of the last heartbeat with stored cursors, or 0.
	processID uint64
	// isStalled is true in modeExclusive if the member would have lost its shards in any other mode.
	isStalled bool
}

// isEstablished reports whether the member has sent heartbeats for the duration of a lease.
func (m *member) isEstablished() bool { return m.renewedAt.Sub(m.joinedAt) >= wire.GroupLeaseDuration }

// placement says which member has one shard. It moves from owner to target only once the owner has released it or
// has expired, so two members that follow the protocol in time never read it together.
type placement struct {
	// owner may be reading the shard, and target should. Each is nil or a current member.
	owner, target *member
	// lastOwnerID outlasts owner. It is empty until the shard's first owner in this term.
	lastOwnerID string
	// isExcluded is true while no member can get the shard, which then does not count in the balance.
	isExcluded bool
	// dueSince is the time from which the owner has had a batch to confirm without passing confirmedPosition, or zero.
	dueSince          time.Time
	confirmedPosition uint64
}

// membership holds the members of one group and their shards.
type membership struct {
	shards     []uint32    // Sorted.
	placements []placement // Parallel to shards.
	members    map[string]*member
	joinCount  uint64
	renewedAt  time.Time
	// Until waitUntil no member expires and no shard moves, unless every shard has been claimed.
	waitUntil time.Time
	// joinedAt is the latest join, and unreadSince the first plan that found no shard being read, or zero.
	joinedAt, unreadSince time.Time
	// crashedAt is the latest expiry of a member that was not established, or zero.
	crashedAt time.Time
	// earliestExpiry is the first end of a lease that covers a shard, as of the last plan.
	earliestExpiry time.Time
	// isUnbalanced is true from a change of the members until a plan has included all of them.
	isUnbalanced bool
}

func newMembership(shards []uint32) membership {
	return membership{shards: shards, placements: make([]placement, len(shards)), members: map[string]*member{}}
}

// mayWrite reports whether no other member than id has owned the shard at index since id did.
func (m *membership) mayWrite(id string, index int) bool {
	return m.placements[index].lastOwnerID == "" || m.placements[index].lastOwnerID == id
}

func (m *membership) isLive(id string, now time.Time) bool {
	return m.members[id] != nil && now.Sub(m.members[id].renewedAt) < wire.GroupLeaseDuration
}

// excludePlacements takes the shards at some indexes from all members, and returns the others to the balance.
func (m *membership) excludePlacements(isExcluded func(index int) bool) {
	for index := range m.placements {
		if p := &m.placements[index]; p.isExcluded != isExcluded(index) {
			p.isExcluded, m.isUnbalanced = !p.isExcluded, true
			if p.isExcluded {
				p.owner, p.target = nil, nil
			}
		}
	}
}

// renewMember records a heartbeat that lists the sorted heldShards, and extends the lease from leaseStart.
func (m *membership) renewMember(id string, heldShards []uint32, leaseStart, now time.Time) *member {
	// A member that still has shards shows that the silence may have been the coordinator's.
	if now.Sub(m.renewedAt) >= wire.GroupLeaseDuration && len(heldShards) > 0 {
		m.waitUntil = now.Add(recoveryDuration)
	}
	renewed := m.members[id]
	if renewed == nil {
		m.joinCount++
		renewed = &member{joinIndex: m.joinCount, joinedAt: now}
		m.members[id], m.isUnbalanced, m.joinedAt = renewed, true, now
	}
	renewed.renewedAt, m.renewedAt = leaseStart, now
	for index := range m.placements {
		if p := &m.placements[index]; p.owner == renewed && p.target != renewed && !containsShard(heldShards, m.shards[index]) {
			p.owner = nil
		}
	}
	for _, shard := range heldShards {
		if index, found := slices.BinarySearch(m.shards, shard); found && m.placements[index].owner == nil && m.mayWrite(id, index) {
			m.placements[index], m.isUnbalanced = placement{owner: renewed, target: renewed, lastOwnerID: id}, true
		}
	}
	return renewed
}

func containsShard(sortedShards []uint32, shard uint32) bool {
	_, found := slices.BinarySearch(sortedShards, shard)
	return found
}

func (m *membership) removeMember(id string) {
	removed := m.members[id]
	if removed == nil {
		return
	}
	delete(m.members, id)
	m.isUnbalanced = true
	for index := range m.placements {
		p := &m.placements[index]
		if p.owner == removed {
			p.owner = nil
		}
		if p.target == removed {
			p.target = p.owner
		}
	}
}

func (m *membership) expireMembers(now time.Time) {
	for id, candidate := range m.members {
		if now.Sub(candidate.renewedAt) >= wire.GroupLeaseDuration && !failpoint.IsActive("group_lease_never_expires") {
			m.removeMember(id)
			if !candidate.isEstablished() {
				m.crashedAt = now
			}
		}
	}
}

// listEligibleMembers leaves out the members that may be further runs of a crash loop, unless there is no other.
// Each run would otherwise get the shards of the former ones, and keep them unread until its own expiry.
func (m *membership) listEligibleMembers(now time.Time) []*member {
	members := slices.Collect(maps.Values(m.members))
	if now.Sub(m.crashedAt) >= recoveryDuration || !slices.ContainsFunc(members, (*member).isEstablished) {
		return members
	}
	return slices.DeleteFunc(members, func(candidate *member) bool { return !candidate.isEstablished() })
}

// planTargets expires members and rebalances, unless the group is waiting for members.
func (m *membership) planTargets(now time.Time) {
	isUnclaimed := func(p placement) bool { return p.owner == nil || now.Sub(p.owner.renewedAt) >= wire.GroupLeaseDuration }
	if now.Before(m.waitUntil) && slices.ContainsFunc(m.placements, isUnclaimed) {
		return
	}
	m.waitUntil = time.Time{}
	m.expireMembers(now)
	if m.isForming(now) {
		for index := range m.placements {
			m.placements[index].target = m.placements[index].owner
		}
		m.isUnbalanced = true
		return
	}
	if m.isUnbalanced && len(m.members) > 0 {
		eligible := m.listEligibleMembers(now)
		m.balanceTargets(eligible)
		m.isUnbalanced = len(eligible) < len(m.members)
	}
	m.earliestExpiry = now.Add(wire.GroupLeaseDuration)
	for _, p := range m.placements {
		if p.owner != nil && p.owner.renewedAt.Add(wire.GroupLeaseDuration).Before(m.earliestExpiry) {
			m.earliestExpiry = p.owner.renewedAt.Add(wire.GroupLeaseDuration)
		}
	}
}

// isForming reports whether members are still joining and no shard is being read. Owners that died together expire
// one by one, so an overdue one does not count. It updates unreadSince.
func (m *membership) isForming(now time.Time) bool {
	isRead := func(p placement) bool {
		return p.owner != nil && now.Sub(p.owner.renewedAt) < wire.GroupHeartbeatTimeout
	}
	if now.Sub(m.joinedAt) >= formationDuration || slices.ContainsFunc(m.placements, isRead) {
		m.unreadSince = time.Time{}
		return false
	}
	if m.unreadSince.IsZero() {
		m.unreadSince = now
	}
	return now.Sub(m.unreadSince) < recoveryDuration && len(m.members) < len(m.placements)
}

// getNextHeartbeatMs returns the time until a shard's lease ends, if that precedes the next regular heartbeat, and otherwise 0.
// A takeover then needs no more than the lease, whatever the phases of the members' heartbeats.
func (m *membership) getNextHeartbeatMs(now time.Time) uint32 {
	if remaining := m.earliestExpiry.Sub(now); remaining > 0 && remaining < wire.GroupHeartbeatInterval {
		return uint32(remaining.Milliseconds()) + 1
	}
	return 0
}

// balanceTargets makes the shard counts of eligible differ by at most 1, and changes the fewest targets that do so.
// Any other member keeps the shards that it owns, and gains none.
func (m *membership) balanceTargets(eligible []*member) {
	targetCounts := make(map[*member]int, len(m.members))
	var included []*placement
	for index := range m.placements {
		if p := &m.placements[index]; p.owner != nil && len(eligible) < len(m.members) && !p.owner.isEstablished() {
			p.target = p.owner
		} else if !p.isExcluded {
			included = append(included, p)
			targetCounts[p.target]++
		}
	}
	ranked := slices.SortedFunc(slices.Values(eligible), func(a, b *member) int {
		return cmp.Or(cmp.Compare(targetCounts[b], targetCounts[a]), cmp.Compare(a.joinIndex, b.joinIndex))
	})
	vacancies := make(map[*member]int, len(ranked))
	for rank, candidate := range ranked {
		vacancies[candidate] = (len(included) + len(ranked) - 1 - rank) / len(ranked)
	}
	// A member keeps the shards that it owns in preference to those that it is still waiting for.
	var unplaced []*placement
	for _, isOwned := range []bool{true, false} {
		for _, p := range included {
			switch {
			case isOwned != (p.owner == p.target):
			case vacancies[p.target] > 0:
				vacancies[p.target]--
			default:
				unplaced = append(unplaced, p)
			}
		}
	}
	for _, p := range unplaced {
		if vacancies[p.owner] > 0 {
			p.target = p.owner
		} else {
			for vacancies[ranked[0]] == 0 {
				ranked = ranked[1:]
			}
			p.target = ranked[0]
		}
		vacancies[p.target]--
	}
}

// grantShards returns the indexes of the shards that member id should read now.
func (m *membership) grantShards(id string) (indexes []int) {
	grantee := m.members[id]
	for index := range m.placements {
		p := &m.placements[index]
		if grantee == nil || p.target != grantee {
			continue
		}
		if p.owner == nil {
			*p = placement{owner: grantee, target: grantee, lastOwnerID: id}
		}
		if p.owner == grantee {
			indexes = append(indexes, index)
		}
	}
	return indexes
}
