package multiraft

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestDeferredBacklogDelaysOnlyTheLaggingReplica(t *testing.T) {
	s := newSimulator(t, 1, 3)
	s.bootstrap(map[GroupID][]NodeID{0: {1, 2, 3}})
	s.waitUntilHealthy()
	stopLoad := s.startLoad(20 * time.Millisecond)
	s.kill(3)
	s.runFor(10 * time.Second)

	leader := s.findReplica(1, 0)
	leader.worker.nextBacklogAt = leader.worker.now + timestamp(3*time.Second)
	commitIndex := leader.commitIndex
	s.start(3)
	s.runFor(2 * time.Second)
	require.NotEmpty(t, leader.worker.backlogAcknowledgements)
	require.Greater(t, leader.commitIndex, commitIndex+minBacklogEntries)

	s.waitUntilHealthy()
	stopLoad()
	s.verifyConvergence()
	require.Empty(t, leader.worker.backlogAcknowledgements)
}
