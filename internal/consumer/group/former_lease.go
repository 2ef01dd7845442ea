package group

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/peerpb"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

// A lease is settled once its holder starts no further batch and has confirmed all of them. A shard lists the former leases
// that are not, so any number of orderly handovers needs no space. What a shard has evicted counts as unconfirmed.
const (
	maxFormerLeaseCount = 16
	// endGenerationDelay covers the age of the generations that the nodes report.
	endGenerationDelay = 15 * time.Second
)

func isSettled(former *peerpb.FormerLease) bool {
	return former.FinalBatchCount != nil && former.BatchCount >= *former.FinalBatchCount
}

// copyFormerLease returns what progress knows of the former lease with the given ID.
func copyFormerLease(progress *peerpb.GroupProgress, id uint64) *peerpb.FormerLease {
	index := slices.IndexFunc(progress.FormerLeases, func(former *peerpb.FormerLease) bool { return former.Id == id })
	switch {
	case index >= 0:
		return proto.CloneOf(progress.FormerLeases[index])
	case isTracked(progress, id):
		return &peerpb.FormerLease{Id: id, FinalBatchCount: new(uint64)}
	}
	return &peerpb.FormerLease{Id: id}
}

func isTracked(progress *peerpb.GroupProgress, id uint64) bool {
	return progress.FirstTrackedLeaseId != 0 && progress.FirstTrackedLeaseId <= id && id < progress.LeaseId
}

// isConfirmed reports whether every batch that receipt counts has been confirmed before.
func isConfirmed(progress *peerpb.GroupProgress, receipt wire.Receipt) bool {
	if receipt.LeaseID == progress.LeaseId {
		return receipt.BatchCount <= progress.BatchCount
	}
	former := copyFormerLease(progress, receipt.LeaseID)
	return isSettled(former) || receipt.BatchCount <= former.BatchCount
}

// putFormerLease lists former as the last to be evicted.
func putFormerLease(progress *peerpb.GroupProgress, former *peerpb.FormerLease) {
	deleteFormerLease(progress, former.Id)
	progress.FormerLeases = append(progress.FormerLeases, former)
}

func deleteFormerLease(progress *peerpb.GroupProgress, id uint64) {
	progress.FormerLeases = slices.DeleteFunc(slices.Clone(progress.FormerLeases), func(former *peerpb.FormerLease) bool { return former.Id == id })
}

// recordFormerLease lists former unless its absence says the same.
func recordFormerLease(progress *peerpb.GroupProgress, former *peerpb.FormerLease) {
	if isSettled(former) && isTracked(progress, former.Id) {
		deleteFormerLease(progress, former.Id)
	} else {
		putFormerLease(progress, former)
	}
}

func evictFormerLease(progress *peerpb.GroupProgress) {
	evicted := progress.FormerLeases[0]
	progress.FormerLeases = progress.FormerLeases[1:]
	if !isSettled(evicted) && isTracked(progress, evicted.Id) {
		progress.FirstTrackedLeaseId = evicted.Id + 1
	}
}

// recordEndGenerations bounds the roots that the former leases of the shard at index have delivered by its present generation.
func (g *group) recordEndGenerations(index int, generation uint64, now time.Time) {
	for position, former := range g.progress[index].FormerLeases {
		if generation > 0 && former.EndGeneration == 0 && former.EndedUnixMs != 0 && now.Sub(time.UnixMilli(former.EndedUnixMs)) >= endGenerationDelay {
			g.editProgress(index, func(progress *peerpb.GroupProgress) {
				progress.FormerLeases = slices.Clone(progress.FormerLeases)
				progress.FormerLeases[position] = proto.CloneOf(former)
				progress.FormerLeases[position].EndGeneration = max(generation, progress.Generation)
			})
		}
	}
}

// ListRewindRanges returns, for each unsettled former lease of shard, the roots that the repair of its late batches would need.
// A ToGeneration of 0 is not known yet.
func ListRewindRanges(shard uint32, progress *peerpb.GroupProgress) (ranges []*peerpb.HeldRange) {
	for _, former := range progress.FormerLeases {
		if !isSettled(former) && former.SafeCursor != "" {
			ranges = append(ranges, &peerpb.HeldRange{Shard: shard, FromGeneration: getOldestGeneration(former.SafeCursor), ToGeneration: former.EndGeneration})
		}
	}
	return ranges
}
