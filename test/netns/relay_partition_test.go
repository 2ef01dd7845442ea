//go:build netns && linux

package netns

import (
	"context"
	"math/rand/v2"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/rpc"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/internal/tools/localcluster"
	"github.com/fourwinds-freight/rootdiff/test/scenarios"
)

// readRelayFrames subscribes to one relay and never leaves it. staleAt is the time of the last frame with a stale shard.
func readRelayFrames(c *scenarios.Cluster, pool *rpc.Pool, clusterID []byte, index int, staleAt *atomic.Pointer[time.Time]) *latestRoots {
	latest := newLatestRoots(c.ShardCount())
	c.RunInBackground(func(ctx context.Context) error {
		connection, err := pool.Get(c.Nodes()[index].ListenAddress)
		if err != nil {
			return err
		}
		stream, err := rootdiffv1.NewReplicaClient(connection).WatchFrames(rpc.WithClusterID(ctx, clusterID), &rootdiffv1.WatchFramesRequest{})
		for err == nil {
			var frame *rootdiffv1.Frame
			frame, err = stream.Recv()
			now := time.Now()
			if len(frame.GetStaleShards()) > 0 {
				staleAt.Store(&now)
			}
			latest.mutex.Lock()
			for packed := range slices.Chunk(frame.GetDoorbells(), wire.DoorbellBytes) {
				var doorbell wire.Doorbell
				doorbell.Decode(packed)
				latest.positions[doorbell.Shard], latest.receivedAt[doorbell.Shard] = doorbell.Root.Position, now
			}
			latest.mutex.Unlock()
		}
		return err
	})
	return latest
}

// A fifth of the nodes is cut off, with three relays among them.
func TestCutOffRelaysConvergeAfterPartition(t *testing.T) {
	const cutOffRelayCount, outage = 3, 10 * time.Second
	c := startWithLauncher(t, writeLauncher(t, largeSubnet), localcluster.Config{
		NodeCount: *largeNodeCount, ShardCount: *largeShardCount, RepairGrace: time.Hour, Environment: []string{"GOMAXPROCS=1"},
	})
	exemptDialer := rpc.WithDialer(rpc.NewDialer(net.ParseIP(exemptAddress)))
	c.Client = c.NewClient(exemptDialer)
	pool := rpc.NewPool(exemptDialer)
	t.Cleanup(pool.Close)
	topology, err := c.Client.GetTopology(t.Context())
	require.NoError(t, err)
	var (
		relayIndexes []int
		subscribers  []*latestRoots
		staleAt      atomic.Pointer[time.Time]
	)
	for _, id := range topology.RelayNodeIds {
		index := c.FindNodeIndex(id)
		relayIndexes, subscribers = append(relayIndexes, index), append(subscribers, readRelayFrames(c, pool, topology.ClusterId, index, &staleAt))
	}
	c.WriteEveryShard()
	listConvergenceDelays(t, subscribers, c.ListRoots(), time.Now())

	otherIndexes := slices.DeleteFunc(rand.New(rand.NewPCG(1, 0)).Perm(*largeNodeCount), func(index int) bool { return slices.Contains(relayIndexes, index) })
	stopWriters := startShardWriters(t, c)
	heal := splitNetwork(t, c, slices.Concat(relayIndexes[:cutOffRelayCount], otherIndexes)[:*largeNodeCount/5])
	time.Sleep(outage / 2)
	stopWriters()
	time.Sleep(outage / 2)
	healedAt := heal()
	// Reading the roots earlier could miss a write that commits after healing.
	time.Sleep(2 * scenarios.ConvergenceBound)
	rootDelay := slices.Max(listConvergenceDelays(t, subscribers, c.ListRoots(), healedAt))
	require.NotNil(t, staleAt.Load(), "no relay listed a stale shard")
	staleDuration := staleAt.Load().Sub(healedAt).Round(time.Millisecond)
	t.Logf("latest roots after %s, last stale shard after %s", rootDelay, staleDuration)
	assert.LessOrEqual(t, rootDelay, scenarios.ConvergenceBound)
}
