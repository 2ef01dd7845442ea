package registry

import (
	"cmp"
	"math"
	"slices"

	"github.com/fourwinds-freight/rootdiff/internal/base/failpoint"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/peerpb"
)

const (
	// maxRangesPerShard and maxHoldCount bound what every log entry of a shard carries.
	maxRangesPerShard = 4
	openEnd           = math.MaxUint64
)

// listHeldRanges returns the roots that the slots of records may have as cursors. Keeping the reported root alone would
// not do, because a consumer applies further batches after its last report.
func listHeldRanges(records []*record, hold *peerpb.HoldRecord, shardCount uint32) (ranges []*peerpb.HeldRange) {
	// A name can have thousands of open slots, of which only the earliest of each shard counts.
	endless := make([]*peerpb.HeldRange, shardCount)
	for _, r := range records {
		for index, shard := range r.Report.Shards {
			from := r.Report.Generations[index]
			switch {
			case failpoint.IsActive("hold_keeps_only_reported_root"):
				ranges = append(ranges, &peerpb.HeldRange{Shard: shard, FromGeneration: from, ToGeneration: from})
			case getShardState(r, index, hold) == stateClosed:
				ranges = append(ranges, &peerpb.HeldRange{Shard: shard, FromGeneration: from, ToGeneration: max(r.EndGenerations[index], from)})
			case endless[shard] == nil:
				endless[shard] = &peerpb.HeldRange{Shard: shard, FromGeneration: from, ToGeneration: openEnd}
				ranges = append(ranges, endless[shard])
			default:
				endless[shard].FromGeneration = min(endless[shard].FromGeneration, from)
			}
		}
	}
	return mergeRanges(ranges)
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
