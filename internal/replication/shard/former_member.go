package shard

import (
	"context"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/internal/replication/multiraft"
)

// A node that has left a shard without a verified successor, as after a cancelled move, keeps its retired stores until a
// member has verified its own files. Each attempt also tells the members that their repairs can read this node.
// A member does the same on a low disk, where its new copy needs the space of the retired ones.

const (
	formerMemberPollInterval = time.Second
	// formerMemberLifetime is how long repairs read a former member after its last query.
	formerMemberLifetime = 2 * time.Minute
)

// RecordFormerMember makes a node's retired stores a source for the repairs of shard.
func (m *Manager) RecordFormerMember(shard, nodeID uint32) {
	value, found := m.repairs.slots.Load(shard)
	if found {
		value.(*repairSlot).formerMembers.Store(nodeID, time.Now())
	}
}

// addFormerMembers returns nodeIDs and the nodes that have recently announced retired stores.
func (s *repairSlot) addFormerMembers(nodeIDs []uint32) []uint32 {
	for nodeID, announcedAt := range s.formerMembers.Range {
		if time.Since(announcedAt.(time.Time)) < formerMemberLifetime && !slices.Contains(nodeIDs, nodeID.(uint32)) {
			nodeIDs = append(nodeIDs, nodeID.(uint32))
		}
	}
	return nodeIDs
}

// releaseRetiredStoresUntilStopped runs until ctx ends.
func (m *Manager) releaseRetiredStoresUntilStopped(ctx context.Context) {
	for wait.Sleep(ctx, formerMemberPollInterval) {
		names, _ := m.config.FS.List(m.config.Directory)
		for _, name := range names {
			digits, isRetired := strings.CutSuffix(name, retiredSuffix)
			shard, err := strconv.ParseUint(digits, 10, 32)
			if !isRetired || err != nil {
				continue
			}
			if err := m.releaseRetiredStoresIfPeerIntact(ctx, uint32(shard)); err != nil {
				m.repairs.config.Logger.Debug("keeping the retired files of a shard", "shard", shard, "error", err)
			}
		}
	}
}

// releaseRetiredStoresIfPeerIntact does nothing while the node has a replica of shard, or is to get one, unless the disk is low.
func (m *Manager) releaseRetiredStoresIfPeerIntact(ctx context.Context, shard uint32) error {
	config, slot := &m.repairs.config, m.getSlot(shard)
	nodeIDs, group := config.ListDesiredNodes(shard), slot.getGroup()
	if (group != nil || slices.Contains(nodeIDs, config.NodeID)) && !config.IsDiskLow() {
		return nil
	}
	if group != nil {
		nodeIDs = group.GetMembers().Voters
	}
	names, err := m.config.FS.List(m.getPath(shard, retiredSuffix))
	if err != nil {
		return err
	}
	var lastRoots []wire.Root
	for _, source := range m.openRetiredSources(shard) {
		// The root comes from the last file's metadata. It has the highest generation if that is unreadable.
		root, _, _ := source.ReadDurableState()
		source.Close()
		if root.Generation != math.MaxUint64 {
			lastRoots = append(lastRoots, root)
		}
	}
	fetcher := m.newFetcher(shard, nodeIDs)
	defer fetcher.Close()
	fetcher.FormerMemberID, fetcher.Pace = config.NodeID, m.repairs.limitRate
	if err := fetcher.VerifyPeerCopy(ctx, lastRoots); err != nil {
		return err
	}
	if !slot.retirementMutex.TryLock() {
		return multiraft.ErrBusy
	}
	defer slot.retirementMutex.Unlock()
	// releaseRetiredStoresIfComplete deletes the same directory.
	slot.mutex.Lock()
	defer slot.mutex.Unlock()
	currentNames, err := m.config.FS.List(m.getPath(shard, retiredSuffix))
	if err != nil || len(currentNames) != len(names) {
		return multiraft.ErrBusy
	}
	return m.removeDirectory(shard, retiredSuffix)
}
