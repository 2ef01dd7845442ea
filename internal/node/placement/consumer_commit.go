package placement

import (
	"context"
	"slices"
	"time"

	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/peerpb"
)

// A report is acknowledged before it is replicated, since the next one makes up for its loss. The last one of a run has no
// successor, so a held consumer repeats it and waits for the commit.
const (
	reportCommitTimeout      = time.Second
	reportCommitPollInterval = 10 * time.Millisecond
)

// CanCommitReport reports whether ConsumerReport.needs_commit has an effect for the consumer name.
func (a *Agent) CanCommitReport(name string) bool {
	state := a.getState()
	return findHold(state, name) != nil
}

// commitConsumerReport returns nil once the replicated record of aged's instance covers its run.
func (a *Agent) commitConsumerReport(ctx context.Context, aged *peerpb.AgedConsumerReport) error {
	ctx, cancel := context.WithTimeout(ctx, reportCommitTimeout)
	defer cancel()
	request := &peerpb.CommitConsumerReportRequest{Report: aged}
	// A report that stayed queued could arrive after the last one of the next run, and add its replaced reporter again.
	request.QueuedReports = slices.DeleteFunc(a.listConsumerReports(), func(queued *peerpb.AgedConsumerReport) bool {
		return queued.Report.ReporterId != aged.Report.ReporterId || getConsumerKey(queued.Report) != getConsumerKey(aged.Report)
	})
	_, err := callLeader(ctx, a, peerpb.Placement_CommitConsumerReport_FullMethodName, request, (*leader).commitConsumerReport)
	if err != nil {
		return apierror.New(apierror.Unavailable, "the metadata group has not committed the report of consumer %q: %v", aged.Report.Name, err)
	}
	a.dropConsumerReports(request.QueuedReports)
	return nil
}

func (l *leader) commitConsumerReport(ctx context.Context, request *peerpb.CommitConsumerReportRequest) (*peerpb.CommitConsumerReportResponse, error) {
	now, key := time.Now(), getConsumerKey(request.Report.Report)
	reported := &peerpb.ConsumerRecord{Report: request.Report.Report, ReportedUnixMs: l.consumerClock.ConvertTime(now).UnixMilli()}
	l.recordConsumers(request.QueuedReports, now)
	if continuesRun(l.findSavedConsumer(key), reported) {
		return &peerpb.CommitConsumerReportResponse{}, nil
	}
	l.recordConsumers([]*peerpb.AgedConsumerReport{request.Report}, now)
	l.mutex.Lock()
	recorded := l.unsavedConsumers[key]
	if recorded != nil {
		l.urgentConsumers[key] = true
	}
	l.mutex.Unlock()
	if recorded == nil {
		return nil, apierror.New(apierror.Overloaded, "the list of consumers is full")
	}
	wait.Notify(l.roundDue)
	for isNewer(recorded, l.findSavedConsumer(key)) {
		if l.ctx.Err() != nil {
			return nil, errNotLeader
		}
		if !wait.Sleep(ctx, reportCommitPollInterval) {
			return nil, apierror.Convert(ctx.Err())
		}
	}
	return &peerpb.CommitConsumerReportResponse{}, nil
}

// findSavedConsumer returns the replicated record of one consumer, or nil.
func (l *leader) findSavedConsumer(key consumerKey) *peerpb.ConsumerRecord {
	l.machine.mutex.Lock()
	defer l.machine.mutex.Unlock()
	return l.machine.consumers[key]
}
