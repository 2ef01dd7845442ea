package doorbell

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/testing/virtualtime"
)

func TestRelayGetsNoRootFromAnotherClusterAtTheLeadersAddress(t *testing.T) {
	runCluster(t, 4, 1, func(_ *testing.T, c *testCluster) {
		foreignNode, foreignTopology := c.nodes[0], proto.CloneOf(c.topology)
		c.topology.ClusterId, foreignTopology.ClusterId = []byte{15: 1}, []byte{15: 2}
		foreignNode.relay.config.GetTopology = func() *rootdiffv1.Topology { return foreignTopology }
		foreignNode.slots.Publish(0, makeRoot(0, 500), 0)

		subscriber := c.subscribe(4)
		subscriber.requireGenerations(time.Second, map[uint32]uint64{0: 1})
		c.publish(0, 2, 0)
		subscriber.requireGenerations(time.Second, map[uint32]uint64{0: 2})
	})
}

func TestDelayedRequestDoesNotLowerARecentClockBound(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		var s source
		syncClock := func(requestClock time.Duration) time.Duration {
			s.syncRelayClock(requestClock)
			return s.getRelayClock(time.Now())
		}
		require.Equal(t, 10*time.Second, syncClock(10*time.Second))
		time.Sleep(time.Second)
		require.Equal(t, 11*time.Second, syncClock(10500*time.Millisecond))
		require.Equal(t, 12*time.Second, syncClock(12*time.Second))
		// An old bound may have drifted.
		time.Sleep(maxClockSyncInterval)
		require.Equal(t, 13*time.Second, syncClock(13*time.Second))
	})
}
