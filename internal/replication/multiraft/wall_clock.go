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

// getLowerBound returns the lowest value of the clock's offset times sign, which is 1 or -1. A clock that may equal
// ownOffset counts as equal, so network delays have no effect while the clocks agree. Any other keeps its whole range:
// after a delayed reply, the bound nearest to a wrong ownOffset is wrong by that delay.
func (c peerClock) getLowerBound(sign, ownOffset int64) int64 {
	switch {
	case !c.isKnown:
		return math.MinInt64
	case c.lowest <= ownOffset && ownOffset <= c.highest:
		return sign * ownOffset
	}
	return min(sign*c.lowest, sign*c.highest)
}

func (r *replica) findQuorumClock() (bounds clockBounds, isKnown bool) {
	wallTime, now := r.worker.host.readClocks()
	ownOffset := wallTime - int64(now)
	getQuorumOffset := func(sign int64) int64 {
		return r.configuration.GetQuorumValue(func(id ReplicaID) int64 {
			if id == r.id {
				return sign * ownOffset
			}
			return r.findPeer(id).clock.getLowerBound(sign, ownOffset)
		})
	}
	lowest := getQuorumOffset(1)
	return clockBounds{lowest, -getQuorumOffset(-1)}, lowest != math.MinInt64
}

// GetQuorumTime returns, for the monotonic time now, the latest wall time that the clocks of a quorum of voters have reached,
// and the earliest that those of a quorum have not passed. They are within a round trip if an odd number of voters have all answered.
// isKnown is false unless this replica leads and a quorum has answered a heartbeat of its term; that wakes the machine.
func (g *Group) GetQuorumTime(now time.Time) (earliest, latest time.Time, isKnown bool) {
	bounds, startTime := g.quorumClock.Load(), g.worker.host.startTime
	if bounds == nil {
		return earliest, latest, false
	}
	base := startTime.UnixNano() + int64(now.Sub(startTime))
	return time.Unix(0, base+bounds.lowest), time.Unix(0, base+bounds.highest), true
}
