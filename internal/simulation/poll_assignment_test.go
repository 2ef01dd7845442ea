//go:build simulation

package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/client"
)

func TestMemberIsNotCaughtUpBeforeItHasItsShards(t *testing.T) {
	RunTest(t, Options{}, func(t *testing.T) {
		cluster := startPollCluster(t, Config{})
		cluster.writeValues(20, "value")
		first := cluster.newPoller(&rootdiffv1.FollowRequest{Group: "archive", Member: "a", StoreCursors: true})
		first.pollUntil(0, time.Second, (*rootdiffv1.PollResponse).GetCaughtUp)
		first.requireRightCopy()

		// The first member has not confirmed its last response, so the second waits for its share.
		cluster.writeValues(20, "unconfirmed")
		time.Sleep(time.Second)
		first.pollNode(0, time.Second)
		second := cluster.newPoller(&rootdiffv1.FollowRequest{Group: "archive", Member: "b", StoreCursors: true})
		for range 5 {
			require.False(t, second.pollNode(1, time.Second).CaughtUp)
		}
		second.pollUntil(1, time.Second, func(response *rootdiffv1.PollResponse) bool {
			first.pollNode(0, 0)
			return response.CaughtUp && len(response.Assignment.Shards) == 2
		})
	})
}
func TestPollCatchesUpAfterARestoreHasVacatedShards(t *testing.T) {
	RunTest(t, Options{}, func(t *testing.T) {
		cluster := startPollCluster(t, Config{})
		cluster.writeValues(20, "value")
		for _, follow := range []*rootdiffv1.FollowRequest{{AllowResnapshot: true}, {AllowResnapshot: true, Group: "own", Member: "a"}} {
			p := cluster.newPoller(follow)
			for shard := range uint32(8) {
				p.cursors[shard] = string((&client.CursorInfo{ClusterID: client.ClusterID{1}, Shard: shard}).GetCursor())
			}
			p.pollUntil(0, time.Second, (*rootdiffv1.PollResponse).GetCaughtUp)
			p.requireRightCopy()
		}
	})
}

// One of the nodes is the metadata leader.
func TestMemberGetsNoEmptyAssignmentWhenItsNodeStops(t *testing.T) {
	RunTest(t, Options{}, func(t *testing.T) {
		cluster := startPollCluster(t, Config{})
		p := cluster.newPoller(&rootdiffv1.FollowRequest{Group: "search", Member: "a"})
		p.pollUntilIdle(0, 100*time.Millisecond)
		for index := range cluster.stores {
			time.Sleep(15 * time.Second) // The group's member count is replicated.
			cluster.Kill(index)
			p.pollUntil((index+1)%len(cluster.stores), 500*time.Millisecond, func(response *rootdiffv1.PollResponse) bool {
				if response.Assignment != nil {
					require.Len(t, response.Assignment.Shards, 4)
				}
				return response.CaughtUp
			})
			require.NoError(t, cluster.Restart(index))
			cluster.WaitUntilHealthy()
		}
	})
}
