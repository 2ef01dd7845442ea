//go:build simulation

package simulation

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
)

// TestFollowerCopyEqualsTheWrites is the pattern of a workload with its own validator.
func TestFollowerCopyEqualsTheWrites(t *testing.T) {
	RunTest(t, Options{SeedCount: 2}, func(t *testing.T) {
		cluster := StartCluster(t, Config{})
		var mutex sync.Mutex
		expected, copied := map[string]string{}, map[string]string{}
		follower := cluster.StartClientProcess(func(config client.Config) {
			store, err := client.New(config)
			require.NoError(t, err)
			t.Errorf("Follow ended: %v", store.Follow(context.Background(), client.FollowOptions{}, func(_ context.Context, batch *client.Batch) error {
				mutex.Lock()
				defer mutex.Unlock()
				for _, change := range batch.Changes {
					copied[string(change.Key)] = string(change.Value)
				}
				return nil
			}))
		})
		ctx, stopWriter := context.WithCancel(t.Context())
		var writer sync.WaitGroup
		writer.Go(func() {
			store := cluster.NewClient()
			for count := 0; wait.Sleep(ctx, 20*time.Millisecond); count++ {
				key, value := fmt.Sprint("key", rand.IntN(500)), fmt.Sprint(count)
				writeContext, cancel := context.WithTimeout(t.Context(), 5*time.Minute) // It outlasts every fault.
				_, err := store.Put(writeContext, []byte(key), []byte(value))
				cancel()
				assert.NoError(t, err)
				expected[key] = value
			}
		})

		cluster.InjectFaults(time.Minute, "kill", "pause", "partition", "power_loss", "cluster_power_loss", "empty_disk", "clock_jump", "drain_node")
		stopWriter()
		writer.Wait()
		time.Sleep(2 * time.Second)
		follower.Kill()
		require.NotEmpty(t, expected)
		assert.Equal(t, expected, copied)
	})
}
