package multiraft

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// restartTwoOfThree kills all nodes of a group that prefers node 1, and starts the others, whose machines do not open. It returns
// after half a second.
func restartTwoOfThree(t *testing.T) *simulator {
	s := newThreeReplicaSimulator(t, 3)
	s.write(0, 3)
	s.runFor(time.Second)
	for _, node := range s.nodes {
		s.kill(node.id)
	}
	s.slowDownReplay(24 * time.Hour)
	s.start(2)
	s.start(3)
	s.runFor(500 * time.Millisecond)
	return s
}

// K23
func TestPreferredNodeThatRestartsLateWinsOverUnopenedReplicas(t *testing.T) {
	s := restartTwoOfThree(t)
	s.longTaskDuration = 0
	s.start(1)
	s.runUntil(time.Second, "a leader", func() bool { return s.getStatus(2).Leader != 0 })
	require.EqualValues(t, 1, s.getStatus(2).Leader)
}

func TestUnopenedReplicasElectALeaderWithoutThePreferredNode(t *testing.T) {
	s := restartTwoOfThree(t)
	s.runUntil(time.Second, "a leader", func() bool { return s.getStatus(2).Leader != 0 })
}
