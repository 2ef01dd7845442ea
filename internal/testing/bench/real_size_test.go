package bench

import (
	"bytes"
	"context"
	"errors"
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

// failingConnectStore fails the first connection of a consumer.
type failingConnectStore struct {
	*memoryStore
	connectCount int
}

func (s *failingConnectStore) Connect(options ConnectOptions) (Connection, error) {
	if options.OnStreamEnd != nil {
		if s.connectCount++; s.connectCount == 1 {
			return nil, errors.New("injected failure")
		}
	}
	return s.memoryStore, nil
}

func TestStepsRunInTheGivenOrderAfterAFailureOfOneWorker(t *testing.T) {
	t.Parallel()
	store, results := &memoryStore{}, make([]*Result, 2)
	drivers := []Driver{func(context.Context, ClusterSpec) (Store, error) {
		return &failingConnectStore{memoryStore: store}, nil
	}, store.open}
	var workers errgroup.Group
	for index := range results {
		options := newTestOptions(t, "real-size", "--rate=50", "--steps=steady,all-shards,capacity", "--capacity-rates=60")
		options.WorkerIndex, options.WorkerCount = index, len(results)
		workers.Go(func() (err error) {
			results[index], err = Run(t.Context(), options, drivers[index])
			return err
		})
	}
	require.NoError(t, workers.Wait())
	listPhaseNames := func(result *Result) (names []string) {
		for _, phase := range result.Phases {
			names = append(names, phase.Name)
		}
		return names
	}
	require.Equal(t, []string{livePhaseName, "all-shards", "capacity 60"}, listPhaseNames(results[0]))
	require.Equal(t, []string{livePhaseName, "steady", "all-shards", "capacity 60"}, listPhaseNames(results[1]))
	merged, err := Merge(results)
	require.NoError(t, err)
	require.ElementsMatch(t, listPhaseNames(results[1]), listPhaseNames(merged))
	require.Equal(t, []StepFailure{{"steady", 0, "injected failure"}}, merged.StepFailures)
	require.Contains(t, merged.Failures, "steady, worker 0: injected failure")
	require.False(t, merged.Passed)
	require.Empty(t, merged.Violations)
	require.NotZero(t, merged.VerifiedCopyCount)
}

func TestFailedStepMissesOnlyItsOwnTargets(t *testing.T) {
	result, err := summarizeMeasurement(&Measurement{Setup: Setup{Workload: "real-size", ShardCount: fullShardCount}, Totals: Totals{
		StepFailures: []StepFailure{{Step: "all-shards"}}, Details: map[string]float64{"all_shards_seconds": 1, "storm_seconds": 1},
	}})
	require.NoError(t, err)
	require.Equal(t, []Target{{"all_shards_seconds", "<=", 15, 1, "", false, false}, {"storm_seconds", "<=", 120, 1, "", true, false}}, result.Targets)
}

func TestLoadingWriteOfOverAMinuteFailsTheRun(t *testing.T) {
	for seconds, isPassed := range map[float64]bool{59: true, 61: false} {
		result, err := summarizeMeasurement(&Measurement{Setup: Setup{Workload: "real-size"}, Totals: Totals{Details: map[string]float64{slowestLoadingWriteDetail: seconds}}})
		require.NoError(t, err)
		require.Equal(t, isPassed, result.Passed)
	}
}

func TestFoundRootsAreNeverNewerThanRequested(t *testing.T) {
	var history []recordedRoots
	for index := range uint32(3) {
		history = append(history, recordedRoots{shardRoots{index: {}}, 100 + 10*uint64(index)})
	}
	for writeCount, expectedIndex := range map[uint64]int{100: 0, 109: 0, 110: 1, 119: 1, 500: 2} {
		require.Equal(t, history[expectedIndex].roots, findRootsBefore(history, writeCount))
	}
}
