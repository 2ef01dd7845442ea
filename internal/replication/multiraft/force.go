package multiraft

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/fourwinds-freight/rootdiff/internal/replication/multiraft/membership"
	"github.com/fourwinds-freight/rootdiff/internal/replication/multiraft/recovery"
	"github.com/fourwinds-freight/rootdiff/internal/storage/raftlog"
)

// A group whose majority is gone for good is forced: one replica installs a snapshot on itself, in which it is the only member.
// The snapshot has the state after the replica's log, at an entry beyond all that the lost replicas can have. The
// other replicas find themselves removed, so none keeps an entry that the forced one lacks.
//
// The lost leader may have acknowledged any entry beyond the replica's commit index, so those count. But a leader that survives knows
// that it has acknowledged none after its own. A successor may have acknowledged or refused their retries, so the caller omits the
// entries from the first refusable one on; see Config.IsRefusable.
//
// The caller must first ensure that no lost replica ever reaches a survivor again. One log batch changes the configuration, after
// the machine has flushed. A crash before it leaves the group without a quorum, and the machine ahead of the log.

// SkippingMachine is a StateMachine whose group can be forced.
type SkippingMachine interface {
	// SkipTo is serialised with Apply. It is Apply for an entry that leaves a gap in the log, which holds lost entries.
	SkipTo(term, index uint64) error
}

// Configuration is a group's membership as of the log entry at Index.
type Configuration struct {
	Index uint64
	membership.Configuration
}

// Inspection is what a node knows of one group.
type Inspection struct {
	Group GroupID
	Term  uint64
	// Replica is 0 if the node has only a tombstone. Of the fields below, only Configuration is then set.
	Replica                                        ReplicaID
	LastTerm, LastIndex, CommitIndex, AppliedIndex uint64
	// Configuration is committed. PendingConfigurations are the later ones in the log.
	Configuration                     Configuration
	PendingConfigurations             []Configuration
	IsDamaged, LacksHistory, IsLeader bool
	// IsUnproven is true while the replica waits for all its peers, or for ConfirmDisk.
	IsUnproven bool
	// MayBeRolledBack is true until an unproven replica has caught up, or until ConfirmDisk.
	MayBeRolledBack bool
	// StandbyIndex is the highest that a leader has reported to this process as stored in two sites, or 0.
	StandbyIndex uint64
	// This replica led OwnTerm. That term's entries up to OwnUsableIndex are committed, or are not refusable. Both may be 0.
	OwnTerm, OwnUsableIndex uint64
	// ConfirmedAt is that of Status.
	ConfirmedAt time.Time

	// log is nil for a tombstone.
	log *raftlog.Group
}

// InspectGroups returns the node's replicas and tombstones, in any order.
func (h *Host) InspectGroups(ctx context.Context) (inspections []Inspection, _ error) {
	results := make(chan []Inspection, len(h.workers))
	for _, w := range h.workers {
		w.post(func() { results <- w.inspectSlots() })
	}
	for range h.workers {
		select {
		case result := <-results:
			inspections = append(inspections, result...)
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-h.stopped.Done():
			return nil, ErrClosed
		}
	}
	for index := range inspections {
		if inspection := &inspections[index]; inspection.OwnTerm != 0 && inspection.OwnTerm == inspection.LastTerm {
			inspection.OwnUsableIndex = h.findUsableIndex(inspection)
		}
	}
	return inspections, nil
}

// findUsableIndex returns the index before the first uncommitted entry that is refusable, unreadable or replaced since inspection.
// It reads the log, so it must not run on a worker.
func (h *Host) findUsableIndex(inspection *Inspection) uint64 {
	index := max(inspection.OwnUsableIndex, inspection.CommitIndex)
	for index < inspection.LastIndex {
		entries, err := inspection.log.Entries(index+1, inspection.LastIndex+1, maxApplyingBytes)
		if err != nil {
			return index
		}
		for _, entry := range convertEntries(entries) {
			isRefusable := entry.Data != nil && (h.config.IsRefusable == nil || h.config.IsRefusable(inspection.Group, entry.Data))
			if isRefusable || entry.Term != inspection.OwnTerm {
				return index
			}
			index = entry.Index
		}
	}
	return index
}

func (c *configuration) export() Configuration { return Configuration{c.entry.index, c.Configuration} }

func (w *worker) inspectSlots() (inspections []Inspection) {
	for id, slot := range w.slots {
		r := slot.replica
		if r == nil {
			if slot.tombstone != nil {
				inspections = append(inspections, Inspection{Group: id, Term: slot.tombstone.term, Configuration: slot.tombstone.configuration.export()})
			}
			continue
		}
		status := r.group.GetStatus()
		inspection := Inspection{
			Group: id, Term: r.term, Replica: r.id, LastTerm: r.lastEntry.term, LastIndex: r.lastEntry.index, CommitIndex: r.commitIndex, AppliedIndex: status.AppliedIndex,
			Configuration: r.configuration.export(), IsDamaged: r.damage != nil, IsUnproven: r.recovery.GetState() == recovery.Polling,
			LacksHistory: !r.hasCompleteHistory(), IsLeader: status.IsLeader, ConfirmedAt: status.ConfirmedAt, StandbyIndex: r.group.standby.index.Load(),
			MayBeRolledBack: r.mayBeRolledBack(), log: r.log,
		}
		ownCommit := r.getLastOwnCommit()
		inspection.OwnTerm, inspection.OwnUsableIndex = ownCommit.term, ownCommit.index
		for _, pending := range r.pendingConfigurations {
			inspection.PendingConfigurations = append(inspection.PendingConfigurations, pending.export())
		}
		inspections = append(inspections, inspection)
	}
	return inspections
}

// getLastOwnCommit returns what lastOwnCommit would be if the leadership ended now. A leader accepts no proposal before its first commit.
func (r *replica) getLastOwnCommit() entryID {
	if l := r.leadership; l != nil && r.lastEntry.term == l.term && l.firstIndex <= r.commitIndex && r.commitIndex < r.lastEntry.index {
		return entryID{l.term, r.commitIndex}
	}
	return r.lastOwnCommit
}

// ForceRequest selects the replica from which a group continues.
type ForceRequest struct {
	Group GroupID
	// Replica is the one to force, or 0 for an empty one. That replaces any replica of the node that has entries.
	Replica ReplicaID
	// Term and Index are those of the snapshot.
	Term, Index uint64
	// LastIndex, unless it is 0, is the last uncommitted entry to apply.
	LastIndex uint64
	// ConfigurationIndex is that of the configuration which has lost its majority. A replica that knows a later one refuses.
	ConfigurationIndex uint64
}

// ForceGroup returns once the replica is durably the only member of its group, which confirms its disk too. It is safe to
// repeat. After ErrBusy a later attempt may succeed.
func (h *Host) ForceGroup(request ForceRequest) error {
	w, result := h.getWorker(request.Group), make(chan error, 1)
	w.post(func() { w.forceGroup(request, func(err error) { result <- err }) })
	select {
	case err := <-result:
		return err
	case <-h.stopped.Done():
		return ErrClosed
	}
}

func (w *worker) forceGroup(request ForceRequest, done func(error)) {
	slot := w.getSlot(request.Group)
	r := slot.replica
	if r != nil {
		r.handleReady()
	}
	switch {
	case r != nil && r.configuration.entry.index >= request.Index && r.configuration.entry.term >= request.Term:
		r.runWhenDurable(func() { done(nil) })
	case r != nil && r.configuration.entry.index > request.ConfigurationIndex:
		done(fmt.Errorf("expected a configuration up to index %d, actual %d", request.ConfigurationIndex, r.configuration.entry.index))
	case request.Replica != 0 && (r == nil || r.id != request.Replica):
		done(fmt.Errorf("replica %d no longer exists", request.Replica))
	case r == nil:
		w.createEmptyReplica(slot)
		done(ErrBusy)
	case r.isClosed:
		done(ErrBusy)
	case request.Replica == 0 && (r.lastEntry.index > 0 || r.damage != nil):
		// No member could verify its unflushed entries.
		r.commitIndex = r.getBaseIndex()
		r.remove(false)
		done(ErrBusy)
	default:
		r.force(entryID{request.Term, request.Index}, min(cmp.Or(request.LastIndex, r.lastEntry.index), r.lastEntry.index), done)
	}
}

// createEmptyReplica creates a replica that is no member of its configuration, and so takes no part in Raft until it is forced.
func (w *worker) createEmptyReplica(slot *groupSlot) {
	if slot.isCreating || slot.tombstone != nil && slot.tombstone.hasEntries {
		return
	}
	// No created replica has the ID of a bootstrap replica.
	voters := []ReplicaID{ReplicaID(w.host.config.NodeID)}
	w.createReplica(slot, &configuration{Configuration: membership.Configuration{Members: voters, Voters: voters}}, func(*replica) {})
}

func (r *replica) force(entry entryID, lastIndex uint64, done func(error)) {
	switch {
	case r.damage != nil:
		done(fmt.Errorf("%w: %w", ErrDamaged, r.damage))
		return
	case !r.hasOpenMachine():
		if r.cancelRestore != nil {
			r.cancelRestore()
		}
		done(ErrBusy)
		return
	case entry.term <= r.term || entry.index <= max(r.lastEntry.index, r.machineIndex):
		done(fmt.Errorf("expected an entry after term %d and index %d, actual %d and %d", r.term, max(r.lastEntry.index, r.machineIndex), entry.term, entry.index))
		return
	}
	lastIndex = max(lastIndex, r.commitIndex)
	r.logger.Warn("continuing without the lost majority; the entries after the last are lost", "last_term", r.lastEntry.term, "last_index", lastIndex,
		"next_term", entry.term, "next_index", entry.index)
	r.stopNode()
	r.machineState = machineOpening
	r.publishStatus()
	r.failReads(ErrNoLeader)
	r.closeMachine()
	r.hasBegunRestore = true
	r.saveRecord()
	r.runWhenDurable(func() {
		if r.isClosed {
			done(ErrClosed)
			return
		}
		r.slot.queue.pushLong(func() {
			err := r.skipClosedMachine(lastIndex, entry)
			r.worker.post(func() { r.finishForce(entry, err, done) })
		})
	})
}

// skipClosedMachine runs on the machine queue. It applies the log up to lastIndex, committed or not, and flushes at entry.
func (r *replica) skipClosedMachine(lastIndex uint64, entry entryID) error {
	host := r.worker.host
	machine, err := host.config.Machines.Open(r.group)
	if err != nil {
		return err
	}
	handle := &machineHandle{StateMachine: machine, closing: host.stopped}
	r.replayEntries(handle, machine.GetDurableIndex()+1, lastIndex)
	if skipping, canSkip := machine.(SkippingMachine); !canSkip {
		err = fmt.Errorf("a %T cannot skip entries", machine)
	} else if handle.isFailed {
		err = fmt.Errorf("applying the entries up to index %d failed", lastIndex)
	} else if err = skipping.SkipTo(entry.term, entry.index); err == nil {
		machine.RequestFlush()
	}
	if err := errors.Join(err, machine.Close()); err != nil {
		return err
	}
	if durableIndex := machine.GetDurableIndex(); durableIndex != entry.index {
		return fmt.Errorf("expected durable index %d after the flush, actual %d", entry.index, durableIndex)
	}
	return nil
}

func (r *replica) finishForce(entry entryID, err error, done func(error)) {
	switch {
	case r.isClosed:
		done(ErrClosed)
		return
	case errors.Is(err, ErrDamaged):
		r.markDamaged(err)
	case err == nil:
		r.recoveryRecord = recovery.Record[ReplicaID]{Number: r.recoveryRecord.Number}
		r.recovery = recovery.NewMachine(r.id, r.recoveryRecord, r.worker.random)
		r.matchedIndex, r.pinnedIndex = 0, 0
		members := []ReplicaID{r.id}
		r.installSnapshot(&snapshotTrailer{entry, &configuration{
			entry: entry, Configuration: membership.Configuration{Members: members, Voters: slices.Clone(members)}, desired: r.getPlacement(),
		}})
	}
	r.runWhenDurable(func() { r.openMachine(func() { done(err) }) })
}
