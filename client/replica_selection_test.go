package client

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRangesAvoidASlowReplicaUntilItsLatencyExpires(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		cluster, err := startFakeCluster(t, 1).newClient(t, Config{}).getCluster(t.Context())
		require.NoError(t, err)
		listSelectedNodes := func() []uint32 {
			nodeIDs := map[uint32]bool{}
			for index := range 50 {
				nodeIDs[cluster.selectIdlestReplica(0, fmt.Append(nil, index), 0)] = true
			}
			return slices.Sorted(maps.Keys(nodeIDs))
		}
		now, slow := getMonotonicTime(), &cluster.getNode(2).pageLatency
		slow.recordPage(now, 10*time.Second)
		require.Equal(t, []uint32{1, 2, 3}, listSelectedNodes(), "no replica is known to be faster")
		cluster.getNode(1).pageLatency.recordPage(now, time.Second)
		slow.recordPage(now, time.Millisecond)
		require.Equal(t, []uint32{1, 3}, listSelectedNodes())
		slow.expiresAt.Store(int64(now - 1))
		require.Equal(t, []uint32{1, 2, 3}, listSelectedNodes())
		slow.recordPage(now, 2*time.Second)
		require.Equal(t, []uint32{1, 2, 3}, listSelectedNodes())
	})
}
