package client

import (
	"runtime"
	"time"
)

// schedulingProbeInterval bounds the link's queue in a process that lacks CPU. If each probe is late by lag, only the share
// schedulingProbeInterval/(schedulingProbeInterval+lag) of a delay counts as queueing, so the queue stays below targetBulkDelay plus 3 lags.
const schedulingProbeInterval = targetBulkDelay / 3

// schedulingDelay sums the time for which this process was ready to run and did not: its host took the CPU, it was throttled,
// or its goroutines waited for a processor. A page waits for the same reasons, and a smaller bulkWindow would not shorten that.
// The zero value has no probe scheduled.
type schedulingDelay struct {
	total time.Duration
	// probeDueAt is 0 while no probe is scheduled.
	probeDueAt time.Duration
}

// getTotal includes a probe that is overdue, since after a pause the pages may be handled before it.
func (d *schedulingDelay) getTotal(now time.Duration) time.Duration {
	if d.probeDueAt == 0 {
		return d.total
	}
	return d.total + max(now-d.probeDueAt, 0)
}

// readSchedulingDelay returns the sum until now.
func (q *bulkQueue) readSchedulingDelay(now time.Duration) time.Duration {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.schedulingDelay.getTotal(now)
}

// scheduleProbe keeps one probe scheduled while pages are in flight. It requires the mutex.
func (q *bulkQueue) scheduleProbe() {
	if q.schedulingDelay.probeDueAt == 0 && q.window.inFlightBytes > 0 {
		q.schedulingDelay.probeDueAt = getMonotonicTime() + schedulingProbeInterval
		time.AfterFunc(schedulingProbeInterval, q.runProbe)
	}
}

func (q *bulkQueue) runProbe() {
	runtime.Gosched() // A timer runs ahead of the goroutines that wait for a processor.
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.schedulingDelay = schedulingDelay{total: q.schedulingDelay.getTotal(getMonotonicTime())}
	q.scheduleProbe()
}
