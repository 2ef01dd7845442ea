package history

import (
	"math"
	"sync/atomic"
	"time"
)

// The limit of a store does not govern the writes of the node's other replicas, whose leaders may ignore it. Their backlog would
// drive it to its minimum. So it stays at a part of what the node's merges sustain, and those parts add up to half of that.

// mergeRateTimeConstant spans a base merge, during which a store merges no segments.
const mergeRateTimeConstant = time.Minute

// mergeRateMeter measures the bytes of history per second that merges take from segments while there is a backlog.
type mergeRateMeter struct {
	mergedBytes, bytesPerSecond atomic.Int64
	// These decay exponentially, and belong to the caller of finishInterval.
	weightedBytes, weightedSeconds float64
}

func (m *mergeRateMeter) finishInterval(length time.Duration, hasBacklog bool) {
	byteCount := m.mergedBytes.Swap(0)
	if !hasBacklog {
		return
	}
	decay := math.Exp(-length.Seconds() / mergeRateTimeConstant.Seconds())
	m.weightedBytes, m.weightedSeconds = m.weightedBytes*decay+float64(byteCount), m.weightedSeconds*decay+length.Seconds()
	m.bytesPerSecond.Store(int64(m.weightedBytes / m.weightedSeconds))
}

// getRateLimit returns the limit for one of storeCount stores, with the parameters of getSlowedRate. Half of
// the floor is divided by backlog, and half equally.
func (m *mergeRateMeter) getRateLimit(ownBytes, totalBytes, limitBytes, storeCount int64) float64 {
	part := (float64(ownBytes)/float64(max(totalBytes, ownBytes, 1)) + 1/float64(max(storeCount, 1))) / 2
	return max(getSlowedRate(ownBytes, totalBytes, limitBytes), float64(m.bytesPerSecond.Load())/2*part)
}
