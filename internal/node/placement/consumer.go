package placement

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"google.golang.org/protobuf/proto"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
	"github.com/fourwinds-freight/rootdiff/internal/consumer/group"
	"github.com/fourwinds-freight/rootdiff/internal/consumer/metadata"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/peerpb"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/internal/security/auth"
)

const (
	maxConsumerCount = 20_000
	// consumerOfflineTimeout is the age of the last report from which a consumer's lag is taken to grow.
	consumerOfflineTimeout = 30 * time.Second
	// consumerSaveInterval is how old a replicated report may get while a newer one exists. A metadata
	// failover can overstate an offline consumer's lag by this much.
	consumerSaveInterval = 10 * time.Second
	// maxHeartbeatReportBytes lets a forwarder pass on its block's heartbeats in one message. Other reports wait for the next.
	maxHeartbeatReportBytes = 400 << 10
	// maxConsumerEntryBytes is exceeded by at most one record.
	maxConsumerEntryBytes = 2 << 20
	// An offline consumer stays listed for this long after its cursors may have expired.
	expiredConsumerListing = 24 * time.Hour
)

type consumerKey struct{ name, instance string }

func getConsumerKey(report *rootdiffv1.ConsumerReport) consumerKey {
	return consumerKey{report.Name, report.Instance}
}

// consumerTable holds immutable records.
type consumerTable map[consumerKey]*peerpb.ConsumerRecord

// merge takes ownership of records.
func (t consumerTable) merge(records []*peerpb.ConsumerRecord) {
	for _, record := range records {
		t[getConsumerKey(record.Report)] = record
	}
}

func (t consumerTable) updateGroups(updates []*peerpb.GroupUpdate) {
	for _, update := range updates {
		if key := (consumerKey{update.Name, update.Instance}); t[key] != nil {
			t[key] = group.ApplyUpdate(t[key], update)
		}
	}
}

func (t consumerTable) forgetBefore(unixMs int64, state *peerpb.ClusterState) {
	maps.DeleteFunc(t, func(_ consumerKey, record *peerpb.ConsumerRecord) bool {
		return record.ReportedUnixMs < unixMs && !isPermanent(record, state)
	})
}

// isPermanent reports whether only an operator removes record. A group's cursor of an idle shard never expires.
func isPermanent(record *peerpb.ConsumerRecord, state *peerpb.ClusterState) bool {
	return isGroup(record) || findHold(state, record.Report.Name) != nil
}

func isGroup(record *peerpb.ConsumerRecord) bool { return len(record.Progress) > 0 }

// ReportConsumer queues a report for the next heartbeat. It blocks only for report.NeedsCommit, and then queues the report if the commit fails.
func (a *Agent) ReportConsumer(ctx context.Context, report *rootdiffv1.ConsumerReport) error {
	if report.Name == "" || max(len(report.Name), len(report.Instance)) > wire.MaxConsumerNameBytes || !utf8.ValidString(report.Name) || !utf8.ValidString(report.Instance) {
		return apierror.New(apierror.InvalidArgument, "consumer name and instance have %d and %d bytes, expected UTF-8 of 1 to %d and at most %[3]d",
			len(report.Name), len(report.Instance), wire.MaxConsumerNameBytes)
	}
	if strings.HasPrefix(strings.TrimSpace(report.Instance), wire.GroupInstancePrefix) {
		return apierror.New(apierror.InvalidArgument, "consumer instance is %q, and the prefix %q is reserved for groups", report.Instance, wire.GroupInstancePrefix)
	}
	if err := wire.ValidatePrefixes(report.Prefixes); err != nil {
		return err
	}
	if shardCount := a.GetTopology().GetShardCount(); len(report.Shards) != len(report.Generations) || len(report.Shards) > int(shardCount) ||
		slices.ContainsFunc(report.Shards, func(shard uint32) bool { return shard >= shardCount }) {
		return apierror.New(apierror.InvalidArgument, "the report has %d shards and %d generations, expected equal numbers, of shards below %d", len(report.Shards), len(report.Generations), shardCount)
	}
	needsCommit := report.NeedsCommit && a.CanCommitReport(report.Name)
	// A clone would keep unknown fields of any size, and strings that alias the whole request.
	report = &rootdiffv1.ConsumerReport{
		Name: strings.Clone(report.Name), Instance: wire.DescribeInstance(report.Instance, report.Prefixes), ShardCount: report.ShardCount,
		BehindShardCount: report.BehindShardCount, LagMs: min(report.LagMs, uint64(maximumDuration.Milliseconds())), IsLagUnknown: report.IsLagUnknown,
		Shards: report.Shards, Generations: report.Generations, ReporterId: report.ReporterId, IsFirst: report.IsFirst,
	}
	queued := queuedReport{report, time.Now(), auth.GetQuotaName(ctx)}
	var commitErr error
	if needsCommit {
		commitErr = a.commitConsumerReport(ctx, &peerpb.AgedConsumerReport{Report: report, Credential: queued.credential})
		if commitErr == nil {
			return nil
		}
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	key := getQueueKey(report, report.IsFirst)
	if len(a.consumerReports) >= maxConsumerCount && a.consumerReports[key].report == nil && a.consumerReports[getQueueKey(report, true)].report == nil {
		return apierror.New(apierror.Overloaded, "%d consumer reports are already queued", maxConsumerCount)
	}
	a.consumerReports[key] = queued
	return commitErr
}

// queuedReport is a report that no metadata leader has received yet.
type queuedReport struct {
	report     *rootdiffv1.ConsumerReport
	receivedAt time.Time
	credential string
}

// getQueueKey lets a report replace only an earlier one of its own reporter, and not the first, which identifies the predecessor.
func getQueueKey(report *rootdiffv1.ConsumerReport, isFirst bool) consumerKey {
	return consumerKey{report.Name, fmt.Sprintf("%x %t %s", report.ReporterId, isFirst, report.Instance)}
}

// listConsumerReports returns the reports of one heartbeat, oldest first. No reporter's later report is sent without its queued first one.
func (a *Agent) listConsumerReports() []*peerpb.AgedConsumerReport {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	var selected []queuedReport
	byteCount := 0
	for _, isFirst := range []bool{true, false} {
		for _, queued := range a.consumerReports {
			if queued.report.IsFirst != isFirst {
				continue
			}
			byteCount += queued.report.SizeVT()
			if byteCount > maxHeartbeatReportBytes {
				break
			}
			selected = append(selected, queued)
		}
	}
	slices.SortStableFunc(selected, func(a, b queuedReport) int { return a.receivedAt.Compare(b.receivedAt) })
	var reports []*peerpb.AgedConsumerReport
	now := time.Now()
	for _, queued := range selected {
		reports = append(reports, &peerpb.AgedConsumerReport{Report: queued.report, AgeMs: now.Sub(queued.receivedAt).Milliseconds(), Credential: queued.credential})
	}
	return reports
}

// dropConsumerReports dequeues the delivered reports, except those that a newer one has replaced.
func (a *Agent) dropConsumerReports(delivered []*peerpb.AgedConsumerReport) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for _, aged := range delivered {
		if key := getQueueKey(aged.Report, aged.Report.IsFirst); a.consumerReports[key].report == aged.Report {
			delete(a.consumerReports, key)
		}
	}
}

func (l *leader) recordConsumers(reports []*peerpb.AgedConsumerReport, now time.Time) {
	state, nowUnixMs := l.agent.getState(), l.consumerClock.ConvertTime(now).UnixMilli()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, aged := range reports {
		key := getConsumerKey(aged.Report)
		if l.unsavedConsumers[key] == nil && len(l.unsavedConsumers) >= maxConsumerCount {
			continue
		}
		cursorLifetime := max(getRetention(state), time.Duration(findHold(state, key.name).GetLimitMs())*time.Millisecond)
		reported := &peerpb.ConsumerRecord{Report: aged.Report, ReportedUnixMs: nowUnixMs - aged.AgeMs, Credential: aged.Credential}
		old := l.findConsumer(key)
		l.unsavedConsumers[key] = addReport(old, reported, l.consumerClock.GetHorizon(now, cursorLifetime+getSilenceLimit(state)))
		// The run may end before the next leader gets a report of it.
		if !continuesRun(old, reported) {
			l.urgentConsumers[key] = true
			if findHold(state, key.name) != nil {
				wait.Notify(l.roundDue)
			}
		}
	}
}

// findConsumer returns the newest record of one consumer, or nil. It requires l.mutex.
func (l *leader) findConsumer(key consumerKey) *peerpb.ConsumerRecord {
	saved, unsaved := l.findSavedConsumer(key), l.unsavedConsumers[key]
	if unsaved != nil && isNewer(unsaved, saved) {
		return unsaved
	}
	return saved
}

// saveConsumers replicates the reports that are new or due, and forgets consumers that are long gone,
// or the longest gone if there are too many.
func (l *leader) saveConsumers(now time.Time) {
	l.proposalMutex.Lock() // A removal must not come between reading a record and proposing it.
	defer l.proposalMutex.Unlock()
	state := l.agent.getState()
	generations := metadata.ListGenerations(leaderAccess{l})
	l.recordEndGenerations(state, generations, now)
	saved, nowUnixMs := l.machine.getConsumers(), l.consumerClock.ConvertTime(now).UnixMilli()
	quota, refusedCount := newConsumerQuota(state, saved), 0
	entry, entryBytes := &peerpb.MetadataEntry{}, 0
	l.mutex.Lock()
	for key, record := range l.unsavedConsumers {
		if savedUnixMs := saved[key].GetReportedUnixMs(); !isNewer(record, saved[key]) {
			delete(l.unsavedConsumers, key)
			delete(l.urgentConsumers, key)
		} else if (l.urgentConsumers[key] || nowUnixMs-savedUnixMs > consumerSaveInterval.Milliseconds()) && entryBytes < maxConsumerEntryBytes {
			delete(l.urgentConsumers, key)
			record = quota.admitRecord(record, saved[key])
			if record == nil {
				delete(l.unsavedConsumers, key)
				refusedCount++
				continue
			}
			entry.Consumers = append(entry.Consumers, record)
			entryBytes += proto.Size(record)
		}
	}
	l.mutex.Unlock()
	if refusedCount > 0 {
		l.agent.config.Logger.Warn(`new consumers are not listed, because the list or their credential's share of it is full; see "rootdiff consumer remove"`, "count", refusedCount)
	}
	var times []int64
	for _, record := range saved {
		if !isPermanent(record, state) {
			times = append(times, record.ReportedUnixMs)
		}
	}
	horizon := l.consumerClock.GetHorizon(now, getRetention(state)) - expiredConsumerListing.Milliseconds()
	if excess := len(times) - maxConsumerCount; excess > 0 {
		slices.Sort(times)
		horizon = max(horizon, times[excess-1]+1)
	}
	if len(times) > 0 && slices.Min(times) < horizon {
		entry.ConsumerHorizonUnixMs = horizon
	} else if len(entry.Consumers) == 0 {
		return
	}
	entry.BaseVersion = l.machine.getVersion()
	l.propose(entry) // The reports stay unsaved until a later round finds them in the machine.
}

func (l *leader) removeConsumer(ctx context.Context, request *rootdiffv1.RemoveConsumerRequest) (*rootdiffv1.RemoveConsumerResponse, error) {
	if request.Member != "" {
		return l.groups.RemoveMember(ctx, request)
	}
	instances := l.listInstances(request.Name)
	removed := slices.DeleteFunc(slices.Clone(instances), func(consumer *rootdiffv1.ConsumerStatus) bool {
		return request.Instance != nil && consumer.Instance != *request.Instance || request.OfflineOnly && consumer.IsOnline
	})
	if len(removed) == len(instances) && findHold(l.agent.getState(), request.Name) != nil {
		return nil, apierror.New(apierror.ConditionFailed, `consumer %q has a hold; run "rootdiff consumer release" before removing its last instance`, request.Name)
	}
	if err := l.groups.RemoveGroups(ctx, removed); err != nil {
		return nil, err
	}
	l.proposalMutex.Lock()
	defer l.proposalMutex.Unlock()
	entry := &peerpb.MetadataEntry{BaseVersion: l.machine.getVersion()}
	l.mutex.Lock()
	for _, consumer := range removed {
		entry.RemovedConsumers = append(entry.RemovedConsumers, &rootdiffv1.ConsumerReport{Name: consumer.Name, Instance: consumer.Instance})
		delete(l.unsavedConsumers, consumerKey{consumer.Name, consumer.Instance})
	}
	l.mutex.Unlock()
	// An empty entry confirms that this leader's list is current.
	if !l.propose(entry) {
		return nil, errLeaderChanged
	}
	if len(removed) == 0 {
		return nil, apierror.New(apierror.NotFound, `no instance of consumer %q matches; see "rootdiff consumer list"`, request.Name)
	}
	return &rootdiffv1.RemoveConsumerResponse{Consumers: removed}, nil
}

// isNewer reports whether record replaces saved, which may be nil.
func isNewer(record, saved *peerpb.ConsumerRecord) bool {
	return record.ReportedUnixMs > saved.GetReportedUnixMs() ||
		record.ReportedUnixMs == saved.GetReportedUnixMs() && len(record.EndGenerations) > 0 && !slices.Equal(record.EndGenerations, saved.GetEndGenerations())
}

// getConsumers returns the newest record of each consumer, replicated or not.
func (l *leader) getConsumers() consumerTable {
	// The machine is read under the lock so that no report moves from unsaved to saved unseen.
	l.mutex.Lock()
	defer l.mutex.Unlock()
	records := l.machine.getConsumers()
	for key, record := range l.unsavedConsumers {
		if isNewer(record, records[key]) {
			records[key] = record
		}
	}
	return records
}
