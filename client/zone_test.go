package client

import (
	"context"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
)

// followSnapshot returns the nodes that answered the pages of a snapshot, while laggingNodeID refuses them.
func followSnapshot(t *testing.T, zone string, laggingNodeID uint32) []uint32 {
	fake, client, expected := startSplittingCluster(t, Config{Zone: zone})
	nodeIDs := map[uint32]bool{}
	fake.runLocked(func() {
		fake.pageFault = func(node *fakeNode, _ *rootdiffv1.PageRead) *Error {
			if node.id == laggingNodeID {
				return apierror.New(apierror.Unavailable, "the replica is behind")
			}
			nodeIDs[node.id] = true
			return nil
		}
	})
	var actual []string
	require.NoError(t, client.Follow(t.Context(), FollowOptions{}, func(_ context.Context, batch *Batch) error {
		for _, change := range batch.Changes {
			actual = append(actual, "add "+string(change.Key))
		}
		if batch.Done {
			return StopFollow(nil)
		}
		return nil
	}))
	require.Equal(t, expected, actual)
	fake.mutex.Lock()
	defer fake.mutex.Unlock()
	return slices.Sorted(maps.Keys(nodeIDs))
}

func TestPagesComeFromTheReplicaInTheZone(t *testing.T) {
	t.Parallel()
	for nodeID := uint32(1); nodeID <= fakeNodeCount; nodeID++ {
		assert.Equal(t, []uint32{nodeID}, followSnapshot(t, getFakeZone(nodeID), 0))
	}
	assert.Greater(t, len(followSnapshot(t, "without-nodes", 0)), 1)
}

func TestPagesLeaveTheZoneWhileItsReplicaIsBehind(t *testing.T) {
	t.Parallel()
	assert.NotEmpty(t, followSnapshot(t, getFakeZone(3), 3))
}

func TestPushesComeFromTheReplicaInTheZoneUnlessItHasFailed(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		fake := startFakeCluster(t, 1)
		for nodeID := uint32(1); nodeID <= fakeNodeCount; nodeID++ {
			cluster, err := fake.newClient(t, Config{Zone: getFakeZone(nodeID)}).getCluster(t.Context())
			require.NoError(t, err)
			route, _ := cluster.pushes.selectRoute(0, SlotID{})
			assert.Equal(t, pushRoute{nodeID: nodeID}, route)
			cluster.avoidPageReplica(0, nodeID)
			route, _ = cluster.pushes.selectRoute(0, SlotID{})
			assert.Equal(t, pushRoute{nodeID: nodeID%fakeNodeCount + 1, isFallback: true}, route)
		}
	})
}

func TestRelaysOfTheZoneRankFirst(t *testing.T) {
	routing := &routingTable{nodeIDs: []uint32{1, 2, 3, 4, 5, 6}, relayIDs: []uint32{1, 2, 3, 4}, zoneNodeIDs: []uint32{2, 4, 6}}
	for seed := range uint64(20) {
		ranking := routing.rankRelays(seed)
		assert.ElementsMatch(t, []uint32{2, 4}, ranking[:2])
		assert.ElementsMatch(t, []uint32{1, 3}, ranking[2:4])
		assert.ElementsMatch(t, []uint32{5, 6}, ranking[4:])
	}
}
