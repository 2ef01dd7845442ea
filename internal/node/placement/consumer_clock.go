package placement

import (
	"time"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/peerpb"
)

// consumerClock dates the consumer records of one term. It starts at the wall clock, or after the newest replicated record if
// that is later, and then follows the monotonic clock. A later record thus has a later time, whatever any wall clock does.
type consumerClock struct{ startedAt, origin time.Time }

func newConsumerClock(records []*peerpb.ConsumerRecord, now time.Time) consumerClock {
	originUnixMs := now.UnixMilli()
	for _, record := range records {
		originUnixMs = max(originUnixMs, record.ReportedUnixMs+1)
	}
	return consumerClock{startedAt: now, origin: time.UnixMilli(originUnixMs)}
}

// convertTime takes a result of time.Now.
func (c consumerClock) convertTime(now time.Time) time.Time {
	return c.origin.Add(now.Sub(c.startedAt))
}

// getHorizon returns the Unix time in ms before which a record is certainly older than age, or 0. The origin may be ahead
// of an earlier leader's clock by any amount, so only this term counts as proof.
func (c consumerClock) getHorizon(now time.Time, age time.Duration) int64 {
	if now.Sub(c.startedAt) < age {
		return 0
	}
	return c.convertTime(now).Add(-age).UnixMilli()
}

func getRetention(state *peerpb.ClusterState) time.Duration {
	return time.Duration(state.GetConfig().GetRetentionMs()) * time.Millisecond
}
