package group

import (
	"cmp"
	"slices"
	"time"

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
// preceded the timeline, it returns the last contact before this term.
func (g *group) getSupersededUnixMs(index int) int64 {
	progress := g.progress[index]
	supersededAt, isExact := g.generations.findSupersededTime(g.shards[index], progress.Generation)
	switch {
	case progress.SupersededUnixMs != 0:
		return progress.SupersededUnixMs
	case !isExact && g.savedUnixMs != 0:
		return g.savedUnixMs
	case supersededAt.IsZero():
		return 0
	}
	return supersededAt.UnixMilli()
}
