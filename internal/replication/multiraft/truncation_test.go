package multiraft

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLogHoldsTheRetentionPeriodOfWrites(t *testing.T) {
	const writeInterval = 20 * time.Millisecond
	s := newSimulator(t, 1, 3)
	s.retentionBytes = 64 << 10
	for _, node := range s.nodes {
		node.machines.flushInterval = 1 << 40
	}
	s.bootstrap(map[GroupID][]NodeID{0: {1, 2, 3}})
	stopLoad := s.startLoad(writeInterval)
	s.runFor(30 * time.Second)
	var maxEntryCount uint64
	for range 80 {
		s.runFor(250 * time.Millisecond)
		r := s.findReplica(1, 0)
		maxEntryCount = max(maxEntryCount, r.lastEntry.index-r.getBaseIndex())
	}
	require.InEpsilon(t, time.Duration(logRetentionTicks)*tickInterval/writeInterval, maxEntryCount, 0.25)
	stopLoad()
	s.verifyConvergence()
}

func TestLogRequestsNoFurtherFlushWhileOneIsPending(t *testing.T) {
	s := newSimulator(t, 1, 3)
	s.retentionBytes = 64 << 10
	for _, node := range s.nodes {
		node.machines.flushInterval = 1 << 40
	}
	s.bootstrap(map[GroupID][]NodeID{0: {1, 2, 3}})
	stopLoad := s.startLoad(20 * time.Millisecond)
	s.runFor(30 * time.Second)
	var requestCount int
	for _, node := range s.nodes {
		node.machines.stalledFlushCount = &requestCount
	}
	s.runFor(3 * time.Duration(logRetentionTicks) * tickInterval)
	require.InDelta(t, 3*len(s.nodes), requestCount, float64(len(s.nodes)))
	for _, node := range s.nodes {
		node.machines.stalledFlushCount = nil
	}
	stopLoad()
	s.verifyConvergence()
}
