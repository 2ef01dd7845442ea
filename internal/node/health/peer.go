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
	// stalledAt is the time of the last ObserveStall, or 0.
	stalledAt time.Duration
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
	report := Report{Summary: m.summary, SentAt: now, LinkDelay: p.unreportedDelay}
	p.probedAt, p.unreportedDelay = now, 0
	return report, true
}

// ObserveStall records that large messages to node have waited for delay. The next probe reports that to node, unless
// another link has stalled lately too, or no other peer is heard: the fault may then be this node's or the whole
// network's. It is no delay of this node, because peers that send no large messages would have nothing to compare it with.
func (m *Monitor) ObserveStall(node uint32, wallTime time.Time, delay time.Duration) {
	now := m.convertTime(wallTime)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	p := m.links[node]
	if p == nil {
		return
	}
	p.stalledAt = now
	hasOtherPeer := false
	for _, other := range m.links {
		if other != p && other.stalledAt != 0 && now-other.stalledAt < periodCount*Period {
			return
		}
		hasOtherPeer = hasOtherPeer || other != p && other.hasRecentReport(now)
	}
	if hasOtherPeer {
		p.unreportedDelay = max(p.unreportedDelay, delay)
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
		p.linkDelay = max(p.linkDelay, report.LinkDelay, 1)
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
// slow if either end is, so only the end whose other links are slow too takes the blame.
func (m *Monitor) endPeerPeriods(now time.Duration) {
	var delays []time.Duration
	m.peers = m.peers[:0]
	for node, p := range m.links {
		// An older summary may predate a slowdown that has reached its node too.
		if p.hasRecentReport(now) {
			m.peers, delays = append(m.peers, p), append(delays, p.linkDelay)
		} else if now-max(p.probedAt, p.heardAt) > peerLifetime {
			delete(m.links, node)
		}
		p.linkDelay = 0
	}
	if len(delays) > 0 {
		slices.Sort(delays)
		m.Observe(Network, delays[(len(delays)-1)/2])
	}
}
