//go:build simulation

package simulation

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
)

// waitUntilSpread returns the status once the cluster is healthy, and every group has a majority without any one zone.
func waitUntilSpread(t *testing.T, cluster *Cluster) (status *rootdiffv1.StatusResponse) {
	dependsOnOneZone := func(group *rootdiffv1.GroupStatus) bool {
		counts := map[string]int{}
		for _, node := range status.Nodes {
			if slices.Contains(group.NodeIds, node.Id) {
				counts[node.Zone]++
			}
			if counts[node.Zone] > len(group.NodeIds)/2 {
				return true
			}
		}
		return len(group.LeavingNodeIds) > 0 || len(group.CaughtUpNodeIds) != len(group.NodeIds)
	}
	for deadline := time.Now().Add(2 * time.Minute); ; time.Sleep(time.Second) {
		cluster.WaitUntilHealthy()
		cluster.CallAdmin(func(ctx context.Context, admin rootdiffv1.AdminClient) (err error) {
			status, err = admin.Status(ctx, &rootdiffv1.StatusRequest{AllShards: true})
			return err
		})
		if !dependsOnOneZone(status.Metadata) && !slices.ContainsFunc(status.Shards, dependsOnOneZone) {
			return status
		}
		require.True(t, time.Now().Before(deadline), "the groups are not spread over the zones: %v", status)
	}
}

// testZoneLossDuringMoves starts the moves of a drain, or of its cancellation, and destroys a zone at a random instant of them.
func testZoneLossDuringMoves(t *testing.T, config Config) {
	config.Zones, config.ShardCount = []string{"a", "b", "c"}, 6
	cluster := StartCluster(t, config)
	store, expected := cluster.NewClient(), map[string]string{}
	writeKeys := func() {
		ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
		defer cancel()
		for range 40 {
			key, value := fmt.Sprint("key", len(expected)), fmt.Sprint(rand.Uint64())
			_, err := store.Put(ctx, []byte(key), []byte(value))
			require.NoError(t, err)
			expected[key] = value
		}
	}
	for range 3 {
		nodes := waitUntilSpread(t, cluster).Nodes
		// A zone keeps a node.
		drained := nodes[rand.IntN(len(nodes))]
		for len(slices.DeleteFunc(slices.Clone(nodes), func(n *rootdiffv1.NodeStatus) bool { return n.Zone != drained.Zone })) == 1 {
			drained = nodes[rand.IntN(len(nodes))]
		}
		setDraining := func(isDraining bool) {
			cluster.CallAdmin(func(ctx context.Context, admin rootdiffv1.AdminClient) error {
				_, err := admin.Drain(ctx, &rootdiffv1.DrainRequest{NodeId: drained.Id, Cancel: !isDraining})
				return err
			})
		}
		writeKeys()
		setDraining(true)
		if rand.IntN(3) == 0 {
			time.Sleep(5 * time.Second)
			setDraining(false)
		}
		time.Sleep(rand.N(2 * time.Second))
		lostZone := []string{drained.Zone, config.Zones[rand.IntN(3)]}[rand.IntN(2)]
		var lost []int
		for index, node := range cluster.ListNodes() {
			if node.Zone == lostZone {
				lost = append(lost, index)
				cluster.Kill(index)
				require.NoError(t, cluster.GetDisk(index).Erase())
			}
		}
		writeKeys()
		setDraining(false) // This needs the metadata group.
		for _, index := range lost {
			require.NoError(t, cluster.Restart(index))
		}
	}
	waitUntilSpread(t, cluster)
	for key, value := range expected {
		actual, err := store.Get(t.Context(), []byte(key))
		require.NoError(t, err, key)
		require.Equal(t, value, string(actual.Value), key)
	}
}

func TestZoneLossDuringMoves(t *testing.T) {
	RunTest(t, Options{SeedCount: 2}, func(t *testing.T) { testZoneLossDuringMoves(t, Config{NodeCount: 6}) })
}

// The metadata group changes between five and three voters.
func TestZoneLossDuringMovesOfFiveNodes(t *testing.T) {
	RunTest(t, Options{SeedCount: 2}, func(t *testing.T) { testZoneLossDuringMoves(t, Config{NodeCount: 5}) })
}

func TestZoneLossDuringMovesOfFiveReplicas(t *testing.T) {
	RunTest(t, Options{SeedCount: 2}, func(t *testing.T) { testZoneLossDuringMoves(t, Config{NodeCount: 6, ReplicaCount: 5}) })
}
