package placement

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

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

func TestRestartsBesideAnotherProcessHoldNoHistoryBetweenThem(t *testing.T) {
	const restartCount, runGenerationCount, runningID = 8, 100, 1
	var record *peerpb.ConsumerRecord
	sendReport := func(reporterID, generation uint64, isFirst bool) {
		report := &rootdiffv1.ConsumerReport{Name: "customs", ReporterId: reporterID, IsFirst: isFirst, Shards: []uint32{0}, Generations: []uint64{generation}}
		record = addReport(record, &peerpb.ConsumerRecord{Report: report, ReportedUnixMs: int64(100 * generation)}, 0)
	}
	sendReport(runningID, 1, true)
	for run := uint64(1); run <= restartCount; run++ {
		stopGeneration := run * runGenerationCount
		sendReport(runningID+run, stopGeneration-1, false)
		sendReport(runningID, stopGeneration+1, false)
		sendReport(runningID+run+1, stopGeneration, true)
		for _, other := range record.OtherReporters {
			if other.Report.ReporterId == runningID+run {
				other.EndGenerations = []uint64{stopGeneration + 5}
			}
		}
	}
	var violation error
	if isHeld(listHeldRanges(nil, consumerTable{{name: "customs"}: record}, "customs"), 150) {
		violation = errors.New("generation 150, between the restarts at 100 and 200, is held")
	}
	knownbug.ExpectFailure(t, "tgroups2-2", violation)
}

func TestOvertakenFirstReportEndsTheHoldOfItsPredecessor(t *testing.T) {
	newRecord := func(reporterID, generation uint64, isFirst bool, reportedUnixMs int64) *peerpb.ConsumerRecord {
		report := &rootdiffv1.ConsumerReport{Name: "customs", ReporterId: reporterID, IsFirst: isFirst, Shards: []uint32{0}, Generations: []uint64{generation}}
		return &peerpb.ConsumerRecord{Report: report, ReportedUnixMs: reportedUnixMs}
	}
	checkRelease := func(arrivals ...*peerpb.ConsumerRecord) error {
		record := newRecord(1, 10, false, 100)
		for _, arrival := range arrivals {
			record = addReport(record, arrival, 0)
		}
		if isHeld(listHeldRanges(nil, consumerTable{{name: "customs"}: record}, "customs"), 10) {
			return errors.New("generation 10 is held, although the restarted process has reached 20")
		}
		return nil
	}
	require.NoError(t, checkRelease(newRecord(2, 10, true, 200), newRecord(2, 20, false, 300)))
	require.NoError(t, checkRelease(newRecord(2, 20, false, 300), newRecord(2, 10, true, 200)))
	require.NoError(t, checkRelease(newRecord(2, 10, false, 300), newRecord(2, 10, false, 400), newRecord(2, 10, true, 200), newRecord(2, 20, false, 500)))
}

func TestReportSurvivesALeaderThatStopsBeforeItsCommit(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c := startCluster(t, 3, newSmallConfig())
		c.waitUntilSettled()
		node := c.getMetadataLeader()
		node.agent.leader.Load().recordConsumers([]*peerpb.AgedConsumerReport{{Report: &rootdiffv1.ConsumerReport{Name: "customs"}}}, time.Now())
		node.stop()
		var violation error
		if len(c.getMetadataLeader().agent.leader.Load().getConsumers()) == 0 {
			violation = errors.New("the next leader lacks the report")
		}
		knownbug.ExpectRace(t, "app3-7", violation)
	})
}

// describeTwoReporters returns the status 1 s after a current process has reported, and stalledAge after a stalled one has.
func describeTwoReporters(stalledID, currentID uint64, stalledAge time.Duration) *rootdiffv1.ConsumerStatus {
	now := time.UnixMilli(1_000_000)
	stalled := &peerpb.ConsumerRecord{Report: &rootdiffv1.ConsumerReport{Name: "search", ReporterId: stalledID, LagMs: 20_000, BehindShardCount: 1}, ReportedUnixMs: now.Add(-stalledAge).UnixMilli()}
	current := &peerpb.ConsumerRecord{Report: &rootdiffv1.ConsumerReport{Name: "search", ReporterId: currentID}, ReportedUnixMs: now.Add(-time.Second).UnixMilli()}
	return describeConsumer(addReport(stalled, current, 0), &peerpb.ClusterState{Config: &rootdiffv1.ClusterConfig{RetentionMs: 60_000}}, now)
}

func TestInstanceHasTheLagOfItsSlowestRunningProcess(t *testing.T) {
	status := describeTwoReporters(1, 2, 4*time.Second)
	require.EqualValues(t, 20_000, status.LagMs)
	require.EqualValues(t, 1, status.BehindShardCount)
	require.EqualValues(t, 40_000, status.ExpiresInMs)
	require.Zero(t, describeTwoReporters(1, 2, consumerOfflineTimeout).LagMs, "the stalled process has stopped")
}

func TestInstanceHasTheLagOfAStalledProcessWithASharedID(t *testing.T) {
	var violation error
	if describeTwoReporters(1, 1, 4*time.Second).LagMs == 0 {
		violation = errors.New("the lag is 0, expected 20 s")
	}
	knownbug.ExpectFailure(t, "thold5-4", violation)
}

func TestLateHoldKeepsNoHistoryBetweenLongStoppedProcesses(t *testing.T) {
	var record *peerpb.ConsumerRecord
	for index, generation := range []uint64{10, 20, 30} {
		// No hold exists yet, so the horizon follows from the retention.
		report, reportedUnixMs := &rootdiffv1.ConsumerReport{Name: "customs", ReporterId: generation, Shards: []uint32{0}, Generations: []uint64{generation}}, int64(100*(index+1))
		record = addReport(record, &peerpb.ConsumerRecord{Report: report, ReportedUnixMs: reportedUnixMs, EndGenerations: []uint64{generation + 1}}, reportedUnixMs-50)
	}
	var violation error
	if isHeld(listHeldRanges(nil, consumerTable{{name: "customs"}: record}, "customs"), 15) {
		violation = errors.New("generation 15, between the stops at 11 and 20, is held")
	}
	knownbug.ExpectFailure(t, "thold5-3", violation)
}
