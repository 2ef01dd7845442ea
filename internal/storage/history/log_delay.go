package history

import (
	"sync"
	"time"
)

// logIdleTimeout is the time after its last sync at which the log counts as idle.
const logIdleTimeout = time.Second

// logDelayMeter compares the log's syncs that overlap an operation of the diskQueue with those that do not.
// A slow disk lengthens both kinds, and a queue only the first.
type logDelayMeter struct {
	mutex                       sync.Mutex
	operationCount              int
	lastOperationAt, lastSyncAt time.Time
	// Each is the mean of about writeSampleCount syncs. uncontendedMean is 0 before the first.
	contendedMean, uncontendedMean time.Duration
}

// ObserveLogSync reports a sync of the node's log that has just ended. Background work yields only to a log that it delays.
func (e *Environment) ObserveLogSync(duration time.Duration) { e.diskQueue.logDelay.addSync(duration) }

func (m *logDelayMeter) addSync(duration time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.lastSyncAt = time.Now()
	switch {
	case m.operationCount > 0 || m.lastSyncAt.Sub(m.lastOperationAt) < duration:
		m.contendedMean += (duration - m.contendedMean) / writeSampleCount
	case m.uncontendedMean == 0:
		m.uncontendedMean = duration
	default:
		m.uncontendedMean += (duration - m.uncontendedMean) / writeSampleCount
	}
}

// addOperations records the start of an operation if count is 1, and its end if count is -1.
func (m *logDelayMeter) addOperations(count int) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.operationCount += count
	m.lastOperationAt = time.Now()
}

func (m *logDelayMeter) isLogDelayed() bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.uncontendedMean > 0 && m.contendedMean > 2*m.uncontendedMean+maxQueueingDelay && time.Since(m.lastSyncAt) < logIdleTimeout
}
