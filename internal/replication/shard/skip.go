package shard

import (
	"context"
	"fmt"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/internal/replication/historysync"
	"github.com/fourwinds-freight/rootdiff/internal/replication/multiraft"
	"github.com/fourwinds-freight/rootdiff/internal/storage/history"
)

// lostHistoryMarkerName is an empty file in a partial store whose older history was on lost replicas only. Its repair starts at
// the store's oldest root, after which earlier roots get resnapshot in place of unavailable.
const lostHistoryMarkerName = "older-history-lost"

var _ multiraft.SkippingMachine = (*Replica)(nil)

// SkipTo implements multiraft.SkippingMachine. It publishes the applied writes, since a consumer may have their root from a
// publish point that is lost. It then publishes the same root at the new position, which rings a doorbell on an idle shard too.
func (r *Replica) SkipTo(term, index uint64) error {
	if _, err := r.publishStagedWrites(); err != nil {
		return classifyError(r.shard, err)
	}
	if r.partialSince > 0 {
		if err := r.abandonOlderHistory(); err != nil {
			return classifyError(r.shard, err)
		}
	}
	r.version, r.term, r.appliedIndex, r.recoveryGeneration = wire.LatestFormatVersion, term, index, index
	r.advancePosition()
	r.setApplied(r.position, r.clockMs)
	return classifyError(r.shard, r.publishRoot())
}

// abandonOlderHistory gives up the roots before partialSince. The timeline then dates no stamp that could belong to one of them,
// because the repaired store cannot tell them from expired roots, and would return its oldest root in their place.
func (r *Replica) abandonOlderHistory() error {
	source := r.openSource()
	defer source.Close()
	oldest, err := findOldestCompleteRoot(r.shard, source)
	if err != nil {
		return err
	}
	// The stamp at which oldest was published is unknown, but is not after the one that superseded it.
	r.clockMs++
	firstStampMs := r.clockMs
	if oldest.Position != r.store.GetCurrentRoot().Position {
		firstStampMs = min(oldest.SupersededMs+1, r.clockMs)
	}
	r.timeline.dropTimesBefore(firstStampMs)
	return r.manager.createMarker(r.manager.getPath(r.shard, ""), lostHistoryMarkerName)
}

// GetRecoveryGeneration returns the generation at which the shard last continued after a lost quorum, or 0. It is constant
// while the replica serves.
func (r *Replica) GetRecoveryGeneration() uint64 { return r.recoveryGeneration }

// findFirstRoot returns the root at which the repair of shard starts.
func (m *Manager) findFirstRoot(ctx context.Context, shard uint32, fetcher *historysync.Fetcher) (wire.Root, error) {
	filesystem, local := m.config.FS, fetcher.Local
	if _, err := filesystem.Stat(filesystem.PathJoin(m.getPath(shard, ""), lostHistoryMarkerName)); err != nil || local.PartialSince == 0 {
		return fetcher.FindFirstRoot(ctx)
	}
	oldest, err := findOldestCompleteRoot(shard, local)
	return oldest.Root, err
}

// findOldestCompleteRoot returns the first root from which a partial store has all history.
func findOldestCompleteRoot(shard uint32, local *historysync.LocalSource) (history.RootRecord, error) {
	const pageRootCount = 1024
	for position := (wire.Position{}); ; {
		roots, err := local.ListRoots(position, pageRootCount)
		for _, root := range roots {
			if root.Generation >= local.PartialSince {
				return root, nil
			}
		}
		if err != nil {
			return history.RootRecord{}, err
		}
		if len(roots) < 2 {
			return history.RootRecord{}, fmt.Errorf("shard %d has no root from generation %d on", shard, local.PartialSince)
		}
		position = roots[len(roots)-1].Position
	}
}

// mayHaveLostRoots reports whether a retired store ends in the generations that a recovery has skipped. It is then no source.
func (m *Manager) mayHaveLostRoots(shard uint32, source *historysync.LocalSource) bool {
	root, _, _ := source.ReadDurableState() // The root has the highest generation if it is unreadable.
	return m.repairs.config.IsSkippedGeneration != nil && m.repairs.config.IsSkippedGeneration(shard, root.Generation)
}
