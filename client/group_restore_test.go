package client_test

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/testing/knownbug"
	"github.com/fourwinds-freight/rootdiff/tree"
)

func TestMemberWithStoredCursorsClearsTheShardsOfAReplacedCluster(t *testing.T) {
	r := startAddressReuse(t, 2)
	store := r.newClient(2)
	var snapshotCounts [2]atomic.Int64
	startFollow(t, store, client.FollowOptions{Group: "dock", StoreCursors: true, AllowResnapshot: true, DeferConfirmation: true}, func(ctx context.Context, batch *client.Batch) error {
		assert.Equal(t, tree.EmptyRoot(), batch.Root)
		err := store.ConfirmCursors(ctx, client.Confirmation{Group: "dock", Cursors: []client.Cursor{batch.Cursor}})
		// The first attempt to clear shard 1 fails.
		if err == nil && batch.SnapshotBegin && snapshotCounts[batch.Shard].Add(1) == 2 && batch.Shard == 1 {
			return assert.AnError
		}
		return err
	})
	waitUntil(t, func() bool { return snapshotCounts[0].Load() == 1 && snapshotCounts[1].Load() == 1 })
	r.switchClusters()
	waitUntil(t, func() bool { return snapshotCounts[0].Load() == 2 })
	require.EqualValues(t, 3, snapshotCounts[1].Load())
}

func TestMemberThatStartsAfterARestoreClearsTheRemovedShards(t *testing.T) {
	r := startAddressReuse(t, 2)
	options := client.FollowOptions{Group: "dock", StoreCursors: true, AllowResnapshot: true}
	var snapshotCounts [2]atomic.Int64
	countSnapshot := func(_ context.Context, batch *client.Batch) error {
		if batch.SnapshotBegin {
			snapshotCounts[batch.Shard].Add(1)
		}
		return nil
	}
	stop := startFollow(t, r.newClient(2), options, countSnapshot)
	waitUntil(t, func() bool { return snapshotCounts[0].Load() == 1 && snapshotCounts[1].Load() == 1 })
	stop()
	r.switchClusters()
	startFollow(t, r.newClient(2), options, countSnapshot)
	waitUntil(t, func() bool { return snapshotCounts[0].Load() == 2 })
	var violation error
	if snapshotCounts[1].Load() == 1 {
		violation = errors.New("the copy keeps the keys of shard 1")
	}
	knownbug.ExpectFailure(t, "cons-7", violation)
}

func TestLateBatchOfAReplacedClusterIsRepaired(t *testing.T) {
	t.Parallel()
	for name, originalShardCount := range map[string]int{"same shard count": 1, "other shard count": 2} {
		t.Run(name, func(t *testing.T) {
			r := startAddressReuse(t, originalShardCount)
			store := r.newClient(2)
			_, err := store.Put(t.Context(), []byte("parcel"), nil)
			require.NoError(t, err)
			var isPaused, hasSnapshot, hasLateKey, isApplied atomic.Bool
			applyBatch := func(_ context.Context, batch *client.Batch) error {
				if len(batch.Changes) > 0 {
					isPaused.Store(true)
					for !hasSnapshot.Load() && t.Context().Err() == nil {
						time.Sleep(5 * time.Millisecond)
					}
					hasLateKey.Store(true)
					isApplied.Store(true)
				} else if batch.SnapshotBegin && batch.Shard == 0 && isPaused.Load() {
					hasLateKey.Store(false)
					hasSnapshot.Store(true)
				}
				return nil
			}
			options := client.FollowOptions{Group: "dock", StoreCursors: true, AllowResnapshot: true, Concurrency: 1}
			startFollow(t, store, options, applyBatch)
			waitUntil(t, isPaused.Load)
			r.switchClusters()
			startFollow(t, r.newClient(2), options, applyBatch)
			waitUntil(t, func() bool { return isApplied.Load() && !hasLateKey.Load() })
		})
	}
}
