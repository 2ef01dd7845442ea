package bench

import (
	"encoding/json"
	"errors"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/spf13/pflag"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
)

func newTestOptions(t *testing.T, workload string, arguments ...string) Options {
	options := Options{Workload: workload}
	flags := pflag.NewFlagSet("", pflag.ContinueOnError)
	options.AddFlags(flags)
	defaults := strings.Fields("--records 1000 --consumers 20 --writers 2 --rate 1500 --duration 300ms --warm-up 20ms --history-multiple 2")
	require.NoError(t, flags.Parse(append(defaults, arguments...)))
	return options
}

func runOnMemoryStore(t *testing.T, store *memoryStore, options Options) *Result {
	result, err := Run(t.Context(), options, store.open)
	require.NoError(t, err)
	_, err = json.Marshal(result)
	require.NoError(t, err)
	require.NoError(t, result.WriteText(t.Output()))
	return result
}

func TestCorrectStoreHasNoViolation(t *testing.T) {
	for _, commandLine := range []string{
		"peak", "peak --delete-heavy --binary-keys --partitioned-writers --value-size 16", "quiet", "hot-shard --rate 200",
		"catch-up --consumers 3 --records 200", "real-size --hours 6 --writers 1", "large-cluster", "peak --spread-displays --sustained",
	} {
		t.Run(commandLine, func(t *testing.T) {
			t.Parallel()
			words := strings.Fields(commandLine)
			result := runOnMemoryStore(t, &memoryStore{}, newTestOptions(t, words[0], words[1:]...))
			require.Empty(t, result.Violations)
			require.NotZero(t, result.VerifiedCopyCount)
			require.NotZero(t, result.WritesPerSecond)
			require.NotEmpty(t, result.Targets)
		})
	}
}

func TestCPUTimeOfOnlySomeNodesIsNotReported(t *testing.T) {
	var readCount atomic.Int64
	store := &memoryStore{readUsage: func() (Usage, error) {
		return Usage{CPUTime: time.Duration(readCount.Add(1)) * time.Millisecond}, errors.New("one node does not answer")
	}}
	result := runOnMemoryStore(t, store, newTestOptions(t, "quiet"))
	require.Zero(t, result.ServerCPUUsPerWrite)
	require.NotContains(t, result.Details, "idle_server_cores")
}

func TestNodeCountersAcrossARestartAreNotReported(t *testing.T) {
	for _, restartsPerRead := range []int64{0, 1} {
		var readCount atomic.Int64
		store := &memoryStore{
			readUsage: func() (Usage, error) {
				count := readCount.Add(1)
				return Usage{CPUTime: time.Duration(count) * time.Millisecond, RestartCount: count * restartsPerRead}, nil
			},
			readCounters: func() map[string]float64 {
				count := readCount.Add(1)
				return map[string]float64{"proposals": float64(count), RestartCounter: float64(count * restartsPerRead)}
			},
		}
		result := runOnMemoryStore(t, store, newTestOptions(t, "peak"))
		_, hasProposals := result.Details["proposals"]
		require.Equal(t, restartsPerRead == 0, hasProposals)
		require.Equal(t, restartsPerRead == 0, result.ServerCPUUsPerWrite != 0)
	}
}

func TestUnmeasuredTargetsAreLeftOut(t *testing.T) {
	// The store has no doorbells, and the memory of its nodes is unknown.
	phase := &phaseMeasurement{phaseSpec: phaseSpec{IsMain: true}, WorstShardP99Ms: 500}
	measurement := &Measurement{Setup: Setup{Workload: "peak", CacheBytes: 1 << 30}, Phases: []*phaseMeasurement{phase}}
	applyTarget := Target{Name: "apply p99", Comparison: "<=", Limit: 250, Actual: 500, Unit: "ms"}
	result, err := summarizeMeasurement(measurement)
	require.NoError(t, err)
	require.Equal(t, []Target{applyTarget}, result.Targets)

	measurement.PeakRSSBytes = 1 << 20
	result, err = summarizeMeasurement(measurement)
	require.NoError(t, err)
	require.Len(t, result.Targets, 2)
	require.True(t, result.Targets[1].Met, "an RSS below the cache budget is a measured 0")
}

func TestRunTimeoutKeepsFigures(t *testing.T) {
	result := runOnMemoryStore(t, &memoryStore{}, newTestOptions(t, "quiet", "--duration", "1h", "--run-timeout", "2s"))
	require.False(t, result.Completed)
	require.Equal(t, `--run-timeout 2s expired in stage "steady"`, result.Failures[0])
	require.NotZero(t, result.WritesPerSecond)
}

// corruptChangeOnce applies corrupt to the first change of kind that any consumer receives.
func corruptChangeOnce(kind client.ChangeKind, corrupt func(batch *client.Batch, index int)) func(*client.Batch) {
	var isDone atomic.Bool
	return func(batch *client.Batch) {
		index := slices.IndexFunc(batch.Changes, func(change client.Change) bool { return change.Kind == kind })
		if index >= 0 && !isDone.Swap(true) {
			corrupt(batch, index)
		}
	}
}

func TestWrongAnswersAreViolations(t *testing.T) {
	dropChange := func(batch *client.Batch, index int) { batch.Changes = slices.Delete(batch.Changes, index, index+1) }
	for expected, store := range map[string]*memoryStore{
		"it has a key that was deleted": {corruptBatch: corruptChangeOnce(client.ChangeDelete, dropChange)},
		"is missing|does not have":      {corruptBatch: corruptChangeOnce(client.ChangeAdd, dropChange)},
		"the value did not change": {corruptBatch: corruptChangeOnce(client.ChangeUpdate, func(batch *client.Batch, index int) {
			batch.Changes = slices.Insert(batch.Changes, index, batch.Changes[index])
		})},
		"has a wrong value": {corruptBatch: func(batch *client.Batch) {
			for index := range batch.Changes {
				change := &batch.Changes[index]
				change.Value, change.OldValue = append([]byte("x"), change.Value...), append([]byte("x"), change.OldValue...)
			}
		}},
		"the old value is not the one in the copy": {corruptBatch: func(batch *client.Batch) {
			for index := range batch.Changes {
				batch.Changes[index].OldValue = batch.Changes[index].Value
			}
		}},
		"get of key":          {corruptRecord: func(record *client.Record) { record.Value = nil }},
		"follows one at":      {corruptDoorbell: func(doorbell *client.Doorbell) { doorbell.Position.Epoch = doorbell.Position.Generation % 2 }},
		"expected prior root": {corruptDoorbell: func(doorbell *client.Doorbell) { doorbell.PriorRoot = doorbell.Root }},
	} {
		t.Run(expected, func(t *testing.T) {
			result := runOnMemoryStore(t, store, newTestOptions(t, "peak"))
			require.False(t, result.Passed)
			require.Regexp(t, expected, strings.Join(result.Violations, "\n"))
		})
	}
}

func TestConsumerThatNeverConvergesFailsTheRun(t *testing.T) {
	store := &memoryStore{corruptBatch: func(batch *client.Batch) { batch.Done = batch.PreviousCursor == "" }}
	result := runOnMemoryStore(t, store, newTestOptions(t, "peak", "--convergence-timeout=1s"))
	require.False(t, result.Passed)
	require.Contains(t, result.Failures[0], "still lacks an acknowledged write")
}

func TestFailedWriteFailsTheRunWithoutAViolation(t *testing.T) {
	writeCount := 0
	store := &memoryStore{refuseWrite: func() error {
		writeCount++
		if writeCount == 1010 {
			return errors.New("disk full")
		}
		return nil
	}}
	result := runOnMemoryStore(t, store, newTestOptions(t, "peak"))
	require.False(t, result.Passed)
	require.EqualValues(t, 1, result.FailedWriteCount)
	require.Zero(t, result.ViolationCount)
}

func TestRefusedWritesOfAnOverloadAreCountedAndRepaired(t *testing.T) {
	// The overload has nearly all of the scheduled writes, so that the refused ones fall within it.
	writeCount := 0
	store := &memoryStore{refuseWrite: func() error {
		writeCount++
		if writeCount > 1500 && writeCount <= 1600 {
			return client.ErrOverloaded
		}
		return nil
	}}
	result := runOnMemoryStore(t, store, newTestOptions(t, "peak", "--rate=10", "--overload-rate=3000", "--duration=1.5s"))
	require.True(t, result.Completed, result.Failures)
	require.Empty(t, result.Violations)
	require.NotZero(t, result.VerifiedCopyCount)
	require.InDelta(t, 100, result.findPhase(overloadPhaseName).Refusal.Count, 20, "some are receipts")
}

func TestSaturatedGeneratorFailsTheRun(t *testing.T) {
	writeCount := 0
	store := &memoryStore{refuseWrite: func() error {
		writeCount++
		if writeCount > 1000 {
			time.Sleep(3 * time.Millisecond)
		}
		return nil
	}}
	result := runOnMemoryStore(t, store, newTestOptions(t, "peak"))
	require.Contains(t, strings.Join(result.Failures, "\n"), "the load generator was saturated")
	require.Greater(t, result.WriteP99Ms, float64(maxGeneratorLagMs), "latency must count from the schedule")
}

// runTwoWorkers returns a function that decodes their results anew.
func runTwoWorkers(t *testing.T, arguments ...string) func() []*Result {
	store := &memoryStore{}
	encoded := make([][]byte, 2)
	var workers errgroup.Group
	startTime := time.Now().Add(2 * time.Second)
	for index := range encoded {
		options := newTestOptions(t, "peak", append(arguments, "--consumers=150", "--rate=500", "--sink-rate=0")...)
		options.WorkerIndex, options.WorkerCount, options.StartTime = index, len(encoded), startTime
		workers.Go(func() error {
			result, err := Run(t.Context(), options, store.open)
			if err == nil {
				encoded[index], err = json.Marshal(result)
			}
			return err
		})
	}
	require.NoError(t, workers.Wait())
	return func() (results []*Result) {
		for index, data := range encoded {
			results = append(results, &Result{})
			require.NoError(t, json.Unmarshal(data, results[index]))
		}
		return results
	}
}

func TestMergeChecksSpreadDisplaysOnOtherWorkersShards(t *testing.T) {
	t.Parallel()
	decodeResults := runTwoWorkers(t, "--spread-displays")
	merged, err := Merge(decodeResults())
	require.NoError(t, err)
	require.Empty(t, merged.Violations)
	require.True(t, merged.Completed, merged.Failures)

	results := decodeResults()
	first := &results[1].WorkerMeasurement.ForeignCopies[0]
	require.Contains(t, first.Consumer, "display")
	first.Digest++
	merged, err = Merge(results)
	require.NoError(t, err)
	require.EqualValues(t, 1, merged.ViolationCount)
}

func TestMergeChecksCopiesOfOtherWorkersShards(t *testing.T) {
	t.Parallel()
	decodeResults := runTwoWorkers(t)
	results := decodeResults()
	merged, err := Merge(results)
	require.NoError(t, err)
	require.Empty(t, merged.Violations)
	require.Equal(t, 150, merged.ConsumerCount)
	require.Equal(t, results[0].Phases[0].Write.Count+results[1].Phases[0].Write.Count, merged.Phases[0].Write.Count)
	require.Equal(t, results[0].VerifiedCopyCount+results[1].VerifiedCopyCount+memoryShardCount/2, merged.VerifiedCopyCount)

	results = decodeResults()
	results[0].WorkerMeasurement.ForeignCopies[0].Digest++
	merged, err = Merge(results)
	require.NoError(t, err)
	require.EqualValues(t, 1, merged.ViolationCount)

	_, err = Merge(decodeResults()[:1])
	require.ErrorContains(t, err, "expected the results of 2 workers, actual 1")
}

func TestFindCapacityConvergesFromEitherSide(t *testing.T) {
	for _, startRate := range []float64{300, 3000} {
		result, err := findCapacity(Options{Rate: startRate}, func(options Options) (*Result, error) {
			return &Result{Passed: options.Rate <= 1000, WritesPerSecond: options.Rate}, nil
		})
		require.NoError(t, err)
		require.True(t, result.SyncCapacity <= 1000 && result.SyncCapacity > 1000/capacityPrecision, "capacity %f", result.SyncCapacity)
	}
}

func TestInvalidOptionsAreRefused(t *testing.T) {
	for _, commandLine := range []string{"summit", "peak --scale NaN", "peak --value-size 3", "quiet --worker-count 2", "quiet --find-capacity", "storm", "failover --faults flood", "peak --heal-time 2030-01-01T12:00:00Z",
		"quiet --sustained", "real-size --spread-displays"} {
		words := strings.Fields(commandLine)
		_, err := Run(t.Context(), newTestOptions(t, words[0], words[1:]...), (&memoryStore{}).open)
		require.ErrorIs(t, err, apierror.InvalidArgument, commandLine)
	}
}

func TestHealTimeAddsFaultPhaseOnExistingCluster(t *testing.T) {
	t.Parallel()
	options := newTestOptions(t, "large-cluster", "--rate=200")
	options.StartTime = time.Now().Add(2 * time.Second)
	options.HealTime = options.StartTime.Add(4 * time.Second)
	result := runOnMemoryStore(t, &memoryStore{}, options)
	require.Contains(t, result.Details, zoneLatestRootDetail, result.Failures)
	require.Len(t, result.Phases, 3)
	require.Zero(t, result.ViolationCount)
}

func TestTimelineShowsAStallInItsInterval(t *testing.T) {
	var before, after runTotals
	before.write.Record(1000, 500)
	before.nodes = map[string]NodeMetrics{"a": {LogSyncSeconds: 1, LogSyncCount: 1000}, "restarted": {StartTimeSeconds: 1, ElectionCount: 9}}
	after.write.Merge(&before.write)
	after.write.Record(400_000, 10)
	after.byClass[classBilling].Record(900_000, 10)
	after.time, after.acknowledgedCount = before.time.Add(2*time.Second), 10
	after.nodes = map[string]NodeMetrics{"a": {LogSyncSeconds: 2, LogSyncCount: 1004, CatchUpCoreLimit: 4}, "restarted": {StartTimeSeconds: 2, CatchUpCoreLimit: 0.5}}
	expected := Interval{EndSeconds: 2, WritesPerSecond: 5, WriteP50Ms: 400, WriteP99Ms: 400, ApplyP99Ms: 900, LogSyncMs: 250, CatchUpCoreLimit: 0.5}
	require.Equal(t, expected, newInterval(before.time, &before, &after))

	result := runOnMemoryStore(t, &memoryStore{}, newTestOptions(t, "peak", "--timeline-interval", "100ms"))
	require.True(t, slices.ContainsFunc(result.Phases[0].Timeline, func(interval Interval) bool { return interval.ApplyP99Ms > 0 }))
}
