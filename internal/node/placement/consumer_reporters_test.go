package placement

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/peerpb"
)

func TestFirstReportKeepsTheHoldOfAnotherProcess(t *testing.T) {
	type report struct {
		reporterID, generation uint64
		isFirst                bool
		sentUnixMs             int64
	}
	// Reporter 1 has stopped at generation 9, after its only report.
	for name, reports := range map[string][]report{
		"both_without_cursors":  {{1, 0, true, 100}, {2, 0, true, 200}, {2, 50, false, 300}},
		"restarts_in_order":     {{1, 8, false, 100}, {2, 5, false, 200}, {3, 10, true, 300}, {4, 20, true, 400}},
		"restarts_reordered":    {{1, 8, false, 100}, {2, 5, false, 200}, {4, 20, true, 400}, {3, 10, true, 300}},
		"first_report_repeated": {{1, 8, false, 100}, {2, 5, false, 200}, {3, 10, true, 300}, {4, 20, true, 400}, {4, 30, false, 500}, {3, 10, true, 300}},
		"overtaken_by_its_own":  {{1, 8, false, 100}, {2, 5, false, 200}, {3, 20, false, 400}, {3, 10, true, 300}, {3, 10, true, 300}},
		"overtaken_by_both":     {{1, 8, false, 100}, {2, 5, false, 200}, {4, 20, true, 400}, {3, 30, false, 500}, {3, 10, true, 300}},
		"replaced_and_repeated": {{1, 8, false, 100}, {2, 5, false, 200}, {3, 10, true, 300}, {4, 10, true, 400}, {4, 30, false, 500}, {3, 30, false, 600}, {3, 10, true, 300}},
		"overtaken_twice":       {{1, 8, false, 100}, {2, 5, false, 200}, {4, 20, true, 400}, {4, 30, false, 500}, {3, 10, true, 300}},
	} {
		var record *peerpb.ConsumerRecord
		for _, r := range reports {
			record = addReport(record, &peerpb.ConsumerRecord{ReportedUnixMs: r.sentUnixMs,
				Report: &rootdiffv1.ConsumerReport{Name: "customs", ReporterId: r.reporterID, IsFirst: r.isFirst, Shards: []uint32{0}, Generations: []uint64{r.generation}}}, 0)
		}
		assert.True(t, isHeld(listHeldRanges(nil, consumerTable{{name: "customs"}: record}, "customs"), 9), name)
	}
}

func TestOverlappingRestartKeepsTheHoldOfAnotherProcess(t *testing.T) {
	// Reporter 1 has stopped at generation 9. Reporter 3 starts from the cursors of reporter 2, which still runs.
	for name, reports := range map[string][]*rootdiffv1.ConsumerReport{
		"predecessor_reports_afterwards": {{ReporterId: 3, IsFirst: true, Generations: []uint64{25}}, {ReporterId: 2, Generations: []uint64{30}}},
		"predecessor_reports_before":     {{ReporterId: 2, Generations: []uint64{30}}, {ReporterId: 3, IsFirst: true, Generations: []uint64{25}}},
	} {
		reports = slices.Concat([]*rootdiffv1.ConsumerReport{{ReporterId: 1, Generations: []uint64{8}}, {ReporterId: 2, Generations: []uint64{20}}},
			reports, []*rootdiffv1.ConsumerReport{{ReporterId: 2, Generations: []uint64{40}}, {ReporterId: 3, Generations: []uint64{40}}})
		var record *peerpb.ConsumerRecord
		for index, report := range reports {
			report.Name, report.Shards = "customs", []uint32{0}
			record = addReport(record, &peerpb.ConsumerRecord{Report: report, ReportedUnixMs: int64(100 * (index + 1))}, 0)
		}
		assert.True(t, isHeld(listHeldRanges(nil, consumerTable{{name: "customs"}: record}, "customs"), 9), name)
	}
}

func TestRestartsOfOneProcessHoldNothingExtra(t *testing.T) {
	var record *peerpb.ConsumerRecord
	for generation := uint64(2); generation < 100; generation++ {
		report := &rootdiffv1.ConsumerReport{Name: "customs", ReporterId: generation / 2, IsFirst: generation%2 == 0, Shards: []uint32{0}, Generations: []uint64{generation}}
		record = addReport(record, &peerpb.ConsumerRecord{Report: report, ReportedUnixMs: int64(100 * generation)}, 0)
		assert.Empty(t, record.OtherReporters, "generation %d", generation)
	}
}

func TestDelayedReportReplacesTheFirstOfItsReporter(t *testing.T) {
	record := &peerpb.ConsumerRecord{Report: &rootdiffv1.ConsumerReport{Name: "customs", ReporterId: 1}, ReportedUnixMs: 900}
	for index, generation := range []uint64{10, 20} {
		report := &rootdiffv1.ConsumerReport{Name: "customs", ReporterId: 2, IsFirst: index == 0, Shards: []uint32{0}, Generations: []uint64{generation}}
		record = addReport(record, &peerpb.ConsumerRecord{Report: report, ReportedUnixMs: int64(100 * (index + 1))}, 0)
		assert.Same(t, report, record.Report)
	}
}

func TestSilentReportersStayHeldInOneRecord(t *testing.T) {
	const runningID, stoppedCount = 100, 2 * maxOtherReporterCount
	var record *peerpb.ConsumerRecord
	sendReport := func(reporterID, generation uint64, reportedUnixMs int64) {
		report := &rootdiffv1.ConsumerReport{Name: "customs", ReporterId: reporterID, Shards: []uint32{0}, Generations: []uint64{generation}}
		record = addReport(record, &peerpb.ConsumerRecord{Report: report, ReportedUnixMs: reportedUnixMs}, reportedUnixMs-50)
	}
	isGenerationHeld := func(generation uint64) bool {
		return isHeld(listHeldRanges(nil, consumerTable{{name: "customs"}: record}, "customs"), generation)
	}
	// A reporter of other shards must not widen the ranges of the others.
	record = &peerpb.ConsumerRecord{Report: &rootdiffv1.ConsumerReport{Name: "customs", Shards: []uint32{1}, Generations: []uint64{0}}, EndGenerations: []uint64{1}}
	for reporterID := uint64(1); reporterID <= stoppedCount; reporterID++ {
		// The shard is idle from then on, so the cursor does not age.
		generation, stoppedUnixMs := 10*reporterID, int64(100*reporterID)
		sendReport(reporterID, generation, stoppedUnixMs)
		record.EndGenerations = []uint64{generation}
		sendReport(runningID, generation+5, stoppedUnixMs+60)
		assert.True(t, isGenerationHeld(generation) && isGenerationHeld(10), "reporter %d", reporterID)
		assert.False(t, isGenerationHeld(generation+2), "reporter %d", reporterID)
		assert.Len(t, record.OtherReporters, 2)
	}
}
