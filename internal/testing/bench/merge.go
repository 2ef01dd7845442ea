package bench

import (
	"fmt"
	"slices"
	"strings"
)

// Merge combines the results of all workers of one run, which it modifies. It also checks each
// copy of a shard that another worker wrote against that worker's record.
func Merge(results []*Result) (*Result, error) {
	var merged *Measurement
	for index, result := range results {
		next := result.WorkerMeasurement
		switch {
		case next == nil || len(next.WorkerIndexes) != 1:
			return nil, newOptionError("result %d is not that of one of several workers", index+1)
		case merged == nil:
			merged = next
		case next.Setup != merged.Setup:
			return nil, newOptionError("result %d is of another run: expected %+v, actual %+v", index+1, merged.Setup, next.Setup)
		case slices.Contains(merged.WorkerIndexes, next.WorkerIndexes[0]):
			return nil, newOptionError("result %d repeats worker %d", index+1, next.WorkerIndexes[0])
		default:
			merged.addWorker(next)
		}
	}
	if merged == nil {
		return nil, newOptionError("there are no results to merge")
	}
	if len(results) != merged.WorkerCount {
		return nil, newOptionError("expected the results of %d workers, actual %d", merged.WorkerCount, len(results))
	}
	merged.verifyForeignCopies()
	return summarizeMeasurement(merged)
}

// addWorker keeps m's details, which describe the servers that all workers share, except that it takes the
// longest of the workers' times and the sum of their keys.
func (m *Measurement) addWorker(other *Measurement) {
	// A worker lacks the phases that a failure of its step has skipped.
	unmatched := slices.Clone(m.Phases)
	for _, phase := range other.Phases {
		if index := slices.IndexFunc(unmatched, func(own *phaseMeasurement) bool { return own.Name == phase.Name }); index >= 0 {
			unmatched[index].merge(phase)
			unmatched = slices.Delete(unmatched, index, index+1)
		} else {
			m.Phases = append(m.Phases, phase)
		}
	}
	for name, value := range other.Details {
		if _, found := m.Details[name]; !found || strings.HasSuffix(name, "_seconds") {
			m.Details[name] = max(m.Details[name], value)
		} else if strings.HasSuffix(name, keyCountFigure) || name == writeBackDetail || name == reorderedDetail {
			m.Details[name] += value
		}
	}
	m.VerifiedDiffCount += other.VerifiedDiffCount
	m.ConsumerCount += other.ConsumerCount
	m.VerifiedCopyCount += other.VerifiedCopyCount
	m.DoorbellCount += other.DoorbellCount
	m.ViolationCount += other.ViolationCount
	m.FailedWriteCount += other.FailedWriteCount
	m.DisconnectCount += other.DisconnectCount
	m.ResubscribeCount += other.ResubscribeCount
	m.PeakRSSBytes = max(m.PeakRSSBytes, other.PeakRSSBytes)
	m.Violations = append(m.Violations, other.Violations...)
	m.Failures = append(m.Failures, other.Failures...)
	m.StepFailures = append(m.StepFailures, other.StepFailures...)
	m.WorkerIndexes = append(m.WorkerIndexes, other.WorkerIndexes...)
	m.WriterDigests = append(m.WriterDigests, other.WriterDigests...)
	m.ForeignCopies = append(m.ForeignCopies, other.ForeignCopies...)
}

func (m *Measurement) verifyForeignCopies() {
	expectedByTimeline := map[int]CopyDigest{}
	for _, expected := range m.WriterDigests {
		expectedByTimeline[expected.Timeline] = expected
	}
	unverifiedCount := 0
	for _, actual := range m.ForeignCopies {
		switch expected, found := expectedByTimeline[actual.Timeline]; {
		case found && actual.Digest == expected.Digest:
			m.VerifiedCopyCount++
		case !found || actual.Generation < expected.Generation:
			unverifiedCount++
		default:
			m.ViolationCount++
			if len(m.Violations) < maxExampleCount {
				m.Violations = append(m.Violations, fmt.Sprintf("%s: the final copy of shard %d is wrong", actual.Consumer, actual.Timeline%m.ShardCount))
			}
		}
	}
	if unverifiedCount > 0 {
		m.Failures = append(m.Failures, fmt.Sprintf("%d copies ended before the last write of the worker that owns their shard, or that worker failed", unverifiedCount))
	}
}
