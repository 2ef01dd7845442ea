package registry

import (
	"cmp"
	"slices"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/peerpb"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

// Migrate converts the consumers and holds of a format before version 4. Their cursors name no slot, so each reporter and each held range
// becomes a record without an owner. It replaces the records of state.Holds. The result depends only on the arguments.
func Migrate(consumers []*peerpb.ConsumerRecord, state *peerpb.ClusterState) (records []*peerpb.SlotRecord) {
	for _, old := range consumers {
		if len(old.Progress) > 0 {
			records = appendClosedGroup(records, old, state)
			continue
		}
		for index, reporter := range append([]*peerpb.ConsumerRecord{old}, old.OtherReporters...) {
			report := reporter.Report
			r := &record{
				Report: &rootdiffv1.ConsumerReport{
					Name: old.Report.Name, Instance: old.Report.Instance, ReporterId: uint64(index), IsFinal: true,
					ShardCount: old.Report.ShardCount, BehindShardCount: report.BehindShardCount, LagMs: report.LagMs, IsLagUnknown: report.IsLagUnknown,
				},
				Credential: old.Credential, CreatedUnixMs: reporter.ReportedUnixMs, ReportedUnixMs: reporter.ReportedUnixMs,
				ActiveUnixMs: reporter.ReportedUnixMs, CurrentUnixMs: reporter.ReportedUnixMs - int64(report.LagMs),
			}
			setOwnerlessRanges(r, listReporterRanges(reporter, state.Config.ShardCount))
			records = append(records, r)
		}
	}
	for index, old := range state.GetHolds().GetRecords() {
		records = appendHeldRanges(records, old)
		state.Holds.Records[index] = &peerpb.HoldRecord{
			Name: old.Name, LimitMs: old.LimitMs, EffectiveUnixMs: old.EffectiveUnixMs, Ranges: old.Ranges, NameHashes: []uint64{wire.HashConsumerName(old.Name)},
		}
	}
	return records
}

// listReporterRanges returns one range per shard, in ascending order. A report without shards may have any root of any shard.
func listReporterRanges(reporter *peerpb.ConsumerRecord, shardCount uint32) (ranges []*peerpb.HeldRange) {
	shards := reporter.Report.Shards
	if len(shards) == 0 {
		shards, _ = wire.SelectShards(nil, shardCount) // Only a listed shard can be invalid.
	}
	for index, shard := range shards {
		held := &peerpb.HeldRange{Shard: shard, ToGeneration: openEnd}
		if index < len(reporter.Report.Generations) {
			held.FromGeneration = reporter.Report.Generations[index]
		}
		if index < len(reporter.EndGenerations) && reporter.EndGenerations[index] != 0 {
			held.ToGeneration = reporter.EndGenerations[index]
		}
		ranges = append(ranges, held)
	}
	slices.SortStableFunc(ranges, func(a, b *peerpb.HeldRange) int { return cmp.Compare(a.Shard, b.Shard) })
	return slices.CompactFunc(ranges, func(a, b *peerpb.HeldRange) bool { return a.Shard == b.Shard })
}

// appendClosedGroup keeps the ends of a held group that has stopped, so that its hold does not grow.
func appendClosedGroup(records []*record, old *peerpb.ConsumerRecord, state *peerpb.ClusterState) []*record {
	name, instance := old.Report.Name, old.Report.Instance
	if len(old.EndGenerations) == 0 || findHold(state.GetHolds().GetRecords(), name) == nil {
		return records
	}
	slot := wire.NewGroupSlotID(name, instance)
	r := &record{
		Report:         &rootdiffv1.ConsumerReport{Name: name, Instance: instance, SlotNameHash: slot.NameHash, SlotNumbers: []uint64{slot.Number}},
		ReportedUnixMs: old.ReportedUnixMs,
	}
	setOwnerlessRanges(r, listReporterRanges(old, state.Config.ShardCount))
	return append(records, r)
}

// appendHeldRanges keeps the ranges of hold, which may stem from reports that were never replicated. Record i has range i of each shard.
func appendHeldRanges(records []*record, hold *peerpb.HoldRecord) []*record {
	var layers [][]*peerpb.HeldRange
	depth := 0
	for index, held := range hold.Ranges {
		if depth++; index == 0 || hold.Ranges[index-1].Shard != held.Shard {
			depth = 0
		}
		if depth == len(layers) {
			layers = append(layers, nil)
		}
		layers[depth] = append(layers[depth], held)
	}
	for index, ranges := range layers {
		// The run IDs of the reporters count up from 0.
		r := &record{Report: &rootdiffv1.ConsumerReport{Name: hold.Name, ReporterId: ^uint64(index), IsFinal: true}}
		setOwnerlessRanges(r, ranges)
		records = append(records, r)
	}
	return records
}
