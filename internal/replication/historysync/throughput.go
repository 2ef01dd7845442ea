package historysync

import (
	"math"
	"sync"
	"time"
)

// A peer about which nothing is known counts as having sent priorBytes in priorDuration. Observations decay toward that,
// so a slow peer is tried again after some time.
const (
	priorBytes, priorDuration = 4 << 20, 20 * time.Millisecond
	throughputTimeConstant    = 5 * time.Second
)

// throughputMeter measures how fast one node answers all transfers together. If peers simply took turns, every shard would
// run at the pace of its slowest: one peer at 11 MB/s made a node wait two minutes for 8 shards.
type throughputMeter struct {
	mutex sync.Mutex // Guards the fields below.
	// queryCount queries are running, and waitingCount of them wait for the peer.
	queryCount, waitingCount int
	// receivedBytes arrived during waitedSeconds, in which at least one query was waiting.
	receivedBytes, waitedSeconds float64
	updatedAt                    time.Time
}

// recordChange adds to the counts, and returns the seconds per byte that one more query can expect.
func (m *throughputMeter) recordChange(now time.Time, queryChange, waitingChange, byteCount int) (secondsPerByte float64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	elapsed := max(now.Sub(m.updatedAt), 0).Seconds()
	decay := math.Exp(-elapsed / throughputTimeConstant.Seconds())
	m.receivedBytes, m.waitedSeconds, m.updatedAt = m.receivedBytes*decay+float64(byteCount), m.waitedSeconds*decay, now
	if m.waitingCount > 0 {
		m.waitedSeconds += (1 - decay) * throughputTimeConstant.Seconds()
	}
	m.queryCount, m.waitingCount = m.queryCount+queryChange, m.waitingCount+waitingChange
	return float64(m.queryCount+1) * (m.waitedSeconds + priorDuration.Seconds()) / (m.receivedBytes + priorBytes)
}
