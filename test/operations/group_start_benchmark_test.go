//go:build cluster

package operations

import (
	"context"
	"flag"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
	"github.com/fourwinds-freight/rootdiff/internal/tools/localcluster"
	"github.com/fourwinds-freight/rootdiff/internal/tools/localcluster/clustertest"
)

var startingGroupCount = flag.Int("start.groups", 450, "groups in BenchmarkSimultaneousStart; 55 need about one core")

// BenchmarkSimultaneousStart measures how long new groups with stored cursors, each with one member and a prefix on all 512 shards,
// take to be current. Each group's prefix gets 4 writes per second, and each member must have received all of them at the end.
func BenchmarkSimultaneousStart(b *testing.B) {
	for _, startInterval := range []time.Duration{0, 70 * time.Millisecond} {
		b.Run(fmt.Sprint("interval=", startInterval), func(b *testing.B) {
			var worst time.Duration
			for b.Loop() {
				worst = max(worst, measureGroupStart(b, *startingGroupCount, startInterval))
			}
			b.ReportMetric(worst.Seconds(), "current-s")
		})
	}
}

func measureGroupStart(b *testing.B, groupCount int, startInterval time.Duration) time.Duration {
	const shardCount, writeInterval, timeout = 512, 250 * time.Millisecond, 5 * time.Minute
	cluster := clustertest.Start(b, localcluster.Config{ShardCount: shardCount, Environment: []string{"GOMAXPROCS=3"}, ExtraArguments: []string{"--memory-limit", "3GiB"}})
	writer, err := client.New(client.Config{Endpoints: cluster.Endpoints(), Timeout: timeout})
	require.NoError(b, err)
	defer writer.Close()
	var writers, members sync.WaitGroup
	defer members.Wait()
	ctx, cancel := context.WithCancel(b.Context())
	defer cancel()
	writeContext, stopWrites := context.WithCancel(ctx)
	defer stopWrites()

	var currentGroupCount, missingKeyCount atomic.Int64
	startedAt := time.Now()
	for index := range groupCount {
		prefix := fmt.Sprintf("depot/%d/", index)
		writers.Go(func() {
			for keyIndex := 0; wait.Sleep(writeContext, wait.AddJitter(writeInterval)); keyIndex++ {
				missingKeyCount.Add(1)
				_, err := writer.Put(ctx, fmt.Append(nil, prefix, keyIndex), []byte("loaded"))
				assert.NoError(b, err)
			}
		})
		members.Go(func() {
			store, err := client.New(client.Config{Endpoints: cluster.Endpoints()})
			if !assert.NoError(b, err) {
				return
			}
			defer store.Close()
			time.Sleep(time.Duration(index) * startInterval)
			keys, currentShards := map[string]bool{}, map[uint32]bool{}
			options := client.FollowOptions{Group: fmt.Sprint("depot", index), Prefixes: [][]byte{[]byte(prefix)}, StoreCursors: true, Concurrency: 1, OnError: func(error) {}}
			assert.ErrorIs(b, store.Follow(ctx, options, func(_ context.Context, batch *client.Batch) error {
				for _, change := range batch.Changes {
					if !keys[string(change.Key)] {
						keys[string(change.Key)] = true
						missingKeyCount.Add(-1)
					}
				}
				if batch.CaughtUp && !currentShards[batch.Shard] {
					if currentShards[batch.Shard] = true; len(currentShards) == shardCount {
						currentGroupCount.Add(1)
					}
				}
				return nil
			}), context.Canceled)
		})
	}
	require.Eventually(b, func() bool { return currentGroupCount.Load() == int64(groupCount) }, timeout, 20*time.Millisecond)
	duration := time.Since(startedAt)
	stopWrites()
	writers.Wait()
	require.Eventually(b, func() bool { return missingKeyCount.Load() == 0 }, timeout, 20*time.Millisecond)
	return duration
}
