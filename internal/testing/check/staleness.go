package check

import (
	"fmt"
	"slices"
	"sort"
	"time"
)

// stalenessLimit is the confirmation age at which a heartbeat must list a shard, plus the time to deliver it.
const stalenessLimit = 1500*time.Millisecond + convergenceLimit

// recordHeartbeat records the consumer's position in each shard that staleShards omits. getPosition runs
// under r.mutex, and returns false if the consumer knows by other means that it is behind.
func (r *run) recordHeartbeat(consumer string, filter Filter, staleShards []uint32, getPosition func(shard uint32) (Position, bool)) {
	now := r.getTime()
	r.record(func(h *History) {
		for _, shard := range r.shards {
			if position, found := getPosition(shard); found && !slices.Contains(staleShards, shard) {
				h.FreshnessClaims = append(h.FreshnessClaims, FreshnessClaim{consumer, shard, position, now, filter})
			}
		}
	})
}

func validateStaleness(m *model, verdict *Verdict) {
	var longestLag time.Duration
	for _, s := range m.shards {
		getAcknowledged := s.newAcknowledgedPositionLookup()
		for _, claim := range m.FreshnessClaims {
			if claim.Shard != s.shard {
				continue
			}
			position := s.skipUnmatchedRoots(claim.Position, claim.Filter)
			// lag is the age of the oldest acknowledged write that the consumer lacks.
			lag := time.Millisecond * time.Duration(sort.Search(int(claim.At.Milliseconds()), func(ageMs int) bool {
				return position.compare(getAcknowledged(claim.At-time.Duration(ageMs)*time.Millisecond)) >= 0
			}))
			lag = m.HostStalls.MeasureDelay(claim.At-lag, claim.At, stalenessLimit)
			if lag > stalenessLimit {
				verdict.addViolation("%s at %s: a heartbeat omits shard %d, whose position %s is %s behind, limit %s", claim.Consumer, claim.At, s.shard, claim.Position, lag, stalenessLimit)
			}
			longestLag = max(longestLag, lag)
			verdict.CheckedCount++
		}
	}
	verdict.Summary = fmt.Sprintf("%d shards that heartbeats did not list as stale; longest lag %.2f s", verdict.CheckedCount, longestLag.Seconds())
}
