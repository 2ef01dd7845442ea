package placement

import (
	"errors"
	"testing"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/peerpb"
	"github.com/fourwinds-freight/rootdiff/internal/testing/knownbug"
)

func TestHoldCoversTwoProcessesWithoutReporterIDs(t *testing.T) {
	var record *peerpb.ConsumerRecord
	for index, generation := range []uint64{10, 100} {
		report := &rootdiffv1.ConsumerReport{Name: "customs", Shards: []uint32{0}, Generations: []uint64{generation}}
		record = addReport(record, &peerpb.ConsumerRecord{Report: report, ReportedUnixMs: int64(index + 1)}, 0)
	}
	var violation error
	if !isHeld(listHeldRanges(nil, consumerTable{{name: "customs"}: record}, "customs"), 10) {
		violation = errors.New("generation 10 of the stopped process is not held")
	}
	knownbug.ExpectFailure(t, "connectors-2", violation)
}

func TestRestartAfterALostReportKeepsTheHoldOfAnotherProcess(t *testing.T) {
	stopped := &rootdiffv1.ConsumerReport{Name: "customs", ReporterId: 1, Shards: []uint32{0}, Generations: []uint64{10}}
	// No report of the run that this one continues has arrived.
	restarted := &rootdiffv1.ConsumerReport{Name: "customs", ReporterId: 2, IsFirst: true, Shards: []uint32{0}, Generations: []uint64{100}}
	record := addReport(&peerpb.ConsumerRecord{Report: stopped, ReportedUnixMs: 1}, &peerpb.ConsumerRecord{Report: restarted, ReportedUnixMs: 2}, 0)
	var violation error
	if !isHeld(listHeldRanges(nil, consumerTable{{name: "customs"}: record}, "customs"), 10) {
		violation = errors.New("generation 10 of the stopped process is not held")
	}
	knownbug.ExpectFailure(t, "cons-11", violation)
}
