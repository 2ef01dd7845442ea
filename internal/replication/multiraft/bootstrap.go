package multiraft

import (
	"fmt"
	"maps"
	"slices"

	"github.com/fourwinds-freight/rootdiff/internal/replication/multiraft/election"
	"github.com/fourwinds-freight/rootdiff/internal/storage/raftlog"
)

// BootstrapGroups creates this node's initial replicas, and returns once they are
// durable and open. Groups that do not list this node are skipped, and the first
// node listed campaigns at once.
//
// It takes effect at most once per disk and kind: a map that contains
// MetadataGroup is of the metadata kind, and any other, even an empty one, of the
// shard kind. Until the call for shards, the node does not declare shard replicas
// lost. A node that may have lost its disk must pass an empty map, because a
// second bootstrap would reuse replica IDs.
func (h *Host) BootstrapGroups(groups map[GroupID][]NodeID) error {
	for id, nodes := range groups {
		if err := validateNodes(nodes); err != nil {
			return fmt.Errorf("group %d: %w", id, err)
		}
	}
	finished := make(chan struct{})
	h.bootstrapGroups(groups, func() { close(finished) })
	return h.waitFor(finished)
}

// InitializeLog returns once the log holds a durable batch, so that it never opens as raftlog.Empty again.
func (h *Host) InitializeLog() error {
	finished := make(chan struct{})
	h.mutex.Lock()
	h.appendNodeRecord(func() { close(finished) })
	h.mutex.Unlock()
	return h.waitFor(finished)
}

// appendNodeRecord requires h.mutex.
func (h *Host) appendNodeRecord(onDurable func()) {
	var batch raftlog.Batch
	batch.SetNodeMetadata(h.record.encode())
	h.appendToLog(&batch, onDurable)
}

func (h *Host) bootstrapGroups(groups map[GroupID][]NodeID, onFinished func()) {
	_, hasMetadata := groups[MetadataGroup]
	hasShards := !hasMetadata || len(groups) > 1
	record := h.getRecord()
	creating := newCountdown(func() {
		h.mutex.Lock()
		defer h.mutex.Unlock()
		h.record.hasBootstrappedMetadata = h.record.hasBootstrappedMetadata || hasMetadata
		h.record.hasBootstrappedShards = h.record.hasBootstrappedShards || hasShards
		h.appendNodeRecord(onFinished)
	})
	for _, id := range slices.Sorted(maps.Keys(groups)) {
		if nodes := slices.Clone(groups[id]); !record.hasBootstrapped(id) && slices.Contains(nodes, h.config.NodeID) {
			w, done := h.getWorker(id), creating.add()
			w.post(func() { w.bootstrapGroup(id, nodes, record.wasPossiblyOld, done) })
		}
	}
	creating.finish()
}

func (w *worker) bootstrapGroup(id GroupID, nodes []NodeID, isUnproven bool, onOpened func()) {
	slot := w.getSlot(id)
	if slot.replica != nil || slot.tombstone != nil || slot.isCreating {
		onOpened()
		return
	}
	record := replicaRecord{id: ReplicaID(w.host.config.NodeID), configuration: &configuration{desired: placement{nodes: nodes}}}
	for _, node := range nodes {
		record.configuration.Voters = append(record.configuration.Voters, ReplicaID(node))
	}
	record.configuration.Members = record.configuration.Voters
	if isUnproven {
		record.recoveryRecord.MarkUnproven(w.random)
	}
	r := w.addReplica(slot, record)
	r.stepElection(election.Bootstrap{})
	r.saveRecord()
	r.runWhenDurable(func() { r.openMachine(onOpened) })
}
