package gateway_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/security/auth"
	"github.com/fourwinds-freight/rootdiff/internal/tools/localcluster"
	"github.com/fourwinds-freight/rootdiff/internal/tools/localcluster/clustertest"
)

// A restored cluster can learn the shards that it must clear only from Last-Event-ID.
func TestEventIDOfManyShardsNamesTheShardsThatARestoreRemoves(t *testing.T) {
	startGateway := func(shardCount int) *fixture {
		cluster := clustertest.Start(t, localcluster.Config{NodeCount: 1, ShardCount: shardCount})
		embedded, err := client.New(client.Config{Endpoints: cluster.Endpoints()})
		require.NoError(t, err)
		t.Cleanup(func() { _ = embedded.Close() })
		return newFixture(t, embedded, auth.Principal{Name: "dock", Rights: auth.Read, Prefixes: [][]byte{[]byte("parcel/")}})
	}
	readSnapshots := func(f *fixture, lastEventID string, count int) (eventID string, shards []string) {
		stream := f.send("GET /v1/follow?prefix=parcel/&allow_resnapshot=true", "", "Last-Event-ID", lastEventID)
		defer stream.closeBody()
		for range count {
			var batch object
			eventID, batch = stream.readEvent("")
			require.Equal(t, true, batch["snapshot_begin"])
			shards = append(shards, fmt.Sprint(batch["shard"]))
		}
		return eventID, shards
	}
	listShards := func(start, end int) (shards []string) {
		for shard := start; shard < end; shard++ {
			shards = append(shards, fmt.Sprint(shard))
		}
		return shards
	}
	const restoredShardCount = 2
	restored := startGateway(restoredShardCount)
	for _, shardCount := range []int{eventShardCount, 6} {
		original := startGateway(shardCount)
		originalID, _ := readSnapshots(original, "", shardCount)
		// The connection ends after the first removed shard.
		interruptedID, _ := readSnapshots(restored, originalID, 1)
		for _, eventID := range []string{originalID, interruptedID} {
			_, shards := readSnapshots(restored, eventID, 1)
			require.Equal(t, listShards(restoredShardCount, restoredShardCount+1), shards)
			_, shards = readSnapshots(restored, eventID, shardCount)
			require.ElementsMatch(t, listShards(0, shardCount), shards)
		}
		// Neither the ID of an earlier release nor an invalid one clears a shard.
		for _, eventID := range []string{"several-shards", fmt.Sprintf("several-shards:%032d:4097", 0)} {
			_, shards := readSnapshots(restored, eventID, restoredShardCount)
			require.ElementsMatch(t, listShards(0, restoredShardCount), shards)
		}
	}
}
