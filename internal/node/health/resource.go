package health

import (
	"sync/atomic"
	"time"
)

// Resource is something that a node waits for. The values are part of the peer protocol.
type Resource int

// The resources, with causes before the resources that they also delay.
const (
	// Process is the lateness of timers and the duration of a Raft worker's round: CPU, memory, pauses.
	Process Resource = iota
	// Files is opening a file and reading from one, including the wait for a free descriptor.
	Files
	// Log is writing and syncing the write-ahead log and its marker.
	Log
	// Apply is the time from an entry's commit until it is applied, including the wait for flushes and locks.
	Apply
	// Network is the round trip above its minimum, to most peers.
	Network
	// Connections is the admission of gRPC connections. A refusal counts as a delay of one period.
	Connections
	// Writes is writing, syncing, renaming and removing any file. Flushes that stall delay no apply on a leader,
	// which refuses writes instead.
	Writes
	// ResourceCount is the number of resources.
	ResourceCount
)

const (
	// slowFactor is how many times its peers' delay a node may take, on top of the resource's floor.
	slowFactor = 3
	// queueSlowFactor replaces it for the queues that every write passes. Near saturation their delay grows as
	// 1/(1 - utilization), so equal machines differ severalfold. A follower has the same queues, so a handover
	// would not shorten them either.
	queueSlowFactor = 12
)

// resources holds the limits. A delay below floor is no reason to move work, whatever the peers report. Files and
// Apply have a higher one, because their work differs between nodes, with the consumers and the size of the entries.
var resources = [ResourceCount]struct {
	description   string
	floor, factor time.Duration
}{
	Process:     {"the process stops for", 100 * time.Millisecond, slowFactor},
	Files:       {"opening or reading a file takes", 250 * time.Millisecond, slowFactor},
	Log:         {"syncing the log takes", 30 * time.Millisecond, queueSlowFactor},
	Apply:       {"applying an entry takes", 250 * time.Millisecond, queueSlowFactor},
	Network:     {"the network delays messages by", 50 * time.Millisecond, slowFactor},
	Connections: {"connections are refused for", 0, slowFactor},
	// The sync of a merged run may take most of a second on a healthy disk.
	Writes: {"writing a file takes", 900 * time.Millisecond, queueSlowFactor},
}

// isUsedEquallyByFollowers reports whether r is a queue that every write passes on every replica.
func (r Resource) isUsedEquallyByFollowers() bool { return resources[r].factor == queueSlowFactor }

// operationSlotCount operations of a resource can be watched at once. One that finds its slot taken is measured
// only when it ends; a stalled resource soon holds slots in any case.
const operationSlotCount = 256

// meter collects the delays of one resource in the current period, without a lock.
type meter struct {
	maxDelay, operationCount atomic.Int64
	// startTimes holds the start of each watched operation, or 0.
	startTimes [operationSlotCount]atomic.Int64
}

func (m *meter) observe(delay time.Duration) {
	delay = max(delay, 1) // 0 means that the period has no sample.
	for {
		current := m.maxDelay.Load()
		if current >= int64(delay) || m.maxDelay.CompareAndSwap(current, int64(delay)) {
			return
		}
	}
}

// endPeriod returns the longest delay, or 0, and starts the next period.
func (m *meter) endPeriod(now time.Duration) time.Duration {
	for index := range m.startTimes {
		if startedAt := m.startTimes[index].Load(); startedAt != 0 {
			m.observe(now - time.Duration(startedAt))
		}
	}
	return time.Duration(m.maxDelay.Swap(0))
}

// Operation is a use of a resource that has not ended.
type Operation struct {
	monitor   *Monitor
	resource  Resource
	slot      int
	startedAt time.Time
}

// Begin starts an operation. It takes no lock.
func (m *Monitor) Begin(resource Resource, now time.Time) Operation {
	if m == nil {
		return Operation{}
	}
	return Operation{m, resource, m.AcquireSlot(resource, now), now}
}

// noSlot is the slot of an operation whose wait is not visible before its end.
const noSlot = -1

// AcquireSlot is Begin for a caller that keeps the start time itself, and passes slot to ReleaseSlot once.
func (m *Monitor) AcquireSlot(resource Resource, now time.Time) (slot int) {
	meter := &m.meters[resource]
	slot = int(meter.operationCount.Add(1) % operationSlotCount)
	if !meter.startTimes[slot].CompareAndSwap(0, int64(m.convertTime(now))) {
		return noSlot
	}
	return slot
}

// ReleaseSlot ends an operation that has taken duration.
func (m *Monitor) ReleaseSlot(resource Resource, slot int, duration time.Duration) {
	if slot != noSlot {
		m.meters[resource].startTimes[slot].Store(0)
	}
	m.meters[resource].observe(duration)
}

// GetLongestWait returns the age of the oldest operation of resource that has not ended, or 0. It takes no lock.
func (m *Monitor) GetLongestWait(resource Resource, now time.Time) (longest time.Duration) {
	for index := range m.meters[resource].startTimes {
		if startedAt := m.meters[resource].startTimes[index].Load(); startedAt != 0 {
			longest = max(longest, m.convertTime(now)-time.Duration(startedAt))
		}
	}
	return longest
}

// End must be called once.
func (o Operation) End(now time.Time) {
	if o.monitor != nil {
		o.monitor.ReleaseSlot(o.resource, o.slot, now.Sub(o.startedAt))
	}
}

// Observe records a delay that has ended. It takes no lock.
func (m *Monitor) Observe(resource Resource, delay time.Duration) {
	if m != nil {
		m.meters[resource].observe(delay)
	}
}
