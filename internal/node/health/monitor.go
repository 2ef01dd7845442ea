package health

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// Period is the time over which the longest delay is taken. The health status changes only between periods.
	Period      = time.Second
	periodCount = 5
	// minUncomparedLimit applies while no peer has a figure for a resource, as after their restart.
	minUncomparedLimit = 250 * time.Millisecond

	// A node that has lost its work may look fast for that reason alone. So it stays unhealthy for a hold after
	// it was last slow, which grows by holdFactor with each relapse. Only the same resource is a relapse:
	// another does not show that the earlier fault had merely been hidden.
	minHold    = 2 * time.Second
	holdFactor = 4
	// maxHold is also the healthy time that resets the hold.
	maxHold = 5 * time.Minute
	// maxVisibleFaultHold replaces maxHold for a fault that the loss of the work does not hide. The node has then seen
	// the fault end, and the hold only spaces the handovers.
	maxVisibleFaultHold = 32 * time.Second
	// A node that is still slow at visibleFaultAge after it became unhealthy was slow in three further periods.
	visibleFaultAge = 4 * Period
)

// Monitor holds one node's health status. It is safe for concurrent use, and nil is a node that is always healthy.
type Monitor struct {
	origin time.Time
	meters [ResourceCount]meter
	// limits holds the delay of each resource above which it was slow in the last period.
	limits [ResourceCount]atomic.Int64
	// problem is nil while the node is healthy.
	problem atomic.Pointer[string]

	mutex           sync.Mutex // Guards the fields below.
	periodStartedAt time.Duration
	histories       [ResourceCount]history
	// links holds the nodes that are probed or heard, and peers those that were heard when the last period ended.
	links map[uint32]*peer
	peers []*peer
	// summary is what the peers are told.
	summary Summary
	// slowAt is when the node was last slow, and hold how long it stays unhealthy after that.
	slowAt, hold time.Duration
	// unhealthyAt is when the node last became unhealthy, because of unhealthyResource.
	unhealthyAt       time.Duration
	unhealthyResource Resource
	// resourceHolds has the last hold that each resource has caused.
	resourceHolds [ResourceCount]time.Duration
}

// history holds the delays of one resource in the last periods, the newest last. 0 means no sample.
type history struct {
	delays [periodCount]time.Duration
	// reportedAt is when the resource last had a delay to report.
	reportedAt time.Duration
}

// Summary is what a node tells its peers about itself.
type Summary struct {
	// Delays are 0 for a resource that the node does not use.
	Delays [ResourceCount]time.Duration
	// IsUnhealthy is the node's health status.
	IsUnhealthy bool
}

// NewMonitor returns the Monitor of a healthy node.
func NewMonitor(now time.Time) *Monitor {
	return &Monitor{origin: now.Add(-1), links: map[uint32]*peer{}}
}

// convertTime returns a positive monotonic time.
func (m *Monitor) convertTime(now time.Time) time.Duration { return now.Sub(m.origin) }

// GetProblem returns why the node is unhealthy, or "". It takes no lock.
func (m *Monitor) GetProblem() string {
	if m != nil {
		if problem := m.problem.Load(); problem != nil {
			return *problem
		}
	}
	return ""
}

// IsOutlier reports whether one delay of resource is far above what the peers report. It takes no lock.
func (m *Monitor) IsOutlier(resource Resource, delay time.Duration) bool {
	return m == nil || delay > time.Duration(m.limits[resource].Load())
}

// Update ends the period if that is due. Several goroutines should call it, since any of them may be the one that
// stalls. A pause of the process makes a period longer, so it counts once.
func (m *Monitor) Update(wallTime time.Time) {
	if m == nil {
		return
	}
	now := m.convertTime(wallTime)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if now-m.periodStartedAt < Period {
		return
	}
	m.periodStartedAt = now
	m.endPeerPeriods(now)
	// Without peers no node becomes unhealthy. It stays so while a delay exceeds its floor, since a process that
	// resumes from a pause has not heard its peers yet.
	canJudge := len(m.peers) > 0 || m.summary.IsUnhealthy
	var problem string
	var slowResource Resource
	for resource := range ResourceCount {
		delay, reference := m.endResourcePeriod(resource, now), m.getPeerDelay(resource)
		limit := resources[resource].floor + resources[resource].factor*reference
		if reference == 0 {
			limit = max(limit, minUncomparedLimit)
		}
		limit = max(limit, resources[resource].floor+m.getSharedPause())
		m.limits[resource].Store(int64(limit))
		if problem == "" && canJudge && delay > limit {
			slowResource = resource
			problem = fmt.Sprintf("%s %s, against %s on its peers", resources[resource].description, delay.Round(time.Millisecond), reference.Round(time.Millisecond))
		}
	}
	m.updateStatus(problem, slowResource, now)
	m.summary.IsUnhealthy = m.problem.Load() != nil
}

// endResourcePeriod returns the second shortest delay of the last periods. The peers are told the second longest,
// so a slowdown of all nodes reaches every report before any health status, and leaves the statuses first.
func (m *Monitor) endResourcePeriod(resource Resource, now time.Duration) time.Duration {
	h := &m.histories[resource]
	copy(h.delays[:], h.delays[1:])
	h.delays[periodCount-1] = m.meters[resource].endPeriod(now)
	sorted := h.delays
	slices.Sort(sorted[:])
	// A node that has given its work away keeps reporting what the work took. Otherwise a resource that is slow
	// everywhere would pass that work from node to node.
	if delay := sorted[periodCount-2]; delay > 0 {
		m.summary.Delays[resource], h.reportedAt = delay, now
	} else if now-h.reportedAt > 2*maxHold {
		m.summary.Delays[resource] = 0
	}
	return sorted[1]
}

// getPeerDelay returns the upper median among the peers that use resource, or 0.
func (m *Monitor) getPeerDelay(resource Resource) time.Duration {
	var delays []time.Duration
	for _, p := range m.peers {
		if delay := p.summary.Delays[resource]; delay > 0 {
			delays = append(delays, delay)
		}
	}
	if len(delays) == 0 {
		return 0
	}
	slices.Sort(delays)
	return delays[len(delays)/2]
}

// getSharedPause returns the Process delay that both this node and its median peer report. A pause lengthens any
// operation that it interrupts, and by chance it may interrupt none on the peers, so their delay does not include it.
func (m *Monitor) getSharedPause() time.Duration {
	return min(m.summary.Delays[Process], m.getPeerDelay(Process))
}

func (m *Monitor) updateStatus(problem string, slowResource Resource, now time.Duration) {
	if problem != "" {
		if now-m.slowAt > m.hold+maxHold {
			clear(m.resourceHolds[:])
		}
		if m.problem.Swap(&problem) == nil {
			m.hold = min(max(m.resourceHolds[slowResource]*holdFactor, minHold), maxHold)
			m.unhealthyAt, m.unhealthyResource = now, slowResource
		}
		if slowResource == m.unhealthyResource && (slowResource.isUsedEquallyByFollowers() || now-m.unhealthyAt >= visibleFaultAge) {
			m.hold = min(m.hold, maxVisibleFaultHold)
		}
		m.resourceHolds[m.unhealthyResource] = m.hold
		m.slowAt = now
		return
	}
	// If a third of the peers are unhealthy too, the others need this node more than the hold protects it. That
	// bounds the holds of a cluster, and keeps a load which is too much for any node from withdrawing all in turn.
	unhealthyCount := 0
	for _, p := range m.peers {
		if p.summary.IsUnhealthy {
			unhealthyCount++
		}
	}
	if 3*unhealthyCount >= max(len(m.peers), 1) || now-m.slowAt >= m.hold {
		m.problem.Store(nil)
	}
}
