//go:build simulation

package simulation

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/client"
)

func TestLagCountsTheFailoverFromALeaderWhoseClockIsAhead(t *testing.T) {
	RunTest(t, Options{SeedCount: 1}, func(t *testing.T) {
		cluster := startNodes(t, Config{NodeCount: 3, ShardCount: 1})
		require.NoError(t, cluster.SetClockOffset(founderIndex, time.Hour))
		require.NoError(t, cluster.initializeCluster())
		status := cluster.WaitUntilHealthy()
		leader := status.Nodes[slices.IndexFunc(status.Nodes, func(node *rootdiffv1.NodeStatus) bool { return node.Id == status.Metadata.Leader })]
		require.Equal(t, cluster.ListNodes()[founderIndex].GRPCAddress, leader.GrpcAddress)
		store := cluster.NewClient()
		member := cluster.StartClientProcess(func(config client.Config) {
			follower, err := client.New(config)
			require.NoError(t, err)
			options := client.FollowOptions{Group: "billing", GroupMember: "a", StoreCursors: true, OnError: func(error) {}}
			t.Errorf("Follow ended: %v", follower.Follow(context.Background(), options, func(context.Context, *client.Batch) error { return nil }))
		})
		time.Sleep(20 * time.Second)
		member.Kill()
		_, err := store.Put(t.Context(), []byte("key"), []byte("value"))
		require.NoError(t, err)
		changedAt := time.Now()
		time.Sleep(time.Minute)
		cluster.Kill(founderIndex)
		time.Sleep(10 * time.Second)

		cluster.CallAdmin(func(ctx context.Context, admin rootdiffv1.AdminClient) error {
			minLag := time.Since(changedAt)
			response, err := admin.ListConsumers(ctx, &rootdiffv1.ListConsumersRequest{})
			if err == nil {
				require.Len(t, response.Consumers, 1)
				require.GreaterOrEqual(t, time.Duration(response.Consumers[0].LagMs)*time.Millisecond, minLag-time.Second)
			}
			return err
		})
	})
}
