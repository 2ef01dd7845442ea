package shard

import (
	"context"
	"fmt"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/internal/replication/historysync"
	"github.com/fourwinds-freight/rootdiff/internal/replication/multiraft"
)

// lostHistoryMarkerName is an empty file in a partial store whose older history was on lost replicas only. Its repair starts at
// the store's oldest root, after which earlier roots get resnapshot in place of unavailable.
const lostHistoryMarkerName = "older-history-lost"

var _ multiraft.SkippingMachine = (*Replica)(nil)

// SkipTo implements multiraft.SkippingMachine. It publishes the applied writes, since a consumer may have their root from a
// publish point that is lost. It then publishes the same root at the new position, which rings a doorbell on an idle shard too.
func (r *Replica) SkipTo(term, index uint64) error {
	if r.partialSince > 0 {
		if err := r.manager.createMarker(r.manager.getPath(r.shard, ""), lostHistoryMarkerName); err != nil {
			return classifyError(r.shard, err)
		}
	}
	if _, err := r.publishStagedWrites(); err != nil {
		return classifyError(r.shard, err)
	}
	r.version, r.term, r.appliedIndex, r.recoveryGeneration = wire.LatestFormatVersion, term, index, index
	r.advancePosition()
	r.setApplied(r.position, r.clockMs)
	return classifyError(r.shard, r.publishRoot())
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
	const pageRootCount = 1024
	for position := (wire.Position{}); ; {
		roots, err := local.ListRoots(position, pageRootCount)
		for _, root := range roots {
			if root.Generation >= local.PartialSince {
				return root.Root, nil
			}
		}
		if err != nil {
			return wire.Root{}, err
		}
		if len(roots) < 2 {
			return wire.Root{}, fmt.Errorf("shard %d has no root from generation %d on", shard, local.PartialSince)
		}
		position = roots[len(roots)-1].Position
	}
}

// mayHaveLostRoots reports whether a retired store ends in the generations that a recovery has skipped. It is then no source.
func (m *Manager) mayHaveLostRoots(shard uint32, source *historysync.LocalSource) bool {
	root, _, _ := source.ReadDurableState() // The root has the highest generation if it is unreadable.
	return m.repairs.config.IsSkippedGeneration != nil && m.repairs.config.IsSkippedGeneration(shard, root.Generation)
}
