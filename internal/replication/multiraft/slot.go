package multiraft

import (
	"fmt"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/fourwinds-freight/rootdiff/internal/replication/multiraft/membership"
	"github.com/fourwinds-freight/rootdiff/internal/replication/transport"
)

// groupSlot is a node's state for one group. It outlives the group's replicas, of
// which it holds one at a time.
type groupSlot struct {
	id      GroupID
	queue   machineQueue
	replica *replica
	// tombstone is the latest removed replica's knowledge, while there is no replica.
	tombstone *tombstone
	// isCreating is true while leftover state is deleted for a requested replica.
	isCreating bool
}

type tombstone struct {
	term          uint64
	configuration *configuration
	// hasEntries is true while the log holds a RemovedLog.
	hasEntries bool
}

func (w *worker) getSlot(id GroupID) *groupSlot {
	slot := w.slots[id]
	if slot == nil {
		slot = &groupSlot{id: id, queue: machineQueue{worker: w}}
		w.slots[id] = slot
	}
	return slot
}

func (w *worker) restartGroup(id GroupID, record replicaRecord, onRestarted func()) {
	slot, log := w.getSlot(id), w.host.config.Log.GetGroup(id)
	hardState := log.GetHardState()
	if record.isRemoved {
		slot.tombstone = &tombstone{hardState.GetTerm(), record.configuration, hardState.GetCommit() > 0}
		if slot.tombstone.hasEntries {
			w.retireAfterPreservingEntries(slot, record)
			onRestarted()
		} else {
			w.discardMachine(slot, !record.isDiverged, onRestarted)
		}
		return
	}
	r := w.addReplica(slot, record)
	r.term, r.vote = hardState.GetTerm(), hardState.GetVote()
	r.lastEntry.index, _ = log.LastIndex()
	r.lastEntry.term, _ = log.Term(r.lastEntry.index)
	r.commitIndex = max(hardState.GetCommit(), r.getBaseIndex())
	r.durableConfigurationIndex = record.configuration.entry.index
	r.appliedIndex = r.commitIndex
	if id == MetadataGroup {
		r.openMachine(onRestarted)
		return
	}
	r.machineState, r.restartLastIndex = machineRestarting, r.lastEntry.index
	r.scheduleReplay()
	r.startNodeIfPossible()
	onRestarted()
}

// handleCreateRequest creates a replica that is not yet a member. The leader can
// add it only as the next change after the configuration in the request.
func (w *worker) handleCreateRequest(m message, request *createRequest) {
	slot, index := w.getSlot(m.group), request.configuration.entry.index
	if request.configuration.FindReplica(w.host.config.NodeID) != 0 || request.configuration.Validate() != nil {
		return
	}
	if r := slot.replica; r != nil {
		r.adoptConfiguration(request.configuration)
		if !r.isClosed {
			if r.configuration.entry.index == index {
				r.runWhenDurable(func() { r.send(m.from, &createReply{index}) })
			}
			return
		}
	}
	if slot.isCreating || slot.tombstone != nil && (slot.tombstone.hasEntries || slot.tombstone.configuration.entry.index > index) {
		return
	}
	w.createReplica(slot, request.configuration, func(r *replica) { r.send(m.from, &createReply{index}) })
}

// createReplica fills a slot without a replica, and calls onOpened once the new one is durable and open.
func (w *worker) createReplica(slot *groupSlot, configuration *configuration, onOpened func(*replica)) {
	slot.isCreating = true
	w.discardMachineAfterSync(slot, true, func() {
		slot.isCreating = false
		incarnation := 1 + w.random.Uint64N(1<<(63-membership.NodeIDBits)-1)
		id := ReplicaID(incarnation<<membership.NodeIDBits) | ReplicaID(w.host.config.NodeID)
		w.batch.Remove(slot.id)
		r := w.addReplica(slot, replicaRecord{id: id, configuration: configuration})
		r.saveRecord()
		r.runWhenDurable(func() { r.openMachine(func() { onOpened(r) }) })
	})
}

func (w *worker) addReplica(slot *groupSlot, record replicaRecord) *replica {
	r := newReplica(w, slot, record)
	slot.replica, slot.tombstone = r, nil
	w.replicas = append(w.replicas, r)
	w.host.setGroup(slot.id, r.group)
	return r
}

// remove deletes a replica that is in no configuration from r.configuration on. Its state is retired unless isDisposable.
func (r *replica) remove(isDisposable bool) {
	w := r.worker
	r.logger.Info("deleting a replica that is not a member", "configuration_index", r.configuration.entry.index)
	if !isDisposable && !w.host.isDiskLow() {
		r.requestFlush()
	}
	r.close()
	isRetired := !isDisposable && !r.isDiverged
	r.slot.replica, r.slot.tombstone = nil, &tombstone{r.term, r.configuration, isRetired && r.canPreserveEntries()}
	w.replicas = slices.DeleteFunc(slices.Clone(w.replicas), func(other *replica) bool { return other == r })
	w.host.setGroup(r.slot.id, nil)

	record := replicaRecord{id: r.id, isRemoved: true, isDiverged: r.isDiverged, configuration: r.configuration}
	if r.slot.tombstone.hasEntries {
		r.saveHardState()
		w.batch.SetMetadata(r.slot.id, record.encode())
		// The next round can read this one's entries. Their sync may wait for the space that the removal frees.
		w.post(func() { w.retireAfterPreservingEntries(r.slot, record) })
		return
	}
	w.replaceLogWithTombstone(r.slot, record)
	w.discardMachineAfterSync(r.slot, isRetired, func() {})
}

func (w *worker) replaceLogWithTombstone(slot *groupSlot, record replicaRecord) {
	w.batch.Remove(slot.id)
	w.batch.SetMetadata(slot.id, record.encode())
	w.batch.SetHardState(slot.id, &pb.HardState{Term: new(slot.tombstone.term)})
}

// discardMachineAfterSync waits until the slot's tombstone is durable, since a start takes a log without its machine for damage.
// On a low disk it does not, since that sync may need the machine's space. A later replica opens its machine after a later sync.
func (w *worker) discardMachineAfterSync(slot *groupSlot, isRetired bool, onDestroyed func()) {
	discard := func() { w.discardMachine(slot, isRetired, onDestroyed) }
	if slot.tombstone == nil || w.host.isDiskLow() {
		discard()
		return
	}
	w.batchCallbacks = append(w.batchCallbacks, discard)
}

func (w *worker) discardMachine(slot *groupSlot, isRetired bool, onDestroyed func()) {
	discard := w.host.config.Machines.Destroy
	if isRetired {
		discard = w.host.config.Machines.Retire
	}
	slot.queue.pushLong(func() {
		if err := discard(slot.id); err != nil {
			w.host.fail(fmt.Errorf("group %d: delete state machine: %w", slot.id, err))
			return
		}
		w.post(onDestroyed)
	})
}

// routeMessage passes a message to its replica, or answers for a replica that does not exist.
func (w *worker) routeMessage(m message) {
	slot := w.slots[m.group]
	if request, isRequest := m.body.(*createRequest); isRequest {
		w.handleCreateRequest(m, request)
		return
	}
	if slot != nil && slot.replica != nil && slot.replica.id == m.to {
		slot.replica.handleMessage(m)
		return
	}
	reply := message{group: m.group, from: m.to, to: m.from}
	switch body := m.body.(type) {
	case *heartbeat:
		// A shard's bootstrap replica may merely not have been created yet.
		if m.group == MetadataGroup || m.to > ReplicaID(MaxNodeID) || w.host.getRecord().hasBootstrappedShards {
			reply.body = absent{}
		}
	case *poll:
		reply.body = slot.answerPoll(body.nonce)
	}
	if reply.body != nil {
		w.send(transport.Control, reply)
	}
}

// answerPoll answers for an addressee that does not exist. s is nil if the node has never had the group.
func (s *groupSlot) answerPoll(nonce uint64) messageBody {
	switch {
	case s != nil && s.replica != nil:
		return &pollReply{nonce: nonce, term: s.replica.term, configuration: s.replica.configuration}
	case s != nil && s.tombstone != nil:
		return &pollReply{nonce: nonce, term: s.tombstone.term, configuration: s.tombstone.configuration}
	}
	return nil
}
