package registry

import (
	"cmp"
	"context"
	"log/slog"
	"maps"
	"sync"
	"time"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/consumer/metadata"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/peerpb"
)

// Leader decides on the slots and holds during one term of metadata leadership. It is safe for concurrent use.
type Leader struct {
	term     context.Context
	metadata metadata.Leader
	table    *Table
	groups   Groups
	clock    metadata.Clock
	logger   *slog.Logger
	jobs     chan job

	// The following fields belong to Run.
	holdsChangedAt time.Time
	// closingVersions has, for the unchanged records with a closing shard, a version of the holds from which on that is not open.
	closingVersions map[recordKey]uint64
	groupContacts   map[recordKey]groupContact
	// refusedCount counts the reports beyond the quota since the last round.
	refusedCount int

	mutex sync.Mutex
	// unsaved has the routine reports that are newer than the table. Only Run changes it.
	unsaved map[recordKey]*record
}

// job edits a transaction. One that fails must leave the records and the holds unchanged.
type job struct {
	edit   func(*transaction) error
	result chan error
}

// NewLeader starts a term, which ends with term. table and bound are this node's, and only the proposals of the Leader may change table.
func NewLeader(term context.Context, leader metadata.Leader, table *Table, groups Groups, bound metadata.ClockBound, logger *slog.Logger) *Leader {
	now := time.Now()
	bound.AddRecords(table.ListRecords(), nil, now)
	return &Leader{
		term: term, metadata: leader, table: table, groups: groups, clock: metadata.NewClock(bound.GetUnixMs(now), now), logger: logger,
		jobs: make(chan job), unsaved: map[recordKey]*record{},
	}
}

// Run serves the requests, which share their commits, and runs a round after each roundInterval, until the term ends.
func (l *Leader) Run(roundInterval time.Duration) {
	rounds := time.NewTicker(roundInterval)
	defer rounds.Stop()
	for l.term.Err() == nil {
		select {
		case first := <-l.jobs:
			l.runJobs(first)
		case <-rounds.C:
			t := l.newTransaction()
			t.runRound()
			_ = l.commitTransaction(t, true) // The next round repeats it.
			if l.refusedCount > 0 {
				l.logger.Warn(`new consumers are not listed, because the list or their credential's share of it is full; see "rootdiff consumer remove"`, "count",
					l.refusedCount)
			}
			l.refusedCount = 0
		case <-l.term.Done():
		}
	}
}

func (l *Leader) runJobs(first job) {
	t := l.newTransaction()
	jobs, refusals := []job{first}, []error{first.edit(t)}
	for isWaiting := true; isWaiting && !t.isFull() && len(jobs) < maxRecordCount; {
		select {
		case next := <-l.jobs:
			jobs, refusals = append(jobs, next), append(refusals, next.edit(t))
		default:
			isWaiting = false
		}
	}
	err := l.commitTransaction(t, false)
	for index, finished := range jobs {
		finished.result <- cmp.Or(err, refusals[index])
	}
}

func (l *Leader) commitTransaction(t *transaction, isRound bool) error {
	for key := range t.changes {
		delete(l.closingVersions, key)
	}
	entry := t.buildEntry(isRound)
	switch {
	case entry == nil && t.needsQuorum:
		return l.metadata.ConfirmLeadership(l.term)
	case entry == nil:
		return nil
	}
	changesHolds := entry.Delta != nil
	if err := l.metadata.Propose(l.term, entry); err != nil {
		return err
	}
	if changesHolds {
		l.holdsChangedAt = t.now
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for key := range t.changes {
		delete(l.unsaved, key)
	}
	return nil
}

// runTransaction returns once the changes of edit are committed. The caller may read what edit wrote only after success.
func (l *Leader) runTransaction(ctx context.Context, edit func(*transaction) error) error {
	submitted := job{edit: edit, result: make(chan error, 1)}
	select {
	case l.jobs <- submitted:
	case <-l.term.Done():
		return apierror.New(apierror.NotLeader, "the node does not lead the metadata group")
	case <-ctx.Done():
		return apierror.New(apierror.Unavailable, "the metadata group has not committed an earlier change in time")
	}
	select {
	case err := <-submitted.result:
		return err
	case <-ctx.Done():
		return apierror.New(apierror.OutcomeUnknown, "the metadata group did not confirm the change in time; it may still take effect")
	}
}

// UpdateSlots serves a result of NewReportRequest or NewReopenRequest. Repeating it is harmless.
func (l *Leader) UpdateSlots(ctx context.Context, request *peerpb.SlotRequest) (*peerpb.SlotResponse, error) {
	response := &peerpb.SlotResponse{}
	err := l.runTransaction(ctx, func(t *transaction) error {
		if request.Report != nil {
			response.Report = t.applyReport(request)
		} else {
			response.Reopen = &rootdiffv1.ReopenSlotResponse{IsOpen: t.reopenSlot(request.Reopen, request.Credential)}
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return response, nil
}

// GetExpiryHorizon returns the time before which a superseded root without a hold may have expired under state.
func (l *Leader) GetExpiryHorizon(state *peerpb.ClusterState) int64 {
	return getExpiryHorizon(state, l.clock.ConvertTime(time.Now()).UnixMilli())
}

func (l *Leader) storeUnsaved(r *record) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.unsaved[getKey(r)] = r
}

// findNewest returns the last report or the committed record with key, or nil.
func (l *Leader) findNewest(key recordKey) *record {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return cmp.Or(l.unsaved[key], l.table.findRecord(key))
}

func (l *Leader) copyNewest() map[recordKey]*record {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	records := l.table.copyRecords()
	maps.Copy(records, l.unsaved)
	return records
}
