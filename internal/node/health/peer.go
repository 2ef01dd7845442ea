package health

import (
	"slices"
	"time"

	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
)

// peerLifetime is the time without a probe or a report after which a link is forgotten.
const peerLifetime = 3 * Period

// Report is a probe from the leader of some shard to a node that follows it, in the packet of a heartbeat, or
// that node's reply.
type Report struct {
	Summary
	IsReply bool
	// SentAt is on the clock of the prober. A reply repeats it.
	SentAt time.Duration
	// LinkDelay is the prober's latest delay of the link between the two nodes. A node that leads nothing sends
	// no probes, and one whose messages are lost gets no replies, so both learn it this way.
	LinkDelay time.Duration
	// HasStall means that LinkDelay includes a wait of large messages; see ObserveStall.
	HasStall bool
}

// peer is a node with which this one exchanges reports.
type peer struct {
	summary           Summary
	heardAt, probedAt time.Duration
	// unansweredAt is the SentAt of the oldest probe since the last reply, or 0.
	unansweredAt time.Duration
	baseline     wait.Baseline
	// linkDelay is the longest in this period, and unreportedDelay the longest since the last probe.
	linkDelay, unreportedDelay time.Duration
	// stalledAt is the time of the last ObserveStall, and largeMessageAt that of the last ObserveLargeMessage, or 0.
	stalledAt, largeMessageAt time.Duration
	hasUnreportedStall        bool
	// isProber is true if the peer has sent a probe in this period. stallDelay is the longest LinkDelay of those with HasStall.
	isProber   bool
	stallDelay time.Duration
}

// CreateProbe returns the Report for node, unless it got one less than minInterval ago.
func (m *Monitor) CreateProbe(node uint32, wallTime time.Time, minInterval time.Duration) (_ Report, isDue bool) {
	now := m.convertTime(wallTime)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	p := m.links[node]
	if p == nil {
		p = &peer{}
		m.links[node] = p
	} else if now-p.probedAt < minInterval {
		return Report{}, false
	}
	if p.unansweredAt == 0 || now-p.probedAt > peerLifetime {
		p.unansweredAt = now
	}
	p.recordLinkDelay(now - p.unansweredAt - p.baseline.GetMinimum())
	report := Report{Summary: m.summary, SentAt: now, LinkDelay: p.unreportedDelay, HasStall: p.hasUnreportedStall}
	p.probedAt, p.unreportedDelay, p.hasUnreportedStall = now, 0, false
	return report, true
}

// ObserveLargeMessage records that a large message has been sent to node within the last Period.
func (m *Monitor) ObserveLargeMessage(node uint32, wallTime time.Time) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if p := m.links[node]; p != nil {
		p.largeMessageAt = m.convertTime(wallTime)
	}
}

// ObserveStall records that large messages to node have waited for delay. The next probe reports that to node if another
// peer gets large messages without a stall, or if another is heard and no other link has stalled within periodCount periods. Otherwise the fault may be this
// node's or the whole network's. It is no delay of this node, because peers that send no large messages would have nothing to compare it with.
func (m *Monitor) ObserveStall(node uint32, wallTime time.Time, delay time.Duration) {
	now := m.convertTime(wallTime)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	p := m.links[node]
	if p == nil {
		return
	}
	p.stalledAt = now
	var hasOtherStall, hasOtherPeer, hasWorkingLink bool
	for _, other := range m.links {
		if other.stalledAt != 0 && now-other.stalledAt < periodCount*Period {
			hasOtherStall = hasOtherStall || other != p
		} else if other.hasRecentReport(now) {
			hasOtherPeer = true
			hasWorkingLink = hasWorkingLink || other.largeMessageAt != 0 && now-other.largeMessageAt <= Period
		}
	}
	if hasWorkingLink || hasOtherPeer && !hasOtherStall {
		p.unreportedDelay, p.hasUnreportedStall = max(p.unreportedDelay, delay), true
	}
}

func (p *peer) hasRecentReport(now time.Duration) bool {
	return p.heardAt != 0 && now-p.heardAt <= Period
}

func (p *peer) recordLinkDelay(delay time.Duration) {
	p.linkDelay, p.unreportedDelay = max(p.linkDelay, delay, 1), max(p.unreportedDelay, delay)
}

// HandleReport records a Report from node, and returns the reply to a probe.
func (m *Monitor) HandleReport(node uint32, wallTime time.Time, report Report) (reply Report, hasReply bool) {
	now := m.convertTime(wallTime)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	p := m.links[node]
	if p == nil {
		p = &peer{}
		m.links[node] = p
	}
	p.summary, p.heardAt = report.Summary, now
	if !report.IsReply {
		p.linkDelay, p.isProber = max(p.linkDelay, report.LinkDelay, 1), true
		if report.HasStall {
			p.stallDelay = max(p.stallDelay, report.LinkDelay)
		}
		return Report{Summary: m.summary, IsReply: true, SentAt: report.SentAt}, true
	}
	// The range excludes a reply to this node's previous process.
	if report.SentAt <= p.probedAt && now-report.SentAt < peerLifetime {
		p.recordLinkDelay(p.baseline.Observe(now, now-report.SentAt))
		p.unansweredAt = 0
	}
	return Report{}, false
}

// endPeerPeriods updates m.peers, and measures the network by the lower median of the links to them. A link is
// slow if either end is, so only the end whose other links are slow too takes the blame. Only probers send large
// messages, so stalls also have a median among those alone.
func (m *Monitor) endPeerPeriods(now time.Duration) {
	var delays, stallDelays []time.Duration
	m.peers = m.peers[:0]
	for node, p := range m.links {
		// An older summary may predate a slowdown that has reached its node too.
		if p.hasRecentReport(now) {
			m.peers, delays = append(m.peers, p), append(delays, p.linkDelay)
		} else if now-max(p.probedAt, p.heardAt) > peerLifetime {
			delete(m.links, node)
		}
		if p.isProber {
			stallDelays = append(stallDelays, p.stallDelay)
		}
		p.linkDelay, p.stallDelay, p.isProber = 0, 0, false
	}
	if len(delays) > 0 {
		m.Observe(Network, findLowerMedian(delays))
	}
	// One prober's stall may be the fault of that link alone.
	if len(stallDelays) > 1 {
		m.Observe(Network, findLowerMedian(stallDelays))
	}
}

// findLowerMedian sorts delays, which must not be empty.
func findLowerMedian(delays []time.Duration) time.Duration {
	slices.Sort(delays)
	return delays[(len(delays)-1)/2]
}
