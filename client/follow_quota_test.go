package client

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/rpc"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

// strictQuota grants every request, and lets no page grow.
type strictQuota struct{ heldBytes, discardCount atomic.Int64 }

func (q *strictQuota) RequestPage(_ bool, byteCount int, _ chan struct{}) bool {
	q.heldBytes.Add(int64(byteCount))
	return true
}

func (q *strictQuota) GetChargeBytes(changes []byte) int { return len(changes) }

func (q *strictQuota) GrowPage(int) bool     { q.discardCount.Add(1); return false }
func (q *strictQuota) Release(byteCount int) { q.heldBytes.Add(int64(-byteCount)) }

func TestGatewaySnapshotRepeatsAnOversizedPageAndAvoidsTheLiveStream(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		client, quota := startFakeCluster(t, 1).newClient(t, Config{}), &strictQuota{}
		value := strings.Repeat("v", 2*wire.FirstPageBytes)
		putValue(t, client, "key", value)
		var values []string
		require.NoError(t, client.Follow(rpc.WithPageQuota(t.Context(), quota), FollowOptions{}, func(_ context.Context, batch *Batch) error {
			for _, change := range batch.Changes {
				values = append(values, string(change.Value))
				require.Greater(t, quota.heldBytes.Load(), int64(len(value)))
			}
			if batch.SnapshotEnd {
				return StopFollow(nil)
			}
			return nil
		}))
		require.Equal(t, []string{value}, values)
		require.EqualValues(t, 1, quota.discardCount.Load())
		require.Zero(t, quota.heldBytes.Load())
		cluster := client.cluster.Load()
		for _, id := range cluster.routing.Load().getReplicas(0) {
			for _, stream := range cluster.getNode(id).appendExchanges(nil) {
				require.NotEqual(t, pageLane, stream.lane)
			}
		}
	})
}
