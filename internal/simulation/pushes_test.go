//go:build simulation

package simulation

import (
	"context"
	"fmt"
	"math/rand/v2"
	"regexp"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
)

// sumMetrics adds up the metrics of all nodes whose names match pattern.
func sumMetrics(t *testing.T, cluster *Cluster, pattern string) (sum float64) {
	for index := range cluster.ListNodes() {
		text, err := cluster.FetchPath(t.Context(), index, "/metrics")
		require.NoError(t, err)
		for _, match := range regexp.MustCompile(`(?m)^rootdiff_`+pattern+` (\S+)$`).FindAllSubmatch(text, -1) {
			value, err := strconv.ParseFloat(string(match[1]), 64)
			require.NoError(t, err)
			sum += value
		}
	}
	return sum
}

// A follower of a prefix on every shard must not answer a stall with a page per shard, or with repeated joins.
func TestStallsCostAPrefixFollowerAtMostOneJoinPerShard(t *testing.T) {
	const shardCount, nodeCount = 20, 4
	RunTest(t, Options{SeedCount: 2}, func(t *testing.T) {
		cluster := StartCluster(t, Config{ShardCount: shardCount, NodeCount: nodeCount})
		var mutex sync.Mutex
		expected, copied := map[string]string{}, map[string]string{}
		follower := cluster.StartClientProcess(func(config client.Config) {
			store, err := client.New(config)
			require.NoError(t, err)
			t.Errorf("Follow ended: %v", store.Follow(context.Background(), client.FollowOptions{Prefixes: [][]byte{[]byte("dock/")}}, func(_ context.Context, batch *client.Batch) error {
				mutex.Lock()
				defer mutex.Unlock()
				for _, change := range batch.Changes {
					copied[string(change.Key)] = string(change.Value)
				}
				return nil
			}))
		})
		time.Sleep(2 * time.Second)
		require.EqualValues(t, shardCount, sumMetrics(t, cluster, "push_subscriptions"), "before the first write")
		ctx, stopWriter := context.WithCancel(t.Context())
		var writer sync.WaitGroup
		writer.Go(func() {
			store := cluster.NewClient()
			for count := 0; wait.Sleep(ctx, 10*time.Millisecond); count++ {
				key, value := fmt.Sprint([]string{"dock/", "parcel/"}[count%2], rand.IntN(500)), fmt.Sprint(count)
				_, err := store.Put(t.Context(), []byte(key), []byte(value))
				if assert.NoError(t, err); count%2 == 0 {
					expected[key] = value
				}
			}
		})
		time.Sleep(5 * time.Second)

		for _, stall := range []struct {
			duration     time.Duration
			isOfFollower bool
			maxJoinCount float64
		}{{700 * time.Millisecond, false, shardCount / 2}, {3 * time.Second, false, shardCount}, {3 * time.Second, true, 0}, {7 * time.Second, true, shardCount}} {
			joinCount, pageCount := sumMetrics(t, cluster, "push_joins_total"), sumMetrics(t, cluster, "diff_(?:live|bulk)_pages_total")
			if stall.isOfFollower {
				follower.Pause()
				time.Sleep(stall.duration)
				follower.Resume()
			} else {
				for index := range nodeCount {
					require.NoError(t, cluster.Pause(index))
				}
				time.Sleep(stall.duration)
				for index := range nodeCount {
					require.NoError(t, cluster.Resume(index))
				}
			}
			time.Sleep(5 * time.Second)
			assert.LessOrEqual(t, sumMetrics(t, cluster, "push_joins_total")-joinCount, stall.maxJoinCount, "joins after %+v", stall)
			// The probe of a silent node is a page.
			assert.LessOrEqual(t, sumMetrics(t, cluster, "diff_(?:live|bulk)_pages_total")-pageCount, float64(2*nodeCount), "pages after %+v", stall)
			assert.EqualValues(t, shardCount, sumMetrics(t, cluster, "push_subscriptions"), "after %+v", stall)
		}
		stopWriter()
		writer.Wait()
		time.Sleep(2 * time.Second)
		follower.Kill()
		assert.Equal(t, expected, copied)
	})
}
