package multiraft

import "math"

// RateLimitingMachine is a StateMachine whose background work can fall behind its applies.
type RateLimitingMachine interface {
	// GetBackgroundRateLimit returns the bytes of writes per second that this replica sustains, or infinity. A limit
	// that isMandatory applies even if a quorum is faster. It runs on a Raft worker, concurrently with Apply.
	GetBackgroundRateLimit() (limit float64, isMandatory bool)
}

// writeRate is a replica's limit. The zero value is none.
type writeRate struct {
	bytesPerSecond uint64
	isMandatory    bool
}

func (r *replica) getOwnWriteRate() writeRate {
	if r.hasOpenMachine() && r.machine.rateLimiting != nil {
		if limit, isMandatory := r.machine.rateLimiting.GetBackgroundRateLimit(); limit < math.MaxInt64 {
			return writeRate{uint64(max(limit, 1)), isMandatory}
		}
	}
	return writeRate{}
}

// publishQuorumWriteRate updates the result of GetQuorumWriteRate. A voter that does not answer counts like the leader.
func (r *replica) publishQuorumWriteRate() {
	own, mandatoryRate := r.getOwnWriteRate(), int64(math.MaxInt64)
	rate := r.configuration.GetQuorumValue(func(id ReplicaID) int64 {
		limit := own
		if p := r.findPeer(id); p != nil && p.reply.term == r.leadership.term && r.isPeerLive(p) {
			limit = p.reply.writeRate
		}
		if limit.bytesPerSecond == 0 {
			return math.MaxInt64
		} else if limit.isMandatory {
			mandatoryRate = min(mandatoryRate, int64(limit.bytesPerSecond))
		}
		return int64(limit.bytesPerSecond)
	})
	rate = min(rate, mandatoryRate)
	if rate == math.MaxInt64 {
		rate = 0
	}
	r.group.quorumWriteRate.Store(rate)
}

// GetQuorumWriteRate returns, on a leader, the bytes of writes per second that a quorum of voters sustains, or infinity.
// So a slow minority limits no shard, whichever node leads it, unless its limit is mandatory.
func (g *Group) GetQuorumWriteRate() float64 {
	if rate := g.quorumWriteRate.Load(); rate > 0 {
		return float64(rate)
	}
	return math.Inf(1)
}
