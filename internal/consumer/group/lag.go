package group

import (
	"cmp"
	"time"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
)

// describeGroup returns the group as a consumer. Its lag is measured against the shards' present generations, so it needs no member.
func (g *group) describeGroup(generations timeline, now time.Time) *rootdiffv1.ConsumerStatus {
	status := &rootdiffv1.ConsumerStatus{
		Name: g.id.Name, Instance: g.id.Instance, IsGroup: true, ShardCount: uint32(len(g.shards)), MemberCount: g.countMembers(now),
		ReportAgeMs: uint64(max(now.Sub(g.contactAt).Milliseconds(), 0)), BlockingMembers: g.listBlockingMembers(len(g.states), now),
	}
	status.IsOnline = status.MemberCount > 0
	for index, state := range g.states[:len(g.shards)] {
		behindSince, isKnown := state.dateCursor(generations, now)
		status.IsLagUnknown = status.IsLagUnknown || !isKnown
		if !behindSince.IsZero() && g.expectsConfirmation(index) {
			status.BehindShardCount++
			status.LagMs = max(status.LagMs, uint64(max(now.Sub(behindSince).Milliseconds(), 0)))
		}
	}
	if !status.IsOnline {
		// The generations trail the shards, and nobody would read a change.
		status.LagMs = max(status.LagMs, status.ReportAgeMs)
	}
	return status
}

// maxIdleReportAge is the age of a member's knowledge at which it lists a shard as stale instead of idle.
const maxIdleReportAge = 1500 * time.Millisecond

func (g *group) recordIdleShards(heartbeat *rootdiffv1.GroupHeartbeat, now time.Time) {
	for index, shard := range heartbeat.IdleShards {
		if state := g.stateByShard[shard]; state != nil {
			state.idleGeneration, state.idleUntil = heartbeat.IdleGenerations[index], now.Add(-maxIdleReportAge)
		}
	}
}

// dateCursor advances CurrentUnixMs, which outlives the timeline. It returns a time at or before the first unconfirmed change,
// or the zero time if there is none. Unless isKnown, there may be an earlier one.
func (s *shardState) dateCursor(generations timeline, now time.Time) (behindSince time.Time, isKnown bool) {
	generation, hasConfirmation := s.Generation, s.Cursor != "" && !s.StartsSnapshot
	if hasConfirmation && !s.IsInSnapshot && generation == s.idleGeneration {
		generation = max(generation, generations.findGeneration(s.Shard, s.idleUntil))
	}
	supersededAt, isExact := generations.findSupersededTime(s.Shard, generation)
	switch {
	case s.IsInSnapshot && s.Generation > 0 && (s.CurrentUnixMs != 0 || supersededAt.IsZero()):
		s.CurrentUnixMs = cmp.Or(s.CurrentUnixMs, now.UnixMilli())
	case supersededAt.IsZero():
		if isExact && s.Cursor != "" && len(generations) > 0 {
			s.CurrentUnixMs = generations[len(generations)-1].takenAt.UnixMilli()
		}
		return supersededAt, isExact && hasConfirmation
	case s.Cursor == "":
		s.CurrentUnixMs = cmp.Or(s.CurrentUnixMs, now.UnixMilli()) // A snapshot needs no earlier root, so its lag starts now.
	case isExact:
		s.CurrentUnixMs = max(s.CurrentUnixMs, supersededAt.UnixMilli())
	case s.CurrentUnixMs == 0:
		return supersededAt, false
	}
	return time.UnixMilli(s.CurrentUnixMs), hasConfirmation
}

// expectsConfirmation reports whether unconfirmed changes of the shard at index count as lag. For a shard without
// an owner, the member that was renewed last decides.
func (g *group) expectsConfirmation(index int) bool {
	reader := cmp.Or(g.placements[index].owner, g.lastRenewedMember)
	return g.states[index].Cursor != "" || g.mode != modeOwn || reader != nil && reader.mustConfirm
}
