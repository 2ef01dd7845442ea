package multiraft

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPowerLossDuringARemovalReportsNoDamage(t *testing.T) {
	s, destroyedNodes := startMoveToPartialTarget(t)
	s.write(0, 400)
	s.runUntil(time.Minute, "a truncated log", func() bool { return s.findReplica(3, 0).getBaseIndex() > 1 })
	s.getNode(3).minSyncDuration = time.Second
	s.findReplica(4, 0).group.SetHistoryProblem("")
	s.runUntil(time.Minute, "the deletion of the machine", func() bool { return len(*destroyedNodes) > 0 })
	s.getNode(3).fs = cloneAfterPowerLoss(t, s.getNode(3).fs, 0, s.random)
	s.cutPower(3)
	s.getNode(3).minSyncDuration = 0
	s.isolate(3)
	s.start(3)
	s.runFor(time.Second)
	s.heal()
	s.verifyConvergence()
	require.Zero(t, s.getStats(3).DamagedReplicaCount)
}
