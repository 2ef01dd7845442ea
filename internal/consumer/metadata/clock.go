package metadata

import (
	"time"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/peerpb"
)

// Clock dates the consumer records of one term. It starts at the wall clock, or after the clocks of earlier terms if
// that is later, and then follows the monotonic clock. A later record thus has a later time, whatever any wall clock does.
type Clock struct{ startedAt, origin time.Time }

// NewClock returns the clock of a term that starts at now, a result of time.Now. newestUnixMs is the value of a ClockBound that has
// seen every replicated record.
func NewClock(newestUnixMs int64, now time.Time) Clock {
	return Clock{startedAt: now, origin: time.UnixMilli(max(now.UnixMilli(), newestUnixMs+1))}
}

// GetOrigin returns the time of the clock at the start of the term.
func (c Clock) GetOrigin() time.Time { return c.origin }

// ConvertTime takes a result of time.Now.
func (c Clock) ConvertTime(now time.Time) time.Time { return c.origin.Add(now.Sub(c.startedAt)) }

// GetHorizon returns the Unix time in ms before which a record is certainly older than age, or 0. The origin may be ahead
// of an earlier leader's clock by any amount, so only this term counts as proof.
func (c Clock) GetHorizon(now time.Time, age time.Duration) int64 {
	if now.Sub(c.startedAt) < age {
		return 0
	}
	return c.ConvertTime(now).Add(-age).UnixMilli()
}

// ClockBound is a replica's lower bound for the clocks of earlier terms, which follows the monotonic clock. With it, a term whose
// wall clock is behind the records still counts the time since they were written. The zero value has seen no record.
type ClockBound struct {
	unixMs     int64
	observedAt time.Time
}

// AddRecords takes records that were written before now, a result of time.Now.
func (b *ClockBound) AddRecords(slots []*peerpb.SlotRecord, groups []*peerpb.GroupRecord, now time.Time) {
	var newestUnixMs int64
	for _, record := range slots {
		newestUnixMs = max(newestUnixMs, record.ActiveUnixMs)
	}
	for _, record := range groups {
		newestUnixMs = max(newestUnixMs, record.GetContactUnixMs())
	}
	if newestUnixMs > b.GetUnixMs(now) {
		*b = ClockBound{newestUnixMs, now}
	}
}

// GetUnixMs returns the bound at now, a result of time.Now, or 0 without a record.
func (b ClockBound) GetUnixMs(now time.Time) int64 {
	if b.unixMs == 0 {
		return 0
	}
	return b.unixMs + now.Sub(b.observedAt).Milliseconds()
}
