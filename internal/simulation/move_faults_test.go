//go:build simulation

package simulation

import (
	"context"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
)

func (r *diskProofRun) setDraining(index int, isDraining bool) {
	r.CallAdmin(func(ctx context.Context, admin rootdiffv1.AdminClient) error {
		_, err := admin.Drain(ctx, &rootdiffv1.DrainRequest{NodeId: r.nodeIDs[index], Cancel: !isDraining})
		return err
	})
}

func (r *diskProofRun) requireService() {
	require.Eventually(r.t, func() bool { return r.writeKeys() && r.readKeys() }, time.Minute, time.Second)
}

// A node stops during the moves of another zone, and is drained too. That zone is destroyed while both moves are in progress.
func testZoneLossDuringOverlappingMoves(t *testing.T, config Config) {
	config.Zones, config.ShardCount = []string{"a", "b", "c"}, 6
	r := startDiskProofRun(t, config)
	for range 3 {
		waitUntilSpread(t, r.Cluster)
		require.True(t, r.writeKeys())
		source := rand.IntN(config.NodeCount)
		stopped := (source + 1 + rand.IntN(2) + 3*rand.IntN(2)) % config.NodeCount
		r.setDraining(source, true)
		time.Sleep(rand.N(time.Second))
		r.Kill(stopped)
		time.Sleep(2*time.Second + rand.N(5*time.Second))
		r.setDraining(stopped, true)
		time.Sleep(rand.N(1500 * time.Millisecond))
		for index := source % 3; index < config.NodeCount; index += 3 {
			r.Kill(index)
			require.NoError(t, r.GetDisk(index).Erase())
		}
		require.NoError(t, r.Restart(stopped))
		r.requireService()
		r.setDraining(source, false)
		r.setDraining(stopped, false)
		for index := source % 3; index < config.NodeCount; index += 3 {
			require.NoError(t, r.Restart(index))
		}
	}
}

func TestZoneLossDuringOverlappingMoves(t *testing.T) {
	RunTest(t, Options{SeedCount: 2}, func(t *testing.T) { testZoneLossDuringOverlappingMoves(t, Config{NodeCount: 6}) })
}

func TestZoneLossDuringOverlappingMovesOfFiveReplicas(t *testing.T) {
	RunTest(t, Options{}, func(t *testing.T) { testZoneLossDuringOverlappingMoves(t, Config{NodeCount: 9, ReplicaCount: 5}) })
}

// A disk is copied during moves, and its node continues in a container. The copy returns with the leftover marker, beside only the
// nodes that lack the latest writes.
func testRestoredDiskDuringMoves(t *testing.T, config Config) {
	r := startDiskProofRun(t, config)
	for range 4 {
		order, drained := rand.Perm(config.NodeCount), rand.IntN(config.NodeCount)
		target, lagging, holders := order[0], order[1:1+config.ReplicaCount/2], order[1+config.ReplicaCount/2:]
		r.setDraining(drained, true)
		time.Sleep(rand.N(1500 * time.Millisecond))
		r.Kill(target)
		require.NoError(t, r.GetDisk(target).SaveCopy())
		isInContainer := r.restartWithoutMarker(target)
		if rand.IntN(2) == 0 {
			r.setDraining(drained, false)
			time.Sleep(rand.N(1500 * time.Millisecond))
		}
		for _, index := range lagging {
			r.Kill(index)
		}
		r.writeKeys()

		for _, index := range slices.Concat(holders, []int{target}) {
			r.Kill(index)
		}
		require.NoError(t, r.GetDisk(target).RestoreCopy())
		if isInContainer {
			require.NoError(t, r.SwapMarkerDirectory(target))
		}
		for _, index := range slices.Concat(lagging, []int{target}) {
			r.startWithWrongClock(index)
		}
		for _, index := range holders {
			r.readKeys()
			r.writeKeys()
			r.startWithWrongClock(index)
		}
		r.requireService()
		r.setDraining(drained, false)
		time.Sleep(2 * time.Second)
		r.WaitUntilHealthy()
	}
}

func TestRestoredDiskDuringMoves(t *testing.T) {
	RunTest(t, Options{}, func(t *testing.T) { testRestoredDiskDuringMoves(t, Config{NodeCount: 4, ReplicaCount: 3}) })
}

func TestRestoredDiskDuringMovesOfFiveReplicas(t *testing.T) {
	RunTest(t, Options{}, func(t *testing.T) { testRestoredDiskDuringMoves(t, Config{NodeCount: 6, ReplicaCount: 5}) })
}

// The metadata group grows from its founder alone, through a joint configuration.
func TestHealthyNewClusterSurvivesTheLossOfItsFounder(t *testing.T) {
	RunTest(t, Options{SeedCount: 2}, func(t *testing.T) {
		cluster := StartCluster(t, Config{NodeCount: 3 + int(GetSeed()%4), ShardCount: 1})
		founder := -1
		for index := range cluster.ListNodes() {
			log, err := cluster.ReadLog(index)
			require.NoError(t, err)
			if strings.Contains(string(log), "placed the shards") {
				founder = index
			}
		}
		cluster.Kill(founder)
		require.NoError(t, cluster.GetDisk(founder).Erase())
		cluster.CallAdmin(func(ctx context.Context, admin rootdiffv1.AdminClient) error {
			_, err := admin.ListTokens(ctx, &rootdiffv1.ListTokensRequest{})
			return err
		})
	})
}
