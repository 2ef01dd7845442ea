package registry

import (
	"cmp"
	"slices"
	"time"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/peerpb"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

const (
	// overdueTimeout is the silence from which a consumer's lag is taken to grow, and offlineTimeout that from which it is offline.
	overdueTimeout = 2 * wire.ConsumerReportInterval
	offlineTimeout = 6 * wire.ConsumerReportInterval
)

type instanceKey struct{ name, instance string }

func getInstanceKey(r *record) instanceKey { return instanceKey{r.Report.Name, r.Report.Instance} }

func isOnline(r *record, nowUnixMs int64) bool {
	return !r.Report.IsFinal && nowUnixMs-r.ReportedUnixMs < offlineTimeout.Milliseconds()
}

// isListed is false for the records that only a hold needs.
func isListed(r *record) bool { return !isGroup(r) && r.ReportedUnixMs != 0 }

// isSilent reports whether the last report of r no longer gives its lag. An earlier leader may have had a later report.
func (l *Leader) isSilent(r *record, nowUnixMs int64) bool {
	return !isOnline(r, nowUnixMs) || nowUnixMs-max(r.ReportedUnixMs, l.clock.GetOrigin().UnixMilli()) >= overdueTimeout.Milliseconds()
}

// ListConsumers returns the instances and the groups, sorted by name and instance.
func (l *Leader) ListConsumers() []*rootdiffv1.ConsumerStatus {
	state, nowUnixMs := l.metadata.GetState(), l.clock.ConvertTime(time.Now()).UnixMilli()
	consumers := l.groups.ListConsumers()
	for _, group := range consumers {
		group.Slots = []*rootdiffv1.SlotStatus{{
			Id: wire.NewGroupSlotID(group.Name, group.Instance).String(), IsOnline: group.IsOnline, ShardCount: group.ShardCount,
			LagMs: group.LagMs, ReportAgeMs: group.ReportAgeMs,
		}}
	}
	byInstance := map[instanceKey][]*record{}
	for _, r := range l.copyNewest() {
		if isListed(r) {
			byInstance[getInstanceKey(r)] = append(byInstance[getInstanceKey(r)], r)
		}
	}
	for _, records := range byInstance {
		consumers = append(consumers, l.describeInstance(records, nowUnixMs))
	}
	heldBytes := map[string]uint64{}
	for _, report := range l.metadata.ListNodeReports() {
		for name, byteCount := range report.HeldBytes {
			heldBytes[name] += byteCount
		}
	}
	for _, consumer := range consumers {
		addExpiry(consumer, state, nowUnixMs)
		if consumer.HoldLimitMs > 0 {
			consumer.HeldBytes = heldBytes[consumer.Name]
		}
	}
	sortConsumers(consumers)
	return consumers
}

func sortConsumers(consumers []*rootdiffv1.ConsumerStatus) {
	slices.SortFunc(consumers, func(a, b *rootdiffv1.ConsumerStatus) int {
		return cmp.Or(cmp.Compare(a.Name, b.Name), cmp.Compare(a.Instance, b.Instance))
	})
}

func (l *Leader) listInstances(name string) []*rootdiffv1.ConsumerStatus {
	return slices.DeleteFunc(l.ListConsumers(), func(consumer *rootdiffv1.ConsumerStatus) bool { return consumer.Name != name })
}

// describeInstance returns the status of the record with the largest lag. A consumer that stores no cursors leaves a slot behind
// at each restart, so such a slot does not count once a later one has replaced it.
func (l *Leader) describeInstance(records []*record, nowUnixMs int64) *rootdiffv1.ConsumerStatus {
	slices.SortFunc(records, func(a, b *record) int { return cmp.Compare(b.ReportedUnixMs, a.ReportedUnixMs) })
	newest := records[0]
	newestCreatedUnixMs := slices.MaxFunc(records, func(a, b *record) int { return cmp.Compare(a.CreatedUnixMs, b.CreatedUnixMs) }).CreatedUnixMs
	status := &rootdiffv1.ConsumerStatus{Name: newest.Report.Name, Instance: newest.Report.Instance, ReportAgeMs: uint64(max(nowUnixMs-newest.ReportedUnixMs, 0))}
	for _, r := range records {
		report, isSilent := r.Report, l.isSilent(r, nowUnixMs)
		lagMs, ageMs := report.LagMs, uint64(max(nowUnixMs-r.ReportedUnixMs, 0))
		if r.CurrentUnixMs != 0 {
			lagMs = uint64(r.ReportedUnixMs - r.CurrentUnixMs)
		}
		if isSilent {
			lagMs += ageMs
		}
		status.Slots = appendSlotStatuses(status.Slots, r, &rootdiffv1.SlotStatus{IsOnline: isOnline(r, nowUnixMs), LagMs: lagMs, ReportAgeMs: ageMs})
		status.IsOnline = status.IsOnline || isOnline(r, nowUnixMs)
		if report.IsTransient && isSilent && r != newest && (report.IsFinal || r.ReportedUnixMs < newestCreatedUnixMs) {
			continue
		}
		status.IsLagUnknown = status.IsLagUnknown || report.IsLagUnknown || r.CurrentUnixMs == 0
		if r == newest || lagMs > status.LagMs {
			status.ShardCount, status.BehindShardCount, status.LagMs = report.ShardCount, report.BehindShardCount, lagMs
		}
	}
	return status
}

// appendSlotStatuses appends a copy of common for each slot of r.
func appendSlotStatuses(statuses []*rootdiffv1.SlotStatus, r *record, common *rootdiffv1.SlotStatus) []*rootdiffv1.SlotStatus {
	var last *rootdiffv1.SlotStatus
	var lastSlot wire.SlotID
	bySlot := map[wire.SlotID]*rootdiffv1.SlotStatus{}
	for index := range r.Report.Shards {
		if slot := getSlot(r, index); last == nil || slot != lastSlot {
			if bySlot[slot] == nil {
				bySlot[slot] = &rootdiffv1.SlotStatus{IsOnline: common.IsOnline, LagMs: common.LagMs, ReportAgeMs: common.ReportAgeMs}
				if hasOwner(r) {
					bySlot[slot].Id = slot.String()
				}
				statuses = append(statuses, bySlot[slot])
			}
			last, lastSlot = bySlot[slot], slot
		}
		last.ShardCount++
	}
	return statuses
}

// addExpiry sets the time that the oldest cursor of consumer has left, and the limit of its hold.
func addExpiry(consumer *rootdiffv1.ConsumerStatus, state *peerpb.ClusterState, nowUnixMs int64) {
	lagMs := int64(consumer.LagMs)
	consumer.ExpiresInMs = getRetention(state).Milliseconds() - lagMs
	// A successor's clock may be behind that of the leader that raised the retention.
	if marginMs := max(nowUnixMs-state.GetHolds().GetExpiredBeforeUnixMs(), 0) - lagMs; marginMs < 0 {
		consumer.ExpiresInMs = min(consumer.ExpiresInMs, marginMs)
	}
	if hold := findHold(state.GetHolds().GetRecords(), consumer.Name); hold != nil {
		consumer.HoldLimitMs = hold.LimitMs
		if nowUnixMs-lagMs >= hold.EffectiveUnixMs {
			consumer.ExpiresInMs = max(consumer.ExpiresInMs, int64(hold.LimitMs)-lagMs)
		}
	}
}

// Stats summarizes the list of consumers, as a whole and by name.
type Stats struct {
	Summary
	SummariesByName map[Name]*Summary
}

// Name identifies all instances of a consumer or a group.
type Name struct {
	Text    string
	IsGroup bool
}

// Summary describes some instances of consumers.
type Summary struct {
	ConsumerCount, OfflineConsumerCount, UnknownLagConsumerCount, BlockedGroupCount int
	// MaxUnheldConsumerLag subtracted from the retention is the time until the first cursor without a hold may expire.
	MaxConsumerLag, MaxUnheldConsumerLag time.Duration
	// MaxOnlineConsumerLag leaves out the slots that have stopped reporting.
	MaxOnlineConsumerLag time.Duration
	// MaxHoldUsage is the largest fraction of its limit that a held consumer's lag has reached.
	MaxHoldUsage float64
	MaxHeldBytes uint64
}

// GetStats returns the gauges of all consumers and groups.
func (l *Leader) GetStats() Stats {
	stats := Stats{SummariesByName: map[Name]*Summary{}}
	for _, consumer := range l.ListConsumers() {
		name := Name{consumer.Name, consumer.IsGroup}
		if stats.SummariesByName[name] == nil {
			stats.SummariesByName[name] = &Summary{}
		}
		stats.addConsumer(consumer)
		stats.SummariesByName[name].addConsumer(consumer)
	}
	return stats
}

func (s *Summary) addConsumer(consumer *rootdiffv1.ConsumerStatus) {
	s.ConsumerCount++
	lag := time.Duration(consumer.LagMs) * time.Millisecond
	s.MaxConsumerLag = max(s.MaxConsumerLag, lag)
	for _, slot := range consumer.Slots {
		if slot.IsOnline {
			s.MaxOnlineConsumerLag = max(s.MaxOnlineConsumerLag, min(lag, time.Duration(slot.LagMs)*time.Millisecond))
		}
	}
	if !consumer.IsOnline {
		s.OfflineConsumerCount++
	}
	if consumer.HoldLimitMs > 0 {
		s.MaxHoldUsage = max(s.MaxHoldUsage, 1-float64(consumer.ExpiresInMs)/float64(consumer.HoldLimitMs))
		s.MaxHeldBytes = max(s.MaxHeldBytes, consumer.HeldBytes)
	} else {
		s.MaxUnheldConsumerLag = max(s.MaxUnheldConsumerLag, lag)
	}
	if len(consumer.BlockingMembers) > 0 {
		s.BlockedGroupCount++
	}
	if consumer.IsLagUnknown {
		s.UnknownLagConsumerCount++
	}
}
