package group

import (
	"cmp"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/peerpb"
)

// rewindHorizon bounds the rewinds for batches that may never have been applied. Such a rewind must not lead to a root that
// expires before it is read.
type rewindHorizon struct{ endedUnixMs, supersededUnixMs int64 }

// allowsRewind reports whether former ended, and its safe cursor was superseded, recently enough. A snapshot needs no old root.
func (h rewindHorizon) allowsRewind(former *peerpb.FormerLease) bool {
	return former.EndedUnixMs > max(h.endedUnixMs, 0) && (former.SafeCursor == "" || cmp.Or(former.SupersededUnixMs, former.EndedUnixMs) > h.supersededUnixMs)
}

// getRewindHorizon leaves a tenth of a root's lifetime for reading from it.
func (c *Coordinator) getRewindHorizon(name string, now time.Time) rewindHorizon {
	horizon := rewindHorizon{now.Add(-c.Retention / 2).UnixMilli(), max(now.Add(-c.Retention/10*9).UnixMilli(), c.Holds.GetExpiredBeforeUnixMs())}
	hold := c.findHold(name)
	if hold != nil {
		horizon.supersededUnixMs = min(horizon.supersededUnixMs, max(hold.EffectiveUnixMs, now.UnixMilli()-int64(hold.LimitMs)/10*9))
	}
	return horizon
}

// findHold returns nil if the group has no hold.
func (c *Coordinator) findHold(name string) *peerpb.HoldRecord {
	index := slices.IndexFunc(c.Holds.GetRecords(), func(hold *peerpb.HoldRecord) bool { return hold.Name == name })
	if index < 0 {
		return nil
	}
	return c.Holds.Records[index]
}

// getSupersededUnixMs returns when the oldest root of the stored cursor at index was superseded, or 0 if it is current. If that
// preceded the timeline, it returns a lower bound.
func (g *group) getSupersededUnixMs(index int) int64 {
	progress := g.progress[index]
	supersededAt, isExact := g.generations.findSupersededTime(g.shards[index], progress.Generation)
	switch {
	case progress.SupersededUnixMs != 0:
		return progress.SupersededUnixMs
	case !isExact && g.savedUnixMs != 0:
		return cmp.Or(progress.MinSupersededUnixMs, g.savedUnixMs)
	case supersededAt.IsZero():
		return 0
	}
	return supersededAt.UnixMilli()
}

// recordMinSupersededTime precedes each record, whose time bounds the age of a cursor only if the timeline is exact for it.
func (g *group) recordMinSupersededTime(index int, isExact bool) {
	var minUnixMs int64
	if !isExact {
		minUnixMs = g.getSupersededUnixMs(index)
	}
	if minUnixMs != g.progress[index].MinSupersededUnixMs {
		g.editProgress(index, func(progress *peerpb.GroupProgress) { progress.MinSupersededUnixMs = minUnixMs })
	}
}

// BuildCursorAgeUpdate returns what the timeline adds to the cursor ages in a replicated record, or nil. An offline group gets no new
// record, so a later coordinator would otherwise date its cursors by the last contact. A cursor that stays current is updated once per interval.
func (c *Coordinator) BuildCursorAgeUpdate(record *peerpb.ConsumerRecord, interval time.Duration) *peerpb.GroupUpdate {
	var update *peerpb.GroupUpdate
	for index, progress := range record.Progress {
		dated := c.addCursorAge(record.Report.Shards[index], progress, record.ReportedUnixMs, interval)
		if dated == progress {
			continue
		}
		if update == nil {
			update = &peerpb.GroupUpdate{Name: record.Report.Name, Instance: record.Report.Instance, MemberCount: record.MemberCount, Progress: map[uint32]*peerpb.GroupProgress{}}
		}
		update.Progress[uint32(index)] = dated
	}
	return update
}

// addCursorAge returns a copy of progress with the time at which its cursor was superseded, or else was last current. It returns
// progress itself if the timeline has neither, or if the latter is within interval of the bound in a record of reportedUnixMs.
func (c *Coordinator) addCursorAge(shard uint32, progress *peerpb.GroupProgress, reportedUnixMs int64, interval time.Duration) *peerpb.GroupProgress {
	if progress.Generation == 0 || progress.SupersededUnixMs != 0 {
		return progress
	}
	supersededAt, isExact := c.generations.findSupersededTime(shard, progress.Generation)
	if !isExact {
		return progress
	}
	sampledUnixMs := c.generations[len(c.generations)-1].takenAt.UnixMilli()
	switch {
	case !supersededAt.IsZero():
		progress = proto.CloneOf(progress)
		progress.SupersededUnixMs, progress.MinSupersededUnixMs = supersededAt.UnixMilli(), 0
	case sampledUnixMs > cmp.Or(progress.MinSupersededUnixMs, reportedUnixMs)+interval.Milliseconds():
		progress = proto.CloneOf(progress)
		progress.MinSupersededUnixMs = sampledUnixMs
	}
	return progress
}

// getMinSupersededUnixMs returns the MinSupersededUnixMs of progress once its cursor has moved to generation. No root is
// superseded before an earlier one.
func getMinSupersededUnixMs(progress *peerpb.GroupProgress, generation uint64) int64 {
	switch {
	case progress.Generation == 0:
		return 0 // A snapshot starts at the current root.
	case generation > progress.Generation:
		return max(progress.SupersededUnixMs, progress.MinSupersededUnixMs)
	}
	minUnixMs := int64(1) // Beyond every rewindHorizon.
	for _, former := range progress.FormerLeases {
		if former.SafeCursor != "" && getOldestGeneration(former.SafeCursor) <= generation {
			minUnixMs = max(minUnixMs, cmp.Or(former.SupersededUnixMs, former.EndedUnixMs))
		}
	}
	return minUnixMs
}
