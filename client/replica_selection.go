package client

import (
	"math"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"
)

const (
	// A node is slow if its pages take more than twice as long as another replica's, plus latencyTolerance.
	latencyTolerance = 15 * time.Millisecond
	// A latency counts for latencyLifetimeFactor times its duration, so trying a slow node again costs a fixed share of the time.
	latencyLifetimeFactor = 32
)

// pageLatency is the longest recent time in which a node has answered a bulk page. Concurrent updates may lose one.
type pageLatency struct{ peak, expiresAt atomic.Int64 }

func (l *pageLatency) recordPage(now, latency time.Duration) {
	if int64(latency) > l.peak.Load() || int64(now) > l.expiresAt.Load() {
		l.peak.Store(int64(latency))
		l.expiresAt.Store(int64(now + latencyLifetimeFactor*latency))
	}
}

func (l *pageLatency) exceedsLimit(now, limit time.Duration) bool {
	return l.peak.Load() > int64(limit) && int64(now) <= l.expiresAt.Load()
}

// getSlowLatency returns the page latency above which one of replicas is slow.
func (c *cluster) getSlowLatency(replicas []uint32) time.Duration {
	limit := time.Duration(math.MaxInt64)
	for _, nodeID := range replicas {
		if candidate := c.getNode(nodeID); candidate != nil {
			if peak := time.Duration(candidate.pageLatency.peak.Load()); peak > 0 {
				limit = min(limit, 2*peak+latencyTolerance)
			}
		}
	}
	return limit
}

// selectIdlestReplica returns the replica of shard whose node has the fewest unanswered pages of this client, of any shard. It prefers
// one in the client's zone, and otherwise avoids slow ones: pages are delivered in order, so one late page holds up all others.
// Ties depend on afterKey alone, so that the consumers of one diff tend to share a replica's cached page.
func (c *cluster) selectIdlestReplica(shard uint32, afterKey []byte, avoidedNodeID uint32) (nodeID uint32) {
	routing, now := c.routing.Load(), getMonotonicTime()
	replicas := routing.getReplicas(shard)
	lowestCount, startIndex, slowLatency := int32(math.MaxInt32), uint64(uint32(xxhash.Sum64(afterKey))), c.getSlowLatency(replicas)
	for offset := range uint64(len(replicas)) {
		candidate := c.getNode(replicas[(startIndex+offset)%uint64(len(replicas))])
		if candidate == nil {
			continue
		}
		count := candidate.pageCount.Load()
		switch {
		case candidate.id == avoidedNodeID || candidate.isDown():
			count += 2 * maxRangeWindow
		case routing.isInZone(candidate.id):
			count -= math.MaxInt32
		case candidate.pageLatency.exceedsLimit(now, slowLatency):
			count += maxRangeWindow
		}
		if count < lowestCount {
			nodeID, lowestCount = candidate.id, count
		}
	}
	return nodeID
}
