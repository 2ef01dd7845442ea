//go:build simulation

package simulation

import (
	"crypto/rand"
	"fmt"
	"regexp"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/node/server"
	"github.com/fourwinds-freight/rootdiff/internal/testing/knownbug"
)

func readGauge(t *testing.T, metrics []byte, name string) float64 {
	match := regexp.MustCompile(`(?m)^` + name + ` (\S+)`).FindSubmatch(metrics)
	require.NotNil(t, match, name)
	value, err := strconv.ParseFloat(string(match[1]), 64)
	require.NoError(t, err)
	return value
}

func TestPastReadsStayWithinTheClientBudget(t *testing.T) {
	RunTest(t, Options{}, func(t *testing.T) {
		cluster := StartCluster(t, Config{NodeCount: 1, ShardCount: 1, ReplicaCount: 1,
			ConfigureNode: func(_ int, config *server.Config) { config.MemoryLimitBytes = 128 << 20 }})
		store, key, value := cluster.NewClient(), []byte("large"), make([]byte, 1<<20)
		rand.Read(value)
		_, err := store.Put(t.Context(), key, value)
		require.NoError(t, err)
		time.Sleep(5 * time.Second)
		at := time.Now().Add(-2 * time.Second)
		_, err = store.GetAt(t.Context(), key, at)
		require.NoError(t, err)

		// The delay keeps the responses behind the window of flow control.
		cluster.GetNetwork().SetDelay(0, 20*time.Millisecond)
		var readers sync.WaitGroup
		defer readers.Wait()
		for range 64 {
			readers.Go(func() { _, _ = store.GetAt(t.Context(), key, at) }) // The node may close the connection.
		}
		var violation error
		for attempt := 0; attempt < 20 && violation == nil; attempt++ {
			metrics, err := cluster.FetchPath(t.Context(), 0, "/metrics")
			require.NoError(t, err)
			if used, limit := readGauge(t, metrics, "rootdiff_client_memory_bytes"), readGauge(t, metrics, "rootdiff_client_memory_limit_bytes"); used > 1.5*limit {
				violation = fmt.Errorf("the node holds %.0f bytes for clients, limit is %.0f", used, limit)
			}
		}
		knownbug.ExpectFailure(t, "rights-6", violation)
	})
}
