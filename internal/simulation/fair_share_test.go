//go:build simulation

package simulation

import (
	"bytes"
	"context"
	"fmt"
	"regexp"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
	"github.com/fourwinds-freight/rootdiff/tree"
)

// Each bulk write has the previous one as its condition, so none may be lost, repeated or reordered by its wait for a turn.
func TestBulkTokenKeepsItsOrderBesideALightOne(t *testing.T) {
	RunTest(t, Options{SeedCount: 1}, func(t *testing.T) {
		cluster := StartCluster(t, Config{})
		newTokenClient := func(name string) *client.Client {
			config := cluster.GetClientConfig()
			cluster.CallAdmin(func(ctx context.Context, admin rootdiffv1.AdminClient) error {
				response, err := admin.CreateToken(ctx, &rootdiffv1.CreateTokenRequest{Name: name, Rights: []string{"write"}})
				config.Token = response.GetSecret()
				time.Sleep(time.Duration(response.GetRemainingWaitMs()) * time.Millisecond)
				return err
			})
			config.TLS.Certificates, config.Timeout = nil, 5*time.Minute
			store, err := client.New(config)
			require.NoError(t, err)
			return store
		}
		light, heavy := newTokenClient("scanners"), newTokenClient("backfill")
		ctx, stopWriters := context.WithCancel(t.Context())
		var writers sync.WaitGroup
		writers.Go(func() {
			for wait.Sleep(ctx, 200*time.Millisecond) {
				_, err := light.Put(t.Context(), []byte("light"), nil)
				assert.NoError(t, err)
			}
		})
		writers.Go(func() {
			for count, condition := 0, client.IfAbsent(); wait.Sleep(ctx, time.Second); {
				for range 8 {
					count++
					value := fmt.Append(bytes.Repeat([]byte{' '}, 100<<10), count)
					assert.NoError(t, heavy.PutAsync(t.Context(), []byte("bulk"), value, nil, condition))
					condition = client.IfValueHash(tree.HashValue(value))
				}
				assert.NoError(t, heavy.Flush(t.Context()))
			}
		})
		cluster.InjectFaults(15*time.Second, "kill", "pause", "partition")
		time.Sleep(3 * time.Second)
		stopWriters()
		writers.Wait()
		var metrics []byte
		for index := range cluster.ListNodes() {
			body, err := cluster.FetchPath(t.Context(), index, "/metrics")
			require.NoError(t, err)
			metrics = append(metrics, body...)
		}
		assert.True(t, regexp.MustCompile(`(?m)^rootdiff_bulk_write_turns_total [1-9]`).Match(metrics), "no write took a turn")
	})
}
