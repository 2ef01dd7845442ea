package client_test

import (
	"context"
	"maps"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/tools/localcluster"
	"github.com/fourwinds-freight/rootdiff/internal/tools/localcluster/clustertest"
	"github.com/fourwinds-freight/rootdiff/mirror"
)

func TestHandlerOwnsRangePages(t *testing.T) {
	t.Parallel()
	store, expected := startSingleShard(t), generateRecords("k", 20_000, generateParcel)
	store.putRecords(t, expected)
	var pages []*client.RangePage
	require.NoError(t, store.ReadRanges(t.Context(), client.RangeOptions{Ranges: []client.KeyRange{{}}}, func(page *client.RangePage) error {
		pages = append(pages, page)
		return nil
	}))
	require.Greater(t, len(pages), 1)
	actual := map[string]string{}
	for _, page := range pages {
		for _, record := range page.Records {
			actual[string(record.Key)] = string(record.Value)
		}
	}
	require.True(t, maps.Equal(expected, actual), "the retained pages differ from the stored records")
}

func TestMirrorStartsAnewWithFewerShards(t *testing.T) {
	t.Parallel()
	var copied mirror.Mirror
	records := generateRecords("k", 50, generateParcel)
	followToCurrentRoots := func(store *singleShard) {
		store.putRecords(t, records)
		roots, err := store.ListShards(t.Context())
		require.NoError(t, err)
		ctx, cancel := context.WithCancel(t.Context())
		result := make(chan error)
		go func() { result <- copied.Follow(ctx, store.Client) }()
		for _, root := range roots {
			assert.Eventually(t, func() bool { return copied.GetStates()[root.Shard].Root == root.Root }, time.Minute, time.Millisecond)
		}
		cancel()
		require.ErrorIs(t, <-result, context.Canceled)
	}
	original, err := client.New(client.Config{Endpoints: clustertest.Start(t, localcluster.Config{NodeCount: 1, ShardCount: 2}).Endpoints()})
	require.NoError(t, err)
	followToCurrentRoots(&singleShard{Client: original})
	require.NoError(t, original.Close())
	for key := range records {
		_, err := copied.Get(0, []byte(key))
		require.NotErrorIs(t, err, client.ErrNotFound)
	}
	followToCurrentRoots(startSingleShard(t))
	require.Len(t, copied.GetStates(), 1)
}

func requireBoundedChanges(t *testing.T, changes []client.Change) {
	byteCount := 0
	for _, change := range changes {
		byteCount += len(change.Key) + len(change.Value) + len(change.OldValue)
	}
	require.True(t, byteCount <= 2<<20 || len(changes) == 1, "%d changes have %d bytes", len(changes), byteCount)
}

func TestRangePagesAndReconciledBatchesAreBounded(t *testing.T) {
	t.Parallel()
	store, expected, outdated := startSingleShard(t), map[string]string{}, map[string]string{}
	var ranges []client.KeyRange
	for _, key := range []string{"a", "b", "c", "d", "e"} {
		expected[key+"1"], outdated[key+"1"] = strings.Repeat("n", 900<<10), strings.Repeat("o", 900<<10)
		ranges = append(ranges, client.KeyRange{AfterKey: []byte(key), EndKey: []byte(key + "2")})
	}
	store.putRecords(t, expected)
	t.Run("ReadRanges", func(t *testing.T) {
		recordCount := 0
		require.NoError(t, store.ReadRanges(t.Context(), client.RangeOptions{Ranges: ranges}, func(page *client.RangePage) error {
			requireBoundedChanges(t, page.Records)
			recordCount += len(page.Records)
			return nil
		}))
		require.Len(t, expected, recordCount)
	})
	t.Run("Follow", func(t *testing.T) {
		copied := newDatabaseCopy(t, outdated)
		require.NoError(t, store.Follow(t.Context(), client.FollowOptions{ReadCopy: copied.readRecords, OldValues: true}, func(ctx context.Context, batch *client.Batch) error {
			requireBoundedChanges(t, batch.Changes)
			if batch.CaughtUp {
				return client.StopFollow(nil)
			}
			return copied.applyBatch(ctx, batch)
		}))
		require.True(t, maps.Equal(expected, copied.records), "the copy differs from the stored records")
	})
}
