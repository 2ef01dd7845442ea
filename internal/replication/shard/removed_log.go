package shard

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
	"github.com/fourwinds-freight/rootdiff/internal/replication/multiraft"
)

// The log of a removed replica may hold the last readable copy of the versions since its last flush. Before those
// entries are discarded, the node flushes them into a store that it then retires, or reads their versions from the members.

// PreserveEntries is multiraft.Config.PreserveEntries. The closed store stays a source for the members' repairs meanwhile.
func (m *Manager) PreserveEntries(ctx context.Context, log multiraft.RemovedLog) {
	slot := m.getSlot(log.Group)
	slot.detach()
	slot.isPreservingEntries.Store(true)
	defer slot.isPreservingEntries.Store(false)
	for failureCount := 1; ; failureCount++ {
		err := m.flushOrVerifyEntries(ctx, log)
		if err == nil || ctx.Err() != nil {
			return
		}
		m.repairs.config.Logger.Warn("keeping the log entries of a removed replica, which are neither flushed nor verified on a member", "shard", log.Group, "error", err)
		if !wait.Sleep(ctx, wait.GetBackoff(failureCount, repairPollInterval, maxRepairRetryDelay)) {
			return
		}
	}
}

// flushOrVerifyEntries makes one attempt. It tries the alternatives in order of cost.
func (m *Manager) flushOrVerifyEntries(ctx context.Context, log multiraft.RemovedLog) error {
	if err := m.removeReplacements(log.Group); err != nil {
		return err
	}
	root, appliedIndex, found := m.findLastFlush(log.Group)
	if !found || log.FirstIndex > appliedIndex+1 {
		return nil
	}
	writeIndex, publishIndex, err := findLastPublishedWrite(log, appliedIndex)
	if err != nil || writeIndex == 0 {
		return err
	}
	log.LastIndex = publishIndex
	flushErr := m.flushEntries(ctx, log, m.getPath(log.Group, ""))
	if flushErr == nil {
		return nil
	}
	desiredNodes := m.repairs.config.ListDesiredNodes(log.Group)
	// The shard may have left some of the voters since.
	for _, nodeIDs := range [][]uint32{log.Voters, desiredNodes} {
		fetcher := m.newFetcher(log.Group, nodeIDs)
		fetcher.FormerMemberID, fetcher.Pace = m.repairs.config.NodeID, m.repairs.limitRate
		err = fetcher.VerifyChangesThrough(ctx, root, writeIndex)
		fetcher.Close()
		if err == nil {
			return nil
		}
	}
	if copyErr := m.flushEntriesIntoNewStore(ctx, log, slices.Compact(slices.Sorted(slices.Values(slices.Concat(log.Voters, desiredNodes))))); copyErr != nil {
		return errors.Join(flushErr, err, copyErr, m.removeDirectory(log.Group, fetchSuffix))
	}
	return nil
}

// findLastPublishedWrite returns the last publish point after appliedIndex, and the last entry with commands up to that.
// writeIndex is 0 if there is none. Later entries are part of a root that the log does not determine.
func findLastPublishedWrite(log multiraft.RemovedLog, appliedIndex uint64) (writeIndex, publishIndex uint64, _ error) {
	for index := log.LastIndex; index > appliedIndex; index-- {
		entries, err := log.ReadEntries(index, index)
		if err != nil {
			return 0, 0, err
		}
		data := entries[0].Data
		if publishIndex == 0 && isPublishPoint(data) {
			publishIndex = index
		}
		if publishIndex == 0 || data == nil {
			continue
		}
		if _, commands, err := decodeEntry(data, new([]byte), nil); err != nil || len(commands) > 0 {
			return index, publishIndex, err
		}
	}
	return 0, publishIndex, nil
}

// flushEntries applies log, which must end at a publish point, to the closed store in directory. No reader sees the result.
func (m *Manager) flushEntries(ctx context.Context, log multiraft.RemovedLog, directory string) error {
	if m.repairs.config.IsDiskLow() {
		return errNoSpaceForFlush
	}
	slot := m.getSlot(log.Group)
	slot.markUsed()
	defer slot.markUnused()
	store, state, err := m.config.History.Open(directory)
	if err != nil {
		return err
	}
	replica, err := m.newReplica(log.Group, removedGroup{}, directory, store, state)
	if err != nil {
		return err
	}
	replica.isRemoved = true
	if err := errors.Join(replica.applyAndFlush(ctx, log), replica.Close()); err != nil {
		return err
	}
	if durableIndex := replica.GetDurableIndex(); durableIndex < log.LastIndex {
		return fmt.Errorf("flush of %s: expected durable index %d, actual %d", directory, log.LastIndex, durableIndex)
	}
	return nil
}

var errNoSpaceForFlush = errors.New("the disk has too little free space to flush the entries")

func (r *Replica) applyAndFlush(ctx context.Context, log multiraft.RemovedLog) error {
	for r.appliedIndex < log.LastIndex {
		entries, err := log.ReadEntries(r.appliedIndex+1, log.LastIndex)
		if err := errors.Join(err, ctx.Err()); err != nil {
			return err
		}
		if err := r.Apply(entries); err != nil {
			return err
		}
		if r.manager.repairs.config.IsDiskLow() {
			return errNoSpaceForFlush
		}
	}
	r.RequestFlush()
	return nil
}

// flushEntriesIntoNewStore replaces a damaged store by a partial one that begins at its last flush. That retires the damaged one.
func (m *Manager) flushEntriesIntoNewStore(ctx context.Context, log multiraft.RemovedLog, nodeIDs []uint32) error {
	if m.repairs.config.IsDiskLow() {
		return errDiskLow
	}
	if err := m.fetchLastFlush(ctx, log.Group, nodeIDs); err != nil {
		return err
	}
	if err := m.flushEntries(ctx, log, m.getPath(log.Group, fetchSuffix)); err != nil {
		return err
	}
	defer m.getSlot(log.Group).markUnused()
	return m.installDirectory(log.Group, fetchSuffix)
}

// fetchLastFlush builds the closed store's state in the directory with fetchSuffix, from its intact blocks and from nodeIDs.
func (m *Manager) fetchLastFlush(ctx context.Context, shard uint32, nodeIDs []uint32) error {
	source, err := m.openClosedSource(m.getPath(shard, ""))
	if err != nil {
		return err
	}
	defer source.Close()
	task := &fetchTask{manager: m, shard: shard, fetcher: m.newFetcher(shard, nodeIDs), isRebuild: true}
	defer task.fetcher.Close()
	task.reference.Root, task.state, err = source.ReadDurableState()
	if err != nil {
		return err
	}
	// After an error the entries may still apply, since they need not read the damaged block.
	if state, _ := m.rewriteDamagedKeyFiles(ctx, shard, source.Frozen, task.fetcher); state != nil {
		task.state = state
	}
	source.Fallbacks = m.openRetiredSources(shard)
	task.fetcher.Local, task.fetcher.Pace = source, m.newPacer()
	if err := task.fetchFrom(ctx, fetchStart{prepare: task.startEmpty}); err != nil {
		return err
	}
	return linkSubdirectories(m.config.FS, m.getPath(shard, ""), task.getPath())
}

// removedGroup is the raftGroup of a replica that only flushes its log. A failed flush shows in the durable index.
type removedGroup struct{}

func (removedGroup) GetMembers() multiraft.Members { return multiraft.Members{} }
func (removedGroup) Wake()                         {}
func (removedGroup) GetBatchWindow() time.Duration { return 0 }

func (removedGroup) GetQuorumWriteRate() float64 { return math.Inf(1) }

func (removedGroup) HasQuorumApplyBacklog() bool { return false }
func (removedGroup) ReadIndex(done func(error))  { done(multiraft.ErrClosed) }
func (removedGroup) GetStatus() multiraft.Status { return multiraft.Status{} }
func (removedGroup) ReportDamage(error)          {}
