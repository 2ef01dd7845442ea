package placement

import (
	"math"
	"slices"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/peerpb"
)

// Several processes, each with its own cursors, may report as one instance. The instance's record is that of the latest
// reporter, and lists the last records of the others, so that a hold covers them all.
const (
	maxOtherReporterCount = 16
	// joinedReporterID marks a record that stands for the reporters beyond that count, or for long silent ones.
	joinedReporterID = math.MaxUint64
)

func replaceOtherReporters(record *peerpb.ConsumerRecord, others []*peerpb.ConsumerRecord) *peerpb.ConsumerRecord {
	return &peerpb.ConsumerRecord{Report: record.Report, ReportedUnixMs: record.ReportedUnixMs, EndGenerations: record.EndGenerations, Credential: record.Credential,
		MinGenerationSum: record.MinGenerationSum, LacksFirstReport: record.LacksFirstReport, OtherReporters: others}
}

// addReport returns the record that follows old, which may be nil, once reported has arrived. It joins the reporters that have
// been silent since before horizonUnixMs. It takes ownership of reported.
func addReport(old, reported *peerpb.ConsumerRecord, horizonUnixMs int64) *peerpb.ConsumerRecord {
	reported.MinGenerationSum, reported.LacksFirstReport = sumGenerations(reported.Report), !reported.Report.IsFirst
	if old == nil {
		return reported
	}
	others := append(slices.Clone(old.OtherReporters), replaceOtherReporters(old, nil))
	index := slices.IndexFunc(others, func(other *peerpb.ConsumerRecord) bool { return other.Report.ReporterId == reported.Report.ReporterId })
	reported.LacksFirstReport = reported.LacksFirstReport && (index < 0 || others[index].LacksFirstReport)
	switch {
	case index >= 0 && reported.Report.IsFirst && others[index].LacksFirstReport:
		// The other reporters change as if the first report had arrived just before own.
		own := others[index]
		others = slices.Delete(others, index, index+1)
		if mayReplacePredecessor(reported, others) {
			others = removePredecessor(others, reported.Report)
		}
		reported.Report, reported.MinGenerationSum = own.Report, min(reported.MinGenerationSum, own.MinGenerationSum)
	case index >= 0 && isOutdated(reported, others[index]):
		return old
	case index >= 0 && isJoined(others[index]):
		// The record also covers another reporter, which this report does not replace.
		reported.MinGenerationSum, others[index] = 0, joinReporters(others[index], others[index], joinedReporterID)
	case index >= 0:
		reported.MinGenerationSum = min(reported.MinGenerationSum, others[index].MinGenerationSum)
		others = slices.Delete(others, index, index+1)
	case mayReplacePredecessor(reported, others):
		others = removePredecessor(others, reported.Report)
	}
	record := replaceOtherReporters(reported, limitReporters(joinSilentReporters(others, horizonUnixMs), maxOtherReporterCount))
	record.ReportedUnixMs, record.Credential = max(reported.ReportedUnixMs, old.ReportedUnixMs+1), old.Credential
	return record
}

// continuesRun reports whether old, which may be nil, has a report of the same reporter within minSilenceLimit before reported.
// The held range of that report is still open.
func continuesRun(old, reported *peerpb.ConsumerRecord) bool {
	isSameRun := func(record *peerpb.ConsumerRecord) bool {
		return record.Report.ReporterId == reported.Report.ReporterId && reported.ReportedUnixMs-record.ReportedUnixMs < minSilenceLimit.Milliseconds()
	}
	return old != nil && (isSameRun(old) || slices.ContainsFunc(old.OtherReporters, isSameRun))
}

// isOutdated reports whether reported precedes own, the record with its reporter ID. The time of own may have been raised to
// that of another reporter, so it does not count if own is a first report. The ID 0 is shared.
func isOutdated(reported, own *peerpb.ConsumerRecord) bool {
	followsFirstReport := own.Report.IsFirst && !reported.Report.IsFirst && reported.Report.ReporterId != 0
	return own.ReportedUnixMs > reported.ReportedUnixMs && !followsFirstReport
}

// mayReplacePredecessor reports whether reported is the first report of a process that has resumed cursors, and has not been
// overtaken by that of its own successor, which may have replaced the predecessor already, nor by one of a predecessor that still runs.
func mayReplacePredecessor(reported *peerpb.ConsumerRecord, others []*peerpb.ConsumerRecord) bool {
	hasCursor := slices.ContainsFunc(reported.Report.Generations, func(generation uint64) bool { return generation > 0 })
	return reported.Report.IsFirst && hasCursor && !slices.ContainsFunc(others, func(other *peerpb.ConsumerRecord) bool {
		mayBeSuccessor := other.Report.IsFirst || other.MinGenerationSum > reported.MinGenerationSum
		return mayBeSuccessor && other.ReportedUnixMs > reported.ReportedUnixMs && mayPrecede(reported, other.Report) || mayHavePassed(other, reported.Report)
	})
}

// removePredecessor removes the reporter from whose cursors first, the first report of a restarted process, continues. If that
// may be any of several, the remaining ones also cover the removed one. It modifies reporters.
func removePredecessor(reporters []*peerpb.ConsumerRecord, first *rootdiffv1.ConsumerReport) []*peerpb.ConsumerRecord {
	var removed *peerpb.ConsumerRecord
	for index, reporter := range reporters {
		switch {
		case !mayPrecede(reporter, first):
		case removed == nil:
			removed = reporter
		default:
			reporters[index] = joinReporters(removed, reporter, reporter.Report.ReporterId)
		}
	}
	return slices.DeleteFunc(reporters, func(reporter *peerpb.ConsumerRecord) bool { return reporter == removed })
}

// mayPrecede reports whether reporter can have stopped at the generations of first.
func mayPrecede(reporter *peerpb.ConsumerRecord, first *rootdiffv1.ConsumerReport) bool {
	if reporter.Report.ReporterId == joinedReporterID || !slices.Equal(reporter.Report.Shards, first.Shards) {
		return false
	}
	for index, generation := range first.Generations {
		if generation < reporter.Report.Generations[index] || generation > getEndGeneration(reporter, index) {
			return false
		}
	}
	return true
}

// mayHavePassed reports whether reporter can have had the generations of first, although it cannot be replaced by it.
func mayHavePassed(reporter *peerpb.ConsumerRecord, first *rootdiffv1.ConsumerReport) bool {
	if !slices.Equal(reporter.Report.Shards, first.Shards) || sumGenerations(first) < reporter.MinGenerationSum || mayPrecede(reporter, first) {
		return false
	}
	for index, generation := range first.Generations {
		if generation > getEndGeneration(reporter, index) {
			return false
		}
	}
	return true
}

func sumGenerations(report *rootdiffv1.ConsumerReport) (sum uint64) {
	for _, generation := range report.Generations {
		sum += generation
	}
	return sum
}

// getEndGeneration returns the last generation that a reporter can have of its shard at index, or openEnd.
func getEndGeneration(record *peerpb.ConsumerRecord, index int) uint64 {
	if index < len(record.EndGenerations) && record.EndGenerations[index] != 0 {
		return record.EndGenerations[index]
	}
	return openEnd
}

// joinSilentReporters joins the reporters of equal shards that have been silent since before horizonUnixMs. Their cursors are
// still valid on the shards that have been idle. The history between them is too old for the present hold, if any, to keep.
func joinSilentReporters(reporters []*peerpb.ConsumerRecord, horizonUnixMs int64) (joined []*peerpb.ConsumerRecord) {
	for _, reporter := range reporters {
		index := slices.IndexFunc(joined, func(other *peerpb.ConsumerRecord) bool {
			return max(other.ReportedUnixMs, reporter.ReportedUnixMs) < horizonUnixMs && slices.Equal(other.Report.Shards, reporter.Report.Shards)
		})
		if index < 0 {
			joined = append(joined, reporter)
		} else {
			joined[index] = joinReporters(joined[index], reporter, joinedReporterID)
		}
	}
	return joined
}

// limitReporters joins the oldest reporters until at most count, which is positive, remain.
func limitReporters(reporters []*peerpb.ConsumerRecord, count int) []*peerpb.ConsumerRecord {
	for len(reporters) > count {
		reporters = append([]*peerpb.ConsumerRecord{joinReporters(reporters[0], reporters[1], joinedReporterID)}, reporters[2:]...)
	}
	return reporters
}

// isJoined reports whether record is a result of joinReporters. Every report of a consumer has a name.
func isJoined(record *peerpb.ConsumerRecord) bool { return record.Report.Name == "" }

// joinReporters returns a record whose held ranges cover those of first and second.
func joinReporters(first, second *peerpb.ConsumerRecord, reporterID uint64) *peerpb.ConsumerRecord {
	joined := &peerpb.ConsumerRecord{Report: &rootdiffv1.ConsumerReport{ReporterId: reporterID}, ReportedUnixMs: max(first.ReportedUnixMs, second.ReportedUnixMs)}
	if !slices.Equal(first.Report.Shards, second.Report.Shards) {
		return joined
	}
	joined.Report.Shards, joined.EndGenerations = first.Report.Shards, make([]uint64, len(first.Report.Shards))
	for index, generation := range first.Report.Generations {
		joined.Report.Generations = append(joined.Report.Generations, min(generation, second.Report.Generations[index]))
		end := max(getEndGeneration(first, index), getEndGeneration(second, index))
		if end != openEnd {
			joined.EndGenerations[index] = end
		}
	}
	return joined
}
