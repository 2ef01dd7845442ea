package multiraft

import (
	"cmp"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func (m *testMachine) GetBackgroundRateLimit() (float64, bool) {
	return cmp.Or(m.factory.backgroundRateLimit, math.Inf(1)), m.factory.isRateLimitMandatory
}

func TestWriteRateIsThatOfAQuorum(t *testing.T) {
	s := newSimulator(t, 1, 3)
	s.bootstrap(map[GroupID][]NodeID{0: {1, 2, 3}})
	s.waitUntilHealthy()
	leader := s.findLeader(0)
	first, second := leader%3+1, (leader+1)%3+1
	getRate := func(leaderLimit, firstLimit, secondLimit float64) float64 {
		for node, limit := range map[NodeID]float64{leader: leaderLimit, first: firstLimit, second: secondLimit} {
			s.getNode(node).machines.backgroundRateLimit = limit
		}
		s.runFor(3 * time.Second)
		return s.findReplica(leader, 0).group.GetQuorumWriteRate()
	}
	require.Equal(t, math.Inf(1), getRate(100, 0, 0), "a slow leader")
	require.Equal(t, math.Inf(1), getRate(0, 100, 0), "a slow follower")
	require.EqualValues(t, 200, getRate(0, 100, 200))
	require.EqualValues(t, 200, getRate(100, 200, 300))
	s.getNode(second).machines.isRateLimitMandatory = true
	require.EqualValues(t, 50, getRate(0, 0, 50))
	s.isolate(second)
	require.EqualValues(t, 100, getRate(100, 0, 50), "the reply of a lost voter is outdated")
}
