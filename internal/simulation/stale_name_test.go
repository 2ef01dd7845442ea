//go:build simulation

package simulation

import (
	"context"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
	"github.com/fourwinds-freight/rootdiff/internal/node/server"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/rpc"
)

// All nodes restart with each other's IP addresses, and for a while their names lead to the old ones. The connections of that
// time work, and nothing else ends them.
func TestConnectionsToTheWrongNodeAreReplaced(t *testing.T) {
	RunTest(t, Options{SeedCount: 2}, func(t *testing.T) {
		const nodeCount = 4
		var staleTargets atomic.Pointer[map[string]string]
		staleTargets.Store(&map[string]string{})
		resolveStale := func(dial rpc.Dialer) rpc.Dialer {
			return func(ctx context.Context, address string) (net.Conn, error) {
				if target, isStale := (*staleTargets.Load())[address]; isStale {
					address = target
				}
				return dial(ctx, address)
			}
		}
		c := StartCluster(t, Config{NodeCount: nodeCount, ShardCount: 8, ConfigureNode: func(_ int, config *server.Config) {
			config.Environment.Dial = resolveStale(config.Environment.Dial)
		}})
		config := c.GetClientConfig()
		config.Dial, config.Timeout = resolveStale(config.Dial), 5*time.Minute
		store, err := client.New(config)
		require.NoError(t, err)
		defer store.Close()

		ctx, stopLoad := context.WithCancel(t.Context())
		var load sync.WaitGroup
		var writeCount, deliveryCount atomic.Int64
		load.Go(func() {
			assert.ErrorIs(t, store.Follow(ctx, client.FollowOptions{OnError: func(error) {}}, func(_ context.Context, batch *client.Batch) error {
				deliveryCount.Add(int64(len(batch.Changes)))
				return nil
			}), context.Canceled)
		})
		const writerCount = 16
		var writers sync.WaitGroup
		writeContext, stopWrites := context.WithCancel(ctx)
		for writer := range writerCount {
			writers.Go(func() {
				for index := 0; wait.Sleep(writeContext, 200*time.Millisecond); index++ {
					_, err := store.Put(ctx, fmt.Append(nil, writer, "/", index), nil)
					assert.NoError(t, err)
					writeCount.Add(1)
				}
			})
		}
		time.Sleep(2 * time.Second)

		targets := map[string]string{}
		for index := range nodeCount {
			targets[c.getNode(index).GRPCAddress] = c.getNode((index + 1) % nodeCount).GRPCAddress
			c.Kill(index)
		}
		staleTargets.Store(&targets)
		for index := range nodeCount {
			require.NoError(t, c.Restart(index))
		}
		time.Sleep(10 * time.Second)
		staleTargets.Store(&map[string]string{})
		time.Sleep(5 * time.Second)

		stopWrites()
		stoppedAt := time.Now()
		writers.Wait()
		assert.Less(t, time.Since(stoppedAt), time.Second, "a write still waited")
		time.Sleep(2 * time.Second)
		assert.Equal(t, writeCount.Load(), deliveryCount.Load())
		for index := range nodeCount {
			connection, err := c.DialNode(index)
			require.NoError(t, err)
			status, err := rootdiffv1.NewAdminClient(connection).Status(ctx, &rootdiffv1.StatusRequest{})
			if assert.NoError(t, err) {
				assert.True(t, status.IsHealthy, "through node %d: %v", index+1, status.Problems)
			}
			_, err = rootdiffv1.NewAdminClient(connection).ListConsumers(ctx, &rootdiffv1.ListConsumersRequest{})
			assert.NoError(t, err, "node %d forwards that to the metadata leader", index+1)
			require.NoError(t, connection.Close())
		}
		stopLoad()
		load.Wait()
	})
}
