//go:build simulation

package simulation

import (
	"context"
	"crypto/tls"
	"fmt"
	"math/rand/v2"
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
)

// dialAsAdministrator completes the TLS handshake itself, so that one client is accepted by clusters with different authorities.
func (c *Cluster) dialAsAdministrator(ctx context.Context, address string) (net.Conn, error) {
	connection, err := c.clientsHost.Dial(ctx, address)
	if err != nil {
		return nil, err
	}
	config := c.GetAdministratorTLS()
	config.ServerName, config.NextProtos = nodeHost, []string{"h2"}
	return tls.Client(connection, config), nil
}

// Two clusters have the same addresses. While one has faults, the new connections of its clients often reach the other.
func TestClientsNeverUseAnotherClusterAtTheirAddresses(t *testing.T) {
	RunTest(t, Options{SeedCount: 1}, func(t *testing.T) {
		own, foreign := StartCluster(t, Config{NodeCount: 3}), StartCluster(t, Config{NodeCount: 3})
		var isReused atomic.Bool
		var foreignDialCount atomic.Int64
		newClient := func(clusterID client.ClusterID) *client.Client {
			store, err := client.New(client.Config{Endpoints: own.GetClientConfig().Endpoints, ClusterID: clusterID, Timeout: 5 * time.Minute,
				Dial: func(ctx context.Context, address string) (net.Conn, error) {
					if isReused.Load() && rand.IntN(2) == 0 {
						foreignDialCount.Add(1)
						connection, err := foreign.dialAsAdministrator(ctx, address)
						if err == nil {
							time.AfterFunc(time.Second, func() { _ = connection.Close() }) // The address returns to its cluster.
						}
						return connection, err
					}
					return own.dialAsAdministrator(ctx, address)
				}})
			require.NoError(t, err)
			return store
		}
		running := newClient(client.ClusterID{})
		topology, err := running.GetTopology(t.Context())
		require.NoError(t, err)
		isReused.Store(true)

		ctx, stopClients := context.WithCancel(t.Context())
		var clients sync.WaitGroup
		clients.Go(func() {
			options := client.FollowOptions{Group: "dock", OnError: func(error) {}}
			assert.ErrorIs(t, running.Follow(ctx, options, func(context.Context, *client.Batch) error { return nil }), context.Canceled)
		})
		writeCount := 0
		clients.Go(func() {
			for wait.Sleep(ctx, 200*time.Millisecond) {
				started := newClient(client.ClusterID(topology.ClusterId))
				for _, store := range []*client.Client{running, started} {
					_, err := store.Put(t.Context(), fmt.Append(nil, writeCount), nil)
					assert.NoError(t, err)
					writeCount++
				}
				assert.NoError(t, started.Close())
			}
		})
		own.InjectFaults(40*time.Second, "kill", "cluster_restart", "client_partition", "empty_disk")
		stopClients()
		clients.Wait()

		require.NotZero(t, foreignDialCount.Load())
		for cluster, expectedCount := range map[*Cluster]int{own: writeCount, foreign: 0} {
			actualCount := 0
			for _, err := range cluster.NewClient().Scan(t.Context(), client.ScanOptions{}) {
				require.NoError(t, err)
				actualCount++
			}
			assert.Equal(t, expectedCount, actualCount)
		}
		foreign.CallAdmin(func(ctx context.Context, admin rootdiffv1.AdminClient) error {
			response, err := admin.ListConsumers(ctx, &rootdiffv1.ListConsumersRequest{})
			assert.Empty(t, response.GetConsumers())
			return err
		})
	})
}
