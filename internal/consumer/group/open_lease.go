package group

import (
	"slices"
	"time"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/peerpb"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

// A member that has lost a shard names the unsettled lease in its heartbeats. That proves that it has outlived the takeover, so
// the successor's first diff does not cover its batches. If it then falls silent, it may have died between a batch and its report.
// The coordinator may fail with it, so the open leases are replicated, though not the times of their heartbeats.

// openLease identifies a former lease of the shard at index.
type openLease struct {
	index int
	id    uint64
}

// recordOpenLeases notes that the sender of heartbeat may still apply batches of the former leases that it names.
func (g *group) recordOpenLeases(heartbeat *rootdiffv1.GroupHeartbeat, now time.Time) {
	recordLease := func(shard uint32, id uint64) {
		index, found := slices.BinarySearch(g.shards, shard)
		switch {
		case !found:
		case heartbeat.IsDisconnected:
			g.closeLease(openLease{index, id}) // recordFinalReceipt rewinds.
		case copyFormerLease(g.progress[index], id).EndedUnixMs != 0:
			g.openLeases[openLease{index, id}] = now
			g.saveOpenFlag(openLease{index, id}, true)
		}
	}
	for _, lease := range heartbeat.OpenLeases {
		recordLease(lease.Shard, lease.Id)
	}
	for _, text := range heartbeat.FinalReceipts {
		receipt, _ := wire.ParseReceipt(text) // ValidateHeartbeat has parsed it.
		recordLease(receipt.Shard, receipt.LeaseID)
	}
}

func (g *group) closeLease(lease openLease) {
	delete(g.openLeases, lease)
	g.saveOpenFlag(lease, false)
}

// saveOpenFlag makes a change of an unsettled lease's IsOpen due for TakeLeaseChanges.
func (g *group) saveOpenFlag(lease openLease, isOpen bool) {
	former := copyFormerLease(g.progress[lease.index], lease.id)
	if former.IsOpen != isOpen && !isSettled(former) {
		former.IsOpen, g.unsavedIndexes[lease.index] = isOpen, true
		g.editProgress(lease.index, func(progress *peerpb.GroupProgress) { putFormerLease(progress, former) })
	}
}

// restoreOpenLeases continues the open leases of earlier coordinators. Their members have until silentAt to name them again.
func (g *group) restoreOpenLeases(silentAt time.Time) {
	for index, progress := range g.progress {
		for _, former := range progress.FormerLeases {
			if former.IsOpen {
				g.openLeases[openLease{index, former.Id}] = silentAt.Add(-wire.GroupLeaseDuration)
			}
		}
	}
}

// rewindSilentLeases repairs the unsettled leases that no heartbeat names any more, if they are within horizon.
func (g *group) rewindSilentLeases(now time.Time, horizon rewindHorizon) {
	for lease, namedAt := range g.openLeases {
		if now.Sub(namedAt) < wire.GroupLeaseDuration || now.Before(g.waitUntil) {
			continue
		}
		g.closeLease(lease)
		former := copyFormerLease(g.progress[lease.index], lease.id)
		if !isSettled(former) && horizon.allowsRewind(former) {
			g.rewindCursor(lease.index, former.SafeCursor)
		}
	}
}
