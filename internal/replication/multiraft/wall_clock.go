package multiraft

import (
	"math"
	"time"
)

// maxAgreedSkew is the difference up to which a new leader does not wait for the clocks of further voters.
const maxAgreedSkew = 5 * time.Millisecond

// clockBounds is a closed range of the nanoseconds by which a wall clock is ahead of this host's timestamps.
type clockBounds struct{ lowest, highest int64 }

// peerClock is what a leader knows of a member's wall clock.
type peerClock struct {
	clockBounds
	isKnown bool
}

// addReading takes a wall time that the member read between two timestamps of this host. It keeps the
// tighter bounds of earlier readings unless they contradict it, so a delayed reply changes nothing.
func (c *peerClock) addReading(wallTime int64, requestedAt, receivedAt timestamp) {
	reading := clockBounds{wallTime - int64(receivedAt), wallTime - int64(requestedAt)}
	if c.isKnown && reading.lowest <= c.highest && c.lowest <= reading.highest {
		reading = clockBounds{max(reading.lowest, c.lowest), min(reading.highest, c.highest)}
	}
	*c = peerClock{reading, true}
}

// readClocks returns the node's wall clock, in Unix nanoseconds, and the timestamp of the same instant.
func (h *Host) readClocks() (wallTime int64, now timestamp) {
	reading := h.scheduler.getTime()
	return reading.UnixNano(), timestamp(h.startTime.UnixNano() + int64(reading.Sub(h.startTime)))
}

func (h *Host) getWallTime() int64 {
	return h.scheduler.getTime().UnixNano()
}

// recordWallTime takes the clock reading in a heartbeat reply.
func (r *replica) recordWallTime(p *peer, reply *heartbeatReply) {
	wasKnown := p.clock.isKnown
	p.clock.addReading(reply.wallTime, reply.heartbeatSentAt, r.worker.host.getTimestamp())
	// While the first answers disagree, a further one decides, or else the next heartbeat.
	if !wasKnown {
		if bounds, isKnown := r.findQuorumClock(); isKnown && (bounds.highest-bounds.lowest <= int64(maxAgreedSkew) || r.group.quorumClock.Load() != nil) {
			r.publishQuorumTime()
		}
	}
}

// publishQuorumTime updates the result of GetQuorumTime.
func (r *replica) publishQuorumTime() {
	bounds, isKnown := r.findQuorumClock()
	if previous := r.group.quorumClock.Load(); isKnown && (previous == nil || *previous != bounds) {
		r.group.quorumClock.Store(new(bounds))
		if previous == nil {
			r.group.Wake()
		}
	}
}

// findQuorumClock counts a peer's clock as the value within its bounds that is nearest to the leader's, so network
// delays have no effect while the clocks agree.
func (r *replica) findQuorumClock() (bounds clockBounds, isKnown bool) {
	wallTime, now := r.worker.host.readClocks()
	ownOffset := wallTime - int64(now)
	getQuorumOffset := func(sign int64) int64 {
		return r.configuration.GetQuorumValue(func(id ReplicaID) int64 {
			if id == r.id {
				return sign * ownOffset
			}
			if clock := r.findPeer(id).clock; clock.isKnown {
				return sign * min(max(ownOffset, clock.lowest), clock.highest)
			}
			return math.MinInt64
		})
	}
	lowest := getQuorumOffset(1)
	return clockBounds{lowest, -getQuorumOffset(-1)}, lowest != math.MinInt64
}

// GetQuorumTime returns, for the monotonic time now, the latest wall time that the clocks of a quorum of voters have reached,
// and the earliest that those of a quorum have not passed. They are equal if an odd number of voters have all answered.
// isKnown is false unless this replica leads and a quorum has answered a heartbeat of its term; that wakes the machine.
func (g *Group) GetQuorumTime(now time.Time) (earliest, latest time.Time, isKnown bool) {
	bounds, startTime := g.quorumClock.Load(), g.worker.host.startTime
	if bounds == nil {
		return earliest, latest, false
	}
	base := startTime.UnixNano() + int64(now.Sub(startTime))
	return time.Unix(0, base+bounds.lowest), time.Unix(0, base+bounds.highest), true
}
