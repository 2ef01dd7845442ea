package admission

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// Bulk work leaves headroomShare of the cores idle, for the bursts of the write path.
	headroomShare = 1.0 / 8
	// idleGain is the part of the other idle cores that a node takes in one samplePeriod. It is below 1 because the
	// nodes of one machine all see the same idle cores.
	idleGain = 0.5
	// Bulk work may raise the queueing delay to twice its value without that work, plus delayAllowance. Beyond that it
	// probably saturates the disk or the network, and shrinks by backoffFactor in each samplePeriod.
	delayAllowance = 10 * time.Millisecond
	backoffFactor  = 0.7
	// baseDelayWeight is the number of samples over which the delay without bulk work is averaged.
	baseDelayWeight = 4
)

// CPUTimes are counters that only increase.
type CPUTimes struct {
	// Process is the CPU time of this process.
	Process time.Duration
	// Idle sums the idle time of the processors that this process may use, without their waits for a disk or a hypervisor.
	Idle time.Duration
}

// spareCoreMeter measures how many cores Bulk work can use without taking any from other work. The queueing delay
// does not tell: a slow disk, a slow peer or steal time raise it while cores are idle.
type spareCoreMeter struct {
	// readTimes is nil if the operating system does not report idle time.
	readTimes func() (CPUTimes, error)
	coreCount float64
	// bulkTime sums the durations of the Bulk tasks since the last sample.
	bulkTime atomic.Int64
	estimate atomic.Pointer[reservation]

	mutex     sync.Mutex // Guards the fields below.
	sampledAt time.Time
	times     CPUTimes
	// baseDelay is the queueing delay while Bulk work is at or below its floor.
	baseDelay time.Duration
}

// recordTask follows each Bulk task, so an idle node takes no samples. delay is the node's queueing delay.
func (m *spareCoreMeter) recordTask(now time.Time, cost, delay time.Duration, floorCores float64) {
	m.bulkTime.Add(int64(cost))
	if m.readTimes == nil || !m.mutex.TryLock() {
		return
	}
	defer m.mutex.Unlock()
	elapsed := now.Sub(m.sampledAt)
	if elapsed < samplePeriod {
		return
	}
	times, err := m.readTimes()
	previous, bulkTime := m.times, time.Duration(m.bulkTime.Swap(0))
	m.sampledAt, m.times = now, times
	if err != nil || previous == (CPUTimes{}) || elapsed > signalLifetime {
		m.baseDelay = delay
		return
	}
	getCores := func(duration time.Duration) float64 { return duration.Seconds() / elapsed.Seconds() }
	bulkCores, idleCores := getCores(bulkTime), min(getCores(times.Idle-previous.Idle), m.coreCount-getCores(times.Process-previous.Process))
	if bulkCores <= floorCores/backoffFactor {
		m.baseDelay += (delay - m.baseDelay) / baseDelayWeight
	}
	cores := bulkCores + idleGain*(idleCores-headroomShare*m.coreCount)
	if delay > 2*m.baseDelay+delayAllowance {
		cores = min(cores, backoffFactor*bulkCores)
	}
	m.estimate.Store(&reservation{cores, now.Add(signalLifetime)})
}
