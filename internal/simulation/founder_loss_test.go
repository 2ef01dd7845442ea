//go:build simulation

package simulation

import (
	"bytes"
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
)

// founderIndex is the first --join node of node 0, which passes the init request to it.
const founderIndex = 1

func TestMetadataSurvivesTheFoundersDiskOnceTheShardsArePlaced(t *testing.T) {
	RunTest(t, Options{SeedCount: 1}, func(t *testing.T) {
		cluster := startNodes(t, Config{NodeCount: 3})
		cluster.GetNetwork().SetDelay(founderIndex, 50*time.Millisecond)
		go func() { _ = cluster.initializeCluster() }() // The founder is killed during the call.
		hasPlacedShards := func() bool {
			log, err := cluster.ReadLog(founderIndex)
			require.NoError(t, err)
			return bytes.Contains(log, []byte("placed the shards"))
		}
		for startedAt := time.Now(); !hasPlacedShards(); time.Sleep(5 * time.Millisecond) {
			require.Less(t, time.Since(startedAt), time.Minute, "no shard was placed")
		}
		cluster.Kill(founderIndex)
		require.NoError(t, cluster.GetDisk(founderIndex).Erase())
		require.NoError(t, cluster.Restart(founderIndex))
		time.Sleep(time.Minute)

		connection, err := cluster.DialNode(2)
		require.NoError(t, err)
		defer connection.Close()
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		// Only a metadata leader answers this request.
		_, err = rootdiffv1.NewAdminClient(connection).ListConsumers(ctx, &rootdiffv1.ListConsumersRequest{})
		require.NoError(t, err)
	})
}
