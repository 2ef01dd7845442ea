//go:build simulation

package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/node/server"
)

// The third node is down while three others join and replace its replicas. It returns after the loss of the first two, which are
// all the nodes that it knows, and coordinates. Even seeds name the endpoints, and odd ones leave the others time to call it.
func TestRecoverThroughAStaleNodeKeepsIntactQuorums(t *testing.T) {
	RunTest(t, Options{SeedCount: 2}, func(t *testing.T) {
		const staleIndex = 2
		var initialSeeds []string
		cluster := StartCluster(t, Config{NodeCount: 3, ShardCount: 6, RepairGrace: 5 * time.Second, ConfigureNode: func(index int, config *server.Config) {
			if index == staleIndex && initialSeeds != nil {
				config.JoinAddresses = initialSeeds
			}
		}})
		initial := &quorumLoss{t: t, cluster: cluster, status: cluster.WaitUntilHealthy()}
		request := &rootdiffv1.RecoverRequest{}
		for _, node := range initial.status.Nodes {
			if initialSeeds = append(initialSeeds, node.GrpcAddress); initial.getIndex(node.Id) != staleIndex {
				request.LostNodeIds = append(request.LostNodeIds, node.Id)
			}
		}
		require.NoError(t, cluster.Terminate(staleIndex))
		for range 3 {
			_, err := cluster.AddNode()
			require.NoError(t, err)
		}
		time.Sleep(time.Minute)
		store := cluster.NewClient()
		tags := findShardTags(t, cluster, store)
		for _, tag := range tags {
			_, err := store.Put(t.Context(), []byte(tag), []byte("kept"))
			require.NoError(t, err)
		}
		time.Sleep(time.Second)
		l := &quorumLoss{t: t, cluster: cluster, lost: []int{0, 1}, survivors: []int{staleIndex}, request: request}
		l.killLostNodes()
		require.NoError(t, cluster.Restart(staleIndex))
		if GetSeed()%2 == 0 {
			for _, node := range cluster.ListNodes() {
				request.Endpoints = append(request.Endpoints, node.GRPCAddress)
			}
		} else {
			time.Sleep(15 * time.Second)
		}
		require.Eventually(t, func() bool { // The node may be starting.
			_, err := l.callRecover(request)
			return err == nil
		}, time.Minute, 100*time.Millisecond)
		for shard, tag := range tags {
			record, err := cluster.NewClient().Get(t.Context(), []byte(tag))
			require.NoError(t, err, "shard %d", shard)
			require.Equal(t, "kept", string(record.Value))
		}
		require.Empty(t, l.requireRecovery().Groups)
		require.Eventually(t, func() bool { return len(cluster.WaitUntilHealthy().Nodes) == 4 }, time.Minute, time.Second)
	})
}
