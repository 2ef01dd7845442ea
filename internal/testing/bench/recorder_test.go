package bench

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/testing/bench/dataset"
	"github.com/fourwinds-freight/rootdiff/internal/testing/bench/histogram"
)

func TestRecorderTimesEveryCoveredWrite(t *testing.T) {
	var outcomes []outcome
	r := newRecorder(timelineIndexer{shardCount: 2, depotCount: 1}, func() WriterReport {
		defer func() { outcomes = nil }()
		return WriterReport{Outcomes: [][]byte{1: encodeOutcomes(outcomes)}}
	})
	phase, arrivals := r.addPhase(), r.addArrivalQueue()
	indexer := r.addObserver(classIndexer, dataset.AllKeys, 1)
	display := r.addObserver(classDisplay, dataset.FirstDepotGroup, 1)
	subscriber := r.addObserver(classDoorbell, dataset.AllKeys, 1)
	outcomes = append(outcomes,
		outcome{generation: 5, scheduledUs: 1000, endUs: 2000, phase: phase, changesState: true},
		outcome{generation: 6, scheduledUs: 3000, endUs: 4000, phase: phase, changesState: true, group: dataset.FirstDepotGroup},
		outcome{generation: 6, scheduledUs: 3500, endUs: 4000, phase: phase},
	)
	arrivals.push(arrival{indexer, 7, 10_000}, arrival{display, 5, 11_000}, arrival{display, 7, 20_000}, arrival{subscriber, 7, 9000})
	r.collect()
	// This write reached the consumers before its acknowledgement reached the writer.
	outcomes = append(outcomes, outcome{generation: 7, scheduledUs: 5000, endUs: 30_000, phase: phase, changesState: true})
	r.finish()

	latencies := r.phases[phase]
	for class, expected := range map[consumerClass][2]int64{classIndexer: {3, 9000}, classDisplay: {1, 17_000}, classDoorbell: {3, 7000}} {
		actual := latencies.byClass[class]
		require.Equal(t, expected, [2]int64{int64(actual.Count), actual.MaxUs}, classNames[class])
	}
	require.EqualValues(t, 4, latencies.write.Count)
	require.EqualValues(t, 4, latencies.applyByShard[1].Count)
	require.EqualValues(t, 25_000, latencies.longestGapUs)
}

func TestOneSlowShardFailsTheRun(t *testing.T) {
	latencies := phaseLatencies{applyByShard: make([]histogram.Histogram, 512)}
	for shard := range latencies.applyByShard {
		latencyUs := int64(1000)
		if shard == 77 {
			latencyUs = 1_500_000
		}
		latencies.applyByShard[shard].Record(latencyUs, 100)
		latencies.byClass[classIndexer].Record(latencyUs, 100)
	}
	phase := &phaseMeasurement{phaseSpec: phaseSpec{Name: "steady", IsSteady: true, IsMain: true}}
	phase.addLatencies(&latencies)
	result, err := summarizeMeasurement(&Measurement{Setup: Setup{Workload: "peak"}, Phases: []*phaseMeasurement{phase}})
	require.NoError(t, err)
	require.False(t, result.Passed)
	require.Equal(t, 1500.0, result.ApplyP99Ms)
	require.Equal(t, 77, result.Phases[0].WorstShard)
}

func TestLateReportIsTimedByTheFirstCoveringArrival(t *testing.T) {
	r := newRecorder(timelineIndexer{shardCount: 1}, nil)
	phase, arrivals := r.addPhase(), r.addArrivalQueue()
	subscriber := r.addObserver(classDoorbell, dataset.AllKeys, 0)
	// The write is acknowledged, and both doorbells arrive, while the first report is on its way.
	r.fetchReport = func() WriterReport {
		arrivals.push(arrival{subscriber, 5, 9000}, arrival{subscriber, 6, 500_000})
		return WriterReport{}
	}
	r.collect()
	r.fetchReport = func() WriterReport {
		return WriterReport{Outcomes: [][]byte{encodeOutcomes([]outcome{{generation: 5, scheduledUs: 1000, endUs: 2000, phase: phase, changesState: true}})}}
	}
	r.collect()
	actual := r.phases[phase].byClass[classDoorbell]
	require.Equal(t, [2]int64{1, 7000}, [2]int64{int64(actual.Count), actual.MaxUs})
}
