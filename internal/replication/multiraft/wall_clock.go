package multiraft

import (
	"math"
	"slices"
	"time"

	"github.com/fourwinds-freight/rootdiff/internal/replication/multiraft/membership"
)

const (
	// maxAgreedSkew is the difference up to which a new leader does not wait for the clocks of further voters.
	maxAgreedSkew = 5 * time.Millisecond
	// maxReadingDelay is the round trip up to which one reading makes a clock known. A longer one may include a pause of either node.
	maxReadingDelay = 500 * time.Millisecond
)

// clockBounds is a closed range of the nanoseconds by which a wall clock is ahead of this host's timestamps.
type clockBounds struct{ lowest, highest int64 }

// peerClock is what a leader knows of a member's wall clock.
type peerClock struct {
	clockBounds
	// isKnown is set once the bounds are within maxReadingDelay, or include a round trip that began after firstReceivedAt.
	isKnown bool
	// firstReceivedAt is that of the first reading in the bounds, or 0 without one.
	firstReceivedAt timestamp
}

// addReading takes a wall time that the member read between two timestamps of this host. It keeps the
// tighter bounds of earlier readings unless they contradict it, so a delayed reply changes nothing.
func (c *peerClock) addReading(wallTime int64, requestedAt, receivedAt timestamp) {
	reading := clockBounds{wallTime - int64(receivedAt), wallTime - int64(requestedAt)}
	if c.firstReceivedAt != 0 && reading.lowest <= c.highest && c.lowest <= reading.highest {
		c.clockBounds = clockBounds{max(reading.lowest, c.lowest), min(reading.highest, c.highest)}
	} else {
		*c = peerClock{clockBounds: reading, firstReceivedAt: receivedAt}
	}
	c.isKnown = c.isKnown || c.highest-c.lowest <= int64(maxReadingDelay) || requestedAt >= c.firstReceivedAt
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
	if !wasKnown && p.clock.isKnown {
		medians := r.listMedianClocks()
		if len(medians) > 0 && (medians[len(medians)-1].highest-medians[0].lowest <= int64(maxAgreedSkew) || r.group.quorumClock.Load() != nil) {
			r.publishQuorumTime()
		}
	}
}

// publishQuorumTime updates the result of AppendMedianTimes.
func (r *replica) publishQuorumTime() {
	medians := r.listMedianClocks()
	if previous := r.group.quorumClock.Load(); len(medians) > 0 && (previous == nil || !slices.Equal(*previous, medians)) {
		r.group.quorumClock.Store(new(medians))
		if previous == nil {
			r.group.Wake()
		}
	}
}

// getLowerBound returns the lowest value of the clock's offset times sign, which is 1 or -1. A clock that may equal
// ownOffset counts as equal, so network delays have no effect while the clocks agree. Any other keeps its whole range:
// after a delayed reply, the bound nearest to a wrong ownOffset is wrong by that delay.
func (c peerClock) getLowerBound(sign, ownOffset int64) int64 {
	if c.lowest <= ownOffset && ownOffset <= c.highest {
		return sign * ownOffset
	}
	return min(sign*c.lowest, sign*c.highest)
}

func (r *replica) listMedianClocks() []clockBounds {
	wallTime, now := r.worker.host.readClocks()
	ownOffset := wallTime - int64(now)
	return listMedianClocks(&r.configuration.Configuration, func(id ReplicaID) (clockBounds, bool) {
		if id == r.id {
			return clockBounds{ownOffset, ownOffset}, true
		}
		clock := r.findPeer(id).clock
		return clockBounds{clock.getLowerBound(1, ownOffset), -clock.getLowerBound(-1, ownOffset)}, clock.isKnown
	})
}

// listMedianClocks returns the bounds of the voters' median clock if none, one, and so on of the unknown clocks are ahead of
// all others. The result ascends, and is empty unless the clocks of a quorum are known.
func listMedianClocks(configuration *membership.Configuration, getClock func(ReplicaID) (bounds clockBounds, isKnown bool)) (medians []clockBounds) {
	unknownIDs := slices.DeleteFunc(configuration.ListAllVoters(), func(id ReplicaID) bool {
		_, isKnown := getClock(id)
		return isKnown
	})
	// If the voter count is even, sign 1 selects the lower median and -1 the upper.
	getMedian := func(sign int64, aheadCount int) clockBounds {
		getBound := func(selectBound func(clockBounds) int64) int64 {
			return sign * configuration.GetQuorumValue(func(id ReplicaID) int64 {
				if bounds, isKnown := getClock(id); isKnown {
					return sign * selectBound(bounds)
				} else if slices.Contains(unknownIDs[:aheadCount], id) {
					return sign * math.MaxInt64
				}
				return sign * -math.MaxInt64
			})
		}
		return clockBounds{getBound(func(b clockBounds) int64 { return b.lowest }), getBound(func(b clockBounds) int64 { return b.highest })}
	}
	for aheadCount := range len(unknownIDs) + 1 {
		median := getMedian(1, aheadCount)
		if median.lowest == -math.MaxInt64 {
			return nil
		}
		medians = append(medians, median)
	}
	return slices.Compact(append(medians, getMedian(-1, len(unknownIDs))))
}

// TimeRange is a closed range of wall times.
type TimeRange struct{ Earliest, Latest time.Time }

// AppendMedianTimes appends, for the monotonic time now and in ascending order, each value that the median of the voters' wall
// clocks can have. There is one if an odd number of voters have all answered. If most clocks are right, one that is right
// has reached the first value, and each further value whose predecessors are all behind the right time.
// It appends nothing unless this replica leads and knows the clocks of a quorum in its term; that wakes the machine.
func (g *Group) AppendMedianTimes(times []TimeRange, now time.Time) []TimeRange {
	medians, startTime := g.quorumClock.Load(), g.worker.host.startTime
	if medians == nil {
		return times
	}
	base := startTime.UnixNano() + int64(now.Sub(startTime))
	for _, median := range *medians {
		times = append(times, TimeRange{time.Unix(0, base+median.lowest), time.Unix(0, base+median.highest)})
	}
	return times
}

// GetQuorumTime returns the bounds of all results of AppendMedianTimes: the latest wall time that the clocks of a quorum of
// voters have reached, and the earliest that those of a quorum have not passed.
func (g *Group) GetQuorumTime(now time.Time) (earliest, latest time.Time, isKnown bool) {
	times := g.AppendMedianTimes(nil, now)
	if len(times) == 0 {
		return earliest, latest, false
	}
	return times[0].Earliest, times[len(times)-1].Latest, true
}
