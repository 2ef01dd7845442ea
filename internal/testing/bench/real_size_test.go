package bench

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/fourwinds-freight/rootdiff/client"
)

func TestWrongDiffsOfRealSizeAreViolations(t *testing.T) {
	dropChange := func(batch *client.Batch, index int) { batch.Changes = slices.Delete(batch.Changes, index, index+1) }
	for name, test := range map[string]struct {
		step    string
		kind    client.ChangeKind
		corrupt func(*client.Batch, int)
	}{
		"missing update": {"one-shard", client.ChangeUpdate, dropChange},
		"missing delete": {"all-shards", client.ChangeDelete, dropChange},
		"missing record": {"snapshot", client.ChangeAdd, dropChange},
		"wrong kind":     {"one-shard", client.ChangeUpdate, func(batch *client.Batch, index int) { batch.Changes[index].Kind = client.ChangeAdd }},
		"wrong value":    {"different-roots", client.ChangeUpdate, func(batch *client.Batch, index int) { batch.Changes[index].Value = batch.Changes[index].OldValue }},
		"wrong old value": {"old-values", client.ChangeUpdate, func(batch *client.Batch, index int) {
			batch.Changes[index].OldValue = bytes.ToUpper(batch.Changes[index].OldValue)
		}},
		"wrong order": {"snapshot", client.ChangeAdd, func(batch *client.Batch, _ int) { slices.Reverse(batch.Changes) }},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			store := &memoryStore{corruptBatch: corruptChangeOnce(test.kind, test.corrupt)}
			result := runOnMemoryStore(t, store, newTestOptions(t, "real-size", "--steps", test.step))
			require.True(t, result.Completed, result.Failures)
			require.Regexp(t, "is wrong in the key range|out of order", strings.Join(result.Violations, "\n"))
		})
	}
}

func TestWorkersOfRealSizeAddUp(t *testing.T) {
	t.Parallel()
	const recordCount = 2000
	store, results := &memoryStore{}, make([]*Result, 2)
	var workers errgroup.Group
	for index := range results {
		options := newTestOptions(t, "real-size", "--records=2000", "--rate=50", "--steps=one-shard,fleet-snapshot,steady")
		options.WorkerIndex, options.WorkerCount = index, len(results)
		workers.Go(func() (err error) {
			results[index], err = Run(t.Context(), options, store.open)
			return err
		})
	}
	require.NoError(t, workers.Wait())
	merged, err := Merge(results)
	require.NoError(t, err)
	require.True(t, merged.Completed, merged.Failures)
	require.Empty(t, merged.Violations)
	require.NotZero(t, merged.VerifiedDiffCount)
	require.InEpsilon(t, recordCount, merged.Details["fleet_snapshot_key_count"], 0.2)
}
