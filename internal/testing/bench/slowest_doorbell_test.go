package bench

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/client"
)

func TestSlowestDoorbellIsFoundOutsideTheSample(t *testing.T) {
	r := &run{recorder: newRecorder(timelineIndexer{shardCount: 2}, nil)}
	r.recorder.origin = time.Now().Add(-time.Minute)
	phase, nowUs := r.recorder.addPhase(), r.recorder.getTimeUs()
	outcomes := []outcome{
		{generation: 5, endUs: nowUs - 30_000_000, phase: phase, changesState: true},
		{generation: 6, endUs: nowUs - 20_000_000, phase: phase, changesState: true},
		{generation: 7, endUs: nowUs - 10_000_000, phase: phase, changesState: true},
	}
	r.recorder.fetchReport = func() WriterReport {
		defer func() { outcomes = nil }()
		return WriterReport{Outcomes: [][]byte{1: encodeOutcomes(outcomes)}}
	}
	ringDoorbell := func(priorGeneration uint64, isMeasured bool) float64 {
		w := &watcher{run: r, arrivals: r.recorder.addArrivalQueue(), states: make([]doorbellState, 2), isMeasured: isMeasured}
		w.states[1] = doorbellState{position: client.Position{Generation: priorGeneration}, rootPrefix: 1}
		r.recorder.collect()
		w.checkDoorbells([]client.Doorbell{{Shard: 1, Position: client.Position{Generation: 8}}})
		r.recorder.collect()
		measurement := &phaseMeasurement{}
		measurement.addLatencies(r.recorder.phases[phase])
		return summarizePhase(measurement).Doorbell.MaxMs
	}
	require.Zero(t, ringDoorbell(7, true))
	require.InDelta(t, 10_000, ringDoorbell(6, true), 4000)
	require.InDelta(t, 20_000, ringDoorbell(5, true), 4000)
	require.InDelta(t, 20_000, ringDoorbell(6, true), 4000)
	require.InDelta(t, 20_000, ringDoorbell(4, false), 4000)
}
