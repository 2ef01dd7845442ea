//go:build simulation

package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/testing/knownbug"
)

func TestConfirmingPollOfACutOffNodeReturnsAfterItsWait(t *testing.T) {
	RunTest(t, Options{}, func(t *testing.T) {
		cluster := startPollCluster(t, Config{})
		p := cluster.newPoller(&rootdiffv1.FollowRequest{Group: "stored", Member: "a", StoreCursors: true})
		p.pollUntil(0, time.Second, func(response *rootdiffv1.PollResponse) bool { return len(response.Batches) > 0 })
		cluster.GetNetwork().Isolate(0)
		startedAt := time.Now()
		_, err := p.sendRequest(0, p.buildRequest(time.Second))
		var violation error
		if elapsed := time.Since(startedAt); elapsed > 2100*time.Millisecond {
			violation = fmt.Errorf("a poll with a wait of 1s returned after %s with error %w", elapsed, err)
		}
		knownbug.ExpectFailure(t, "vpoll-2", violation)
	})
}

func TestMemberThatHasChangedNodesReleasesItsShardsWhenItLeaves(t *testing.T) {
	RunTest(t, Options{}, func(t *testing.T) {
		cluster := startPollCluster(t, Config{})
		first, second := cluster.newPoller(&rootdiffv1.FollowRequest{Group: "own", Member: "a"}), cluster.newPoller(&rootdiffv1.FollowRequest{Group: "own", Member: "b"})
		second.polledCopy = first.polledCopy
		countFirstShards := func(pollCount int) (shardCount int) {
			for range pollCount {
				shardCount = len(first.pollNode(0, 0).Assignment.GetShards())
				time.Sleep(time.Second)
			}
			return shardCount
		}
		first.pollUntilIdle(0, 100*time.Millisecond)
		for _, nodeIndex := range []int{1, 2} {
			second.pollNode(nodeIndex, 0)
			require.Equal(t, 2, countFirstShards(10))
		}
		require.NoError(t, cluster.store.ConfirmCursors(t.Context(), client.Confirmation{Group: "own", Member: "b", IsLeaving: true}))
		var violation error
		if shardCount := countFirstShards(20); shardCount != 4 {
			violation = fmt.Errorf("the remaining member has %d shards 20s after the departure, expected 4", shardCount)
		}
		knownbug.ExpectFailure(t, "vpoll-5", violation)
	})
}
