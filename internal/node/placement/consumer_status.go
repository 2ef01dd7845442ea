package placement

import (
	"cmp"
	"slices"
	"time"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/peerpb"
)

func (l *leader) listConsumers(now time.Time) []*rootdiffv1.ConsumerStatus {
	state, heldBytes := l.agent.getState(), map[string]uint64{}
	for _, report := range l.getReports(now) {
		for name, byteCount := range report.HeldBytes {
			heldBytes[name] += byteCount
		}
	}
	now = l.consumerClock.ConvertTime(now)
	consumers := l.groups.ListConsumers()
	for _, record := range l.getConsumers() {
		consumers = append(consumers, describeConsumer(record, state, now))
	}
	for _, status := range consumers {
		if status.IsGroup {
			status.ExpiresInMs = int64(state.Config.RetentionMs) - int64(status.LagMs)
		}
		if hold := findHold(state, status.Name); hold != nil {
			status.HoldLimitMs, status.HeldBytes = hold.LimitMs, heldBytes[hold.Name]
			if now.UnixMilli()-int64(status.LagMs) >= hold.EffectiveUnixMs {
				status.ExpiresInMs = max(status.ExpiresInMs, int64(hold.LimitMs)-int64(status.LagMs))
			}
		}
	}
	slices.SortFunc(consumers, func(a, b *rootdiffv1.ConsumerStatus) int {
		return cmp.Or(cmp.Compare(a.Name, b.Name), cmp.Compare(a.Instance, b.Instance))
	})
	return consumers
}

func (l *leader) listInstances(name string) []*rootdiffv1.ConsumerStatus {
	return slices.DeleteFunc(l.listConsumers(time.Now()), func(consumer *rootdiffv1.ConsumerStatus) bool { return consumer.Name != name })
}

func describeConsumer(record *peerpb.ConsumerRecord, state *peerpb.ClusterState, now time.Time) *rootdiffv1.ConsumerStatus {
	report := record.Report
	status := &rootdiffv1.ConsumerStatus{
		Name: report.Name, Instance: report.Instance, ShardCount: report.ShardCount, BehindShardCount: report.BehindShardCount,
		LagMs: report.LagMs, ReportAgeMs: uint64(max(now.UnixMilli()-record.ReportedUnixMs, 0)), IsLagUnknown: report.IsLagUnknown, IsGroup: isGroup(record),
	}
	status.IsOnline = status.ReportAgeMs < uint64(consumerOfflineTimeout.Milliseconds())
	if !status.IsOnline {
		status.LagMs += status.ReportAgeMs
	}
	for _, other := range record.OtherReporters {
		if now.UnixMilli()-other.ReportedUnixMs < consumerOfflineTimeout.Milliseconds() && other.Report.LagMs > status.LagMs {
			status.LagMs, status.BehindShardCount, status.IsLagUnknown = other.Report.LagMs, other.Report.BehindShardCount, other.Report.IsLagUnknown
		}
	}
	if status.ReportAgeMs < uint64(consumerSaveInterval.Milliseconds()) {
		status.MemberCount = record.MemberCount
	}
	status.ExpiresInMs = int64(state.Config.RetentionMs) - int64(status.LagMs)
	// A successor's clock may be behind that of the leader that raised the retention.
	marginMs := max(now.UnixMilli()-state.Holds.GetExpiredBeforeUnixMs(), 0) - int64(status.LagMs)
	if marginMs < 0 {
		status.ExpiresInMs = min(status.ExpiresInMs, marginMs)
	}
	return status
}
