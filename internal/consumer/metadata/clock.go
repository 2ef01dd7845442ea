package metadata

import "time"

// Clock dates the consumer records of one term. It starts at the wall clock, or after the newest replicated record if
// that is later, and then follows the monotonic clock. A later record thus has a later time, whatever any wall clock does.
type Clock struct{ startedAt, origin time.Time }

// NewClock returns the clock of a term that starts at now, a result of time.Now. newestUnixMs is the latest time in any replicated record.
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
