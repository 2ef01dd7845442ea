//go:build cluster

package operations

import (
	"context"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/tools/localcluster"
	"github.com/fourwinds-freight/rootdiff/internal/tools/localcluster/clustertest"
)

// fencedSink follows the rules of FollowOptions.FencedSink.
type fencedSink struct {
	mutex       sync.Mutex
	rows        map[string]fencedRow
	minVersions map[uint32]uint64
}

type fencedRow struct {
	shard   uint32
	version uint64
	change  client.Change
}

func (s *fencedSink) applyBatch(batch *client.Batch) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, change := range batch.Changes {
		if batch.Version >= s.rows[string(change.Key)].version {
			s.rows[string(change.Key)] = fencedRow{batch.Shard, batch.Version, change}
		}
	}
	if batch.SnapshotEnd {
		s.minVersions[batch.Shard] = max(s.minVersions[batch.Shard], batch.Version)
	}
}

func (s *fencedSink) getContents() map[string]string {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	contents := map[string]string{}
	for key, row := range s.rows {
		if row.change.Kind != client.ChangeDelete && row.version >= s.minVersions[row.shard] {
			contents[key] = string(row.change.Value)
		}
	}
	return contents
}

func TestMemberThatStartsAfterARestoreClearsTheRemovedShards(t *testing.T) {
	original := startCluster(t, localcluster.Config{ShardCount: 4})
	sink := &fencedSink{rows: map[string]fencedRow{}, minVersions: map[uint32]uint64{}}
	var batches []*client.Batch
	follow := func(c *cluster, expected map[string]string) {
		var assignedShards []uint32
		options := client.FollowOptions{Group: "dock", StoreCursors: true, FencedSink: true, AllowResnapshot: true,
			OnAssign: func(shards []uint32) { assignedShards = shards }}
		defer c.startFollower(options, func(_ context.Context, batch *client.Batch) error {
			assert.Contains(t, assignedShards, batch.Shard)
			batches = append(batches, batch)
			sink.applyBatch(batch)
			return nil
		})()
		c.waitUntil(func(collect *assert.CollectT) { assert.Equal(collect, expected, sink.getContents()) })
	}
	contents := map[string]string{}
	putRecords := func(recordCount int, value string) {
		store := original.newClient()
		for index := range recordCount {
			contents[fmt.Sprint(index)] = value
			_, err := store.Put(original.newContext(), fmt.Append(nil, index), []byte(value))
			require.NoError(t, err)
		}
	}
	putRecords(16, "saved")
	saved, directory := maps.Clone(contents), filepath.Join(t.TempDir(), "backup")
	original.requireExitCode(0, "backup", "create", directory)
	putRecords(48, "lost")
	follow(original, contents)
	lateBatches := slices.Clone(batches)

	// No member runs in the first of two restored clusters.
	var restored *cluster
	for range 2 {
		restored = &cluster{clustertest.Start(t, localcluster.Config{NodeCount: 1, ShardCount: 2}), t}
		restored.requireExitCode(0, "backup", "restore", directory)
		directory = filepath.Join(t.TempDir(), "backup")
		restored.requireExitCode(0, "backup", "create", directory)
	}
	follow(restored, saved)
	for _, batch := range lateBatches {
		sink.applyBatch(batch)
	}
	require.Equal(t, saved, sink.getContents())

	options := client.FollowOptions{Group: "dock", StoreCursors: true, FencedSink: true, AllowResnapshot: true}
	require.NoError(t, restored.newClient().Follow(restored.newContext(), options, func(_ context.Context, batch *client.Batch) error {
		assert.Less(t, batch.Shard, uint32(2), "a vacated shard is cleared once")
		return client.StopFollow(nil)
	}))
}
