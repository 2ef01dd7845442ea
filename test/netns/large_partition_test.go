//go:build netns && linux

package netns

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/rpc"
	"github.com/fourwinds-freight/rootdiff/internal/tools/localcluster"
	"github.com/fourwinds-freight/rootdiff/test/scenarios"
)

var (
	largeNodeCount       = flag.Int("large-nodes", 100, "the number of nodes of the large cluster")
	largeShardCount      = flag.Int("large-shards", 64, "its number of shards")
	largeSubscriberCount = flag.Int("large-subscribers", 100, "its number of subscribers, each of all shards")
	largeOutages         = flag.String("large-outages", "1.5s,3.2s,10s,20s", "the durations of its partitions")
)

const (
	largeSubnet = 4
	// minorityClientAddress is the source address of the clients that are cut off together with the minority.
	minorityClientAddress = "127.4.255.1"
)

// splitNetwork drops the packets between the minority and everyone else. Each side stays connected within itself.
func splitNetwork(t *testing.T, c *scenarios.Cluster, minority []int) (heal func() time.Time) {
	addresses, ports := []string{minorityClientAddress}, []string(nil)
	for _, index := range minority {
		address, port := locateNode(c, largeSubnet, index)
		addresses, ports = append(addresses, address), append(ports, port)
	}
	addressSet, portSet := "{ "+strings.Join(addresses, ", ")+" }", "{ "+strings.Join(ports, ", ")+" }"
	return dropPackets(t, "large", []string{
		"ip saddr " + addressSet + " tcp dport != " + portSet, "ip saddr != " + addressSet + " tcp dport " + portSet,
		"ip daddr " + addressSet + " tcp sport != " + portSet, "ip daddr != " + addressSet + " tcp sport " + portSet,
	})
}

// startShardWriters writes to each shard until stop, which abandons the writes in flight. Those may still commit.
func startShardWriters(t *testing.T, c *scenarios.Cluster) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var writers sync.WaitGroup
	for shard := range uint32(c.ShardCount()) {
		key := []byte(c.GetShardPrefix(shard))
		writers.Go(func() {
			for wait.Sleep(ctx, wait.AddJitter(200*time.Millisecond)) {
				_, _ = c.Client.Put(ctx, key, scenarios.NewValue(16))
			}
		})
	}
	return func() {
		cancel()
		writers.Wait()
	}
}

// latestRoots holds one subscriber's last doorbell of each shard. A scenarios.Subscriber keeps every
// doorbell, which would stall this process at millions per second.
type latestRoots struct {
	mutex      sync.Mutex
	positions  []client.Position
	receivedAt []time.Time
}

func newLatestRoots(shardCount int) *latestRoots {
	return &latestRoots{positions: make([]client.Position, shardCount), receivedAt: make([]time.Time, shardCount)}
}

// followLatestRoots records a root once its diff has been delivered.
func followLatestRoots(c *scenarios.Cluster, consumer *client.Client) *latestRoots {
	latest := newLatestRoots(c.ShardCount())
	c.RunInBackground(func(ctx context.Context) error {
		return consumer.Follow(ctx, client.FollowOptions{}, func(_ context.Context, batch *client.Batch) error {
			latest.mutex.Lock()
			defer latest.mutex.Unlock()
			if batch.Done && latest.positions[batch.Shard] != batch.Position {
				latest.positions[batch.Shard], latest.receivedAt[batch.Shard] = batch.Position, time.Now()
			}
			return nil
		})
	})
	return latest
}

func watchLatestRoots(c *scenarios.Cluster, consumer *client.Client) *latestRoots {
	latest := newLatestRoots(c.ShardCount())
	c.RunInBackground(func(ctx context.Context) error {
		return consumer.Watch(ctx, client.WatchOptions{}, func(_ context.Context, doorbells []client.Doorbell) error {
			latest.mutex.Lock()
			defer latest.mutex.Unlock()
			now := time.Now()
			for _, doorbell := range doorbells {
				latest.positions[doorbell.Shard], latest.receivedAt[doorbell.Shard] = doorbell.Position, now
			}
			return nil
		})
	})
	return latest
}

// listConvergenceDelays returns, sorted, how long after healedAt each subscriber had all of expectedRoots.
func listConvergenceDelays(t *testing.T, subscribers []*latestRoots, expectedRoots []client.ShardRoot, healedAt time.Time) (delays []time.Duration) {
	for _, latest := range subscribers {
		scenarios.WaitUntil(t, scenarios.Timeout, func() error {
			latest.mutex.Lock()
			defer latest.mutex.Unlock()
			for _, expected := range expectedRoots {
				if actual := latest.positions[expected.Shard]; actual != expected.Position {
					return fmt.Errorf("shard %d: expected position %v, actual %v", expected.Shard, expected.Position, actual)
				}
			}
			delays = append(delays, max(0, slices.MaxFunc(latest.receivedAt, time.Time.Compare).Sub(healedAt)).Round(time.Millisecond))
			return nil
		})
	}
	slices.Sort(delays)
	return delays
}

func listShardsLedByRelays(t *testing.T, c *scenarios.Cluster) (shards []uint32) {
	topology, err := c.Client.GetTopology(t.Context())
	require.NoError(t, err)
	for shard, placement := range topology.Shards {
		if slices.Contains(topology.RelayNodeIds, placement.NodeIds[0]) {
			shards = append(shards, uint32(shard))
		}
	}
	return shards
}

// A fifth of the nodes and subscribers is cut off, regardless of zones. Some shards continue on each
// side, so every relay has stale shards and every subscriber keeps changing its relay.
func TestLargeClusterConvergesAfterPartition(t *testing.T) {
	c := startWithLauncher(t, writeLauncher(t, largeSubnet), localcluster.Config{
		NodeCount: *largeNodeCount, ShardCount: *largeShardCount, RepairGrace: time.Hour, Environment: []string{"GOMAXPROCS=1"},
	})
	c.Client = c.NewClient(rpc.WithDialer(rpc.NewDialer(net.ParseIP(exemptAddress))))
	var majoritySubscribers, minoritySubscribers []*latestRoots
	relayShards := listShardsLedByRelays(t, c)
	for index := range *largeSubscriberCount {
		subscribers, source := &majoritySubscribers, net.IP(nil)
		if index%5 == 0 {
			subscribers, source = &minoritySubscribers, net.ParseIP(minorityClientAddress)
		}
		consumer := c.NewClient(rpc.WithDialer(rpc.NewDialer(source)))
		*subscribers = append(*subscribers, watchLatestRoots(c, consumer))
		if index%4 == 0 {
			// A client keeps its connection to a node from which it has read, and uses it if that node becomes its relay.
			_, err := consumer.ListShards(t.Context(), append(relayShards, 0)...)
			require.NoError(t, err)
		}
	}
	var followers []*latestRoots
	for _, source := range []net.IP{nil, nil, net.ParseIP(minorityClientAddress), net.ParseIP(minorityClientAddress)} {
		followers = append(followers, followLatestRoots(c, c.NewClient(rpc.WithDialer(rpc.NewDialer(source)))))
	}
	c.WriteEveryShard()
	listConvergenceDelays(t, slices.Concat(majoritySubscribers, minoritySubscribers, followers), c.ListRoots(), time.Now())

	random := rand.New(rand.NewPCG(1, 0))
	for text := range strings.SplitSeq(*largeOutages, ",") {
		outage, err := time.ParseDuration(text)
		require.NoError(t, err)
		stopWriters := startShardWriters(t, c)
		time.Sleep(time.Second)
		heal := splitNetwork(t, c, random.Perm(*largeNodeCount)[:*largeNodeCount/5])
		healTimer := time.After(outage)
		time.Sleep(min(outage/2, 2*time.Second))
		stopWriters()
		<-healTimer
		healedAt := heal()
		// Reading the roots earlier could miss a write that commits after healing, and would add load.
		time.Sleep(scenarios.ConvergenceBound)
		expectedRoots := c.ListRoots()
		for _, side := range []struct {
			name        string
			subscribers []*latestRoots
		}{{"majority", majoritySubscribers}, {"minority", minoritySubscribers}, {"followers", followers}} {
			delays := listConvergenceDelays(t, side.subscribers, expectedRoots, healedAt)
			t.Logf("outage of %s, %s: latest roots after a median of %s, at most %s", outage, side.name, delays[len(delays)/2], slices.Max(delays))
			assert.LessOrEqual(t, slices.Max(delays), scenarios.ConvergenceBound)
		}
	}
}
