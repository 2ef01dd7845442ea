package placement

import (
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
		"both_without_cursors": {{1, 0, true, 100}, {2, 0, true, 200}, {2, 50, false, 300}},
		"restarts_in_order":    {{1, 8, false, 100}, {2, 5, false, 200}, {3, 10, true, 300}, {4, 20, true, 400}},
		"restarts_reordered":   {{1, 8, false, 100}, {2, 5, false, 200}, {4, 20, true, 400}, {3, 10, true, 300}},
	} {
		var record *peerpb.ConsumerRecord
		for _, r := range reports {
			record = addReport(record, &peerpb.ConsumerRecord{ReportedUnixMs: r.sentUnixMs,
				Report: &rootdiffv1.ConsumerReport{Name: "customs", ReporterId: r.reporterID, IsFirst: r.isFirst, Shards: []uint32{0}, Generations: []uint64{r.generation}}}, 0)
		}
		assert.True(t, isHeld(listHeldRanges(nil, consumerTable{{name: "customs"}: record}, "customs"), 9), name)
	}
}
