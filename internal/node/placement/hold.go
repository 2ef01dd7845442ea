package placement

import (
	"cmp"
	"context"
	"math"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/base/failpoint"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/peerpb"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

// A hold keeps a range of roots per shard and reporter. Keeping the reported root alone would not do,
// because a consumer applies further batches between its last report and its end.
//
// The range starts at the reported generation. It is open while the consumer reports, and ends at the
// generation that the shard had when the consumer had been silent for getSilenceLimit. That end is recorded
// for every consumer, so that a hold on one that is already offline is just as cheap. Whatever is unknown
// widens the range. The limit is enforced by the shards' clocks, so no wall clock can end a hold.
const (
	// maxHoldCount and maxRangesPerShard bound what every log entry of a shard carries.
	maxHoldCount      = 32
	maxRangesPerShard = 4
	openEnd           = math.MaxUint64
	// minSilenceLimit covers the interval between two reports, and the age of a live node's heartbeat.
	minSilenceLimit = 15 * time.Second
)

// getSilenceLimit returns for how long a consumer may apply batches while its reports are lost. Each hold
// keeps that much history.
func getSilenceLimit(state *peerpb.ClusterState) time.Duration {
	return max(minSilenceLimit, getRetention(state)/100)
}

func searchHold(records []*peerpb.HoldRecord, name string) (index int, found bool) {
	return slices.BinarySearchFunc(records, name, func(record *peerpb.HoldRecord, name string) int { return strings.Compare(record.Name, name) })
}

// findHold returns nil if the consumer has no hold.
func findHold(state *peerpb.ClusterState, name string) *peerpb.HoldRecord {
	if index, found := searchHold(state.GetHolds().GetRecords(), name); found {
		return state.Holds.Records[index]
	}
	return nil
}

func (d *draft) setHolds(records []*peerpb.HoldRecord) {
	d.Holds, d.isChanged = &peerpb.HoldSet{Version: d.Version, Records: records, ExpiredBeforeUnixMs: d.Holds.GetExpiredBeforeUnixMs()}, true
}

// getExpiryHorizon returns the time before which a superseded root without a hold may have expired.
func getExpiryHorizon(state *peerpb.ClusterState, nowUnixMs int64) int64 {
	return max(nowUnixMs-int64(state.Config.RetentionMs), state.Holds.GetExpiredBeforeUnixMs())
}

// recordExpiry must precede an increase of the retention, which brings no root back.
func (l *leader) recordExpiry(d *draft) {
	d.setHolds(d.Holds.GetRecords())
	d.Holds.ExpiredBeforeUnixMs = getExpiryHorizon(d.ClusterState, l.consumerClock.ConvertTime(time.Now()).UnixMilli())
}

func buildHoldTable(holds *peerpb.HoldSet) wire.HoldTable {
	table := wire.HoldTable{Version: holds.GetVersion(), ByShard: map[uint32][]wire.Hold{}}
	for _, record := range holds.GetRecords() {
		for _, held := range record.Ranges {
			hold := wire.Hold{FromGeneration: held.FromGeneration, ToGeneration: held.ToGeneration, Limit: time.Duration(record.LimitMs) * time.Millisecond}
			table.ByShard[held.Shard] = append(table.ByShard[held.Shard], hold)
		}
	}
	return table
}

func (l *leader) holdConsumer(ctx context.Context, request *rootdiffv1.HoldConsumerRequest) (*rootdiffv1.HoldConsumerResponse, error) {
	err := l.mutate(ctx, func(d *draft) error {
		retentionMs, nowUnixMs := d.Config.RetentionMs, l.consumerClock.ConvertTime(time.Now()).UnixMilli()
		hold := &peerpb.HoldRecord{
			Name: request.Name, LimitMs: request.LimitMs, EffectiveUnixMs: getExpiryHorizon(d.ClusterState, nowUnixMs), Ranges: l.newRangeLister(d.ClusterState)(request.Name),
		}
		records := slices.Clone(d.Holds.GetRecords())
		index, found := searchHold(records, request.Name)
		switch {
		case request.LimitMs <= retentionMs || request.LimitMs > uint64(maximumDuration.Milliseconds()):
			return apierror.New(apierror.InvalidArgument, "the limit is %d ms, expected more than the retention of %s and at most %s",
				request.LimitMs, time.Duration(retentionMs)*time.Millisecond, maximumDuration)
		case len(hold.Ranges) == 0:
			return apierror.New(apierror.NotFound, `consumer %q has never reported; see "rootdiff consumer list"`, request.Name)
		case found:
			hold.EffectiveUnixMs = min(hold.EffectiveUnixMs, max(records[index].EffectiveUnixMs, nowUnixMs-int64(records[index].LimitMs)))
			records[index] = hold
		case len(records) >= maxHoldCount:
			return apierror.New(apierror.TooLarge, "the cluster has its limit of %d holds", maxHoldCount)
		default:
			records = slices.Insert(records, index, hold)
		}
		d.setHolds(records)
		return nil
	})
	if err != nil {
		return nil, err
	}
	return &rootdiffv1.HoldConsumerResponse{Consumers: l.listInstances(request.Name)}, nil
}

func (l *leader) releaseConsumer(ctx context.Context, request *rootdiffv1.ReleaseConsumerRequest) (*rootdiffv1.ReleaseConsumerResponse, error) {
	return &rootdiffv1.ReleaseConsumerResponse{}, l.mutate(ctx, func(d *draft) error {
		index, found := searchHold(d.Holds.GetRecords(), request.Name)
		if !found {
			return apierror.New(apierror.NotFound, "consumer %q has no hold", request.Name)
		}
		d.setHolds(slices.Delete(slices.Clone(d.Holds.Records), index, index+1))
		return nil
	})
}

// listReportedShards returns the shards of a report. One without progress may follow any.
func listReportedShards(state *peerpb.ClusterState, report *rootdiffv1.ConsumerReport) []uint32 {
	if len(report.Shards) > 0 {
		return report.Shards
	}
	shards, _ := wire.SelectShards(nil, state.Config.ShardCount) // Only a listed shard can be invalid.
	return shards
}

// newRangeLister returns listHeldRanges of the newest records, and the roots from the committed cursors of groups on.
func (l *leader) newRangeLister(state *peerpb.ClusterState) func(name string) []*peerpb.HeldRange {
	consumers := l.getConsumers()
	for _, slot := range l.groups.ListSlots() {
		report := &rootdiffv1.ConsumerReport{Shards: slot.Shards, Generations: slot.FromGenerations}
		consumers[consumerKey{slot.Name, slot.Instance}] = &peerpb.ConsumerRecord{Report: report}
	}
	return func(name string) []*peerpb.HeldRange { return listHeldRanges(state, consumers, name) }
}

// listHeldRanges returns the roots that the instances of a consumer may have as cursors.
func listHeldRanges(state *peerpb.ClusterState, consumers consumerTable, name string) (ranges []*peerpb.HeldRange) {
	for key, record := range consumers {
		if key.name != name {
			continue
		}
		ranges = append(ranges, listReporterRanges(state, record)...)
		for _, other := range record.OtherReporters {
			ranges = append(ranges, listReporterRanges(state, other)...)
		}
	}
	return mergeRanges(ranges)
}

func listReporterRanges(state *peerpb.ClusterState, record *peerpb.ConsumerRecord) (ranges []*peerpb.HeldRange) {
	for index, shard := range listReportedShards(state, record.Report) {
		held := &peerpb.HeldRange{Shard: shard}
		if index < len(record.Report.Generations) {
			held.FromGeneration = record.Report.Generations[index]
		}
		held.ToGeneration = max(getEndGeneration(record, index), held.FromGeneration)
		if failpoint.IsActive("hold_keeps_only_reported_root") {
			held.ToGeneration = held.FromGeneration
		}
		ranges = append(ranges, held)
	}
	return ranges
}

// mergeRanges sorts ranges and joins those that overlap. Beyond maxRangesPerShard it joins a shard's oldest ranges, which are the
// first to pass the hold's limit.
func mergeRanges(ranges []*peerpb.HeldRange) (merged []*peerpb.HeldRange) {
	slices.SortFunc(ranges, func(a, b *peerpb.HeldRange) int {
		return cmp.Or(cmp.Compare(a.Shard, b.Shard), cmp.Compare(a.FromGeneration, b.FromGeneration))
	})
	shardRangeCount := 0
	for _, next := range ranges {
		if len(merged) == 0 || merged[len(merged)-1].Shard != next.Shard {
			shardRangeCount = 0
		} else if last := merged[len(merged)-1]; next.FromGeneration <= last.ToGeneration {
			last.ToGeneration = max(last.ToGeneration, next.ToGeneration)
			continue
		}
		merged = append(merged, next)
		shardRangeCount++
		if shardRangeCount > maxRangesPerShard {
			oldest := len(merged) - shardRangeCount
			merged[oldest].ToGeneration = merged[oldest+1].ToGeneration
			merged, shardRangeCount = slices.Delete(merged, oldest+1, oldest+2), maxRangesPerShard
		}
	}
	return merged
}

// coversRanges reports whether outer has every root of inner. Both are results of mergeRanges.
func coversRanges(outer, inner []*peerpb.HeldRange) bool {
	for _, held := range inner {
		for len(outer) > 0 && (outer[0].Shard < held.Shard || outer[0].Shard == held.Shard && outer[0].ToGeneration < held.ToGeneration) {
			outer = outer[1:]
		}
		if len(outer) == 0 || outer[0].Shard != held.Shard || outer[0].FromGeneration > held.FromGeneration {
			return false
		}
	}
	return true
}

// refreshHolds follows the consumers' reports. It widens a hold at once. Narrowing can wait, since it frees nothing
// until the retention has passed, and each change is sent to every node.
func (l *leader) refreshHolds(d *draft, now time.Time) {
	if len(d.Holds.GetRecords()) == 0 {
		return
	}
	listRanges, records := l.newRangeLister(d.ClusterState), slices.Clone(d.Holds.Records)
	mayNarrow := now.Sub(l.holdsChangedAt) >= getRetention(d.ClusterState)/100
	isDue := false
	for index, old := range records {
		records[index] = &peerpb.HoldRecord{Name: old.Name, LimitMs: old.LimitMs, EffectiveUnixMs: old.EffectiveUnixMs, Ranges: listRanges(old.Name)}
		if len(records[index].Ranges) == 0 {
			records[index] = old // The consumer's first report was lost with the last leader.
		}
		isDue = isDue || !coversRanges(old.Ranges, records[index].Ranges) || mayNarrow && !proto.Equal(old, records[index])
	}
	if isDue {
		d.setHolds(records)
		l.holdsChangedAt = now
	}
}

// recordEndGenerations queues the records of silent consumers with the shards' present generations, in which 0 means unknown.
func (l *leader) recordEndGenerations(state *peerpb.ClusterState, generations []uint64, now time.Time) {
	if len(generations) == 0 {
		return
	}
	consumers := l.getConsumers()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if now.Sub(l.listeningSince) < livenessTimeout {
		return // The reports that the nodes have queued may not have arrived.
	}
	horizonUnixMs := l.consumerClock.GetHorizon(now, getSilenceLimit(state))
	isDue := func(record *peerpb.ConsumerRecord) bool {
		isComplete := len(record.EndGenerations) > 0 && !slices.Contains(record.EndGenerations, 0)
		return !isComplete && record.ReportedUnixMs <= horizonUnixMs && !slices.Equal(listEndGenerations(state, record, generations), record.EndGenerations)
	}
	for key := range consumers {
		record := l.findConsumer(key) // A report may have arrived since getConsumers.
		if record == nil || !isDue(record) && !slices.ContainsFunc(record.OtherReporters, isDue) {
			continue
		}
		ended := proto.CloneOf(record)
		if isDue(record) {
			ended.EndGenerations = listEndGenerations(state, record, generations)
		}
		for _, other := range ended.OtherReporters {
			if isDue(other) {
				other.EndGenerations, ended.ReportedUnixMs = listEndGenerations(state, other, generations), record.ReportedUnixMs+1
			}
		}
		l.unsavedConsumers[key] = ended
	}
}

// listEndGenerations returns the end generations of record, with the missing ones taken from generations.
func listEndGenerations(state *peerpb.ClusterState, record *peerpb.ConsumerRecord, generations []uint64) []uint64 {
	shards := listReportedShards(state, record.Report)
	endGenerations := make([]uint64, len(shards))
	copy(endGenerations, record.EndGenerations)
	for index, shard := range shards {
		endGenerations[index] = cmp.Or(endGenerations[index], generations[shard])
	}
	return endGenerations
}

// measureHolds returns the disk space of each hold in the replicas that this node leads.
func (a *Agent) measureHolds(replicas []*peerpb.ReplicaReport) map[string]uint64 {
	holds := a.getState().Holds.GetRecords()
	if len(holds) == 0 {
		return nil
	}
	isUnmeasured, heldBytes := map[uint32]bool{}, map[string]uint64{}
	for _, hold := range holds {
		for _, replica := range replicas {
			isUnmeasured[replica.Group] = replica.IsLeader
		}
		for _, held := range hold.Ranges {
			// A shard's first range is its oldest, and its measure includes the files of the others.
			if isUnmeasured[held.Shard] {
				isUnmeasured[held.Shard] = false
				heldBytes[hold.Name] += a.config.GetHeldBytes(held.Shard, held.FromGeneration, held.ToGeneration)
			}
		}
	}
	return heldBytes
}
