package multiraft

import (
	"slices"
	"unsafe"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/fourwinds-freight/rootdiff/internal/base/prefetch"
	"github.com/fourwinds-freight/rootdiff/internal/replication/multiraft/observer"
)

// pendingWrite is what one replica does once a log batch is durable.
type pendingWrite struct {
	replica *replica
	// responses are Raft's, and valid only for nodeGeneration.
	responses       []*pb.Message
	nodeGeneration  uint64
	acknowledgement acknowledgement
	// lastIndex, unless 0, is that of the last entry that the write has added at logVersion.
	lastIndex, logVersion uint64
	callbacks             []func()
	roundNumber           uint64
}

// beginWrite returns this round's write, which is durable together with everything
// that the replica adds to the worker's batch in this round.
func (r *replica) beginWrite() *pendingWrite {
	w := r.worker
	if write := r.lastWrite; write == nil || write.roundNumber != w.roundNumber {
		r.lastWrite = w.spareWrites.take()
		r.lastWrite.replica, r.lastWrite.roundNumber = r, w.roundNumber
		w.writes = append(w.writes, r.lastWrite)
	}
	return r.lastWrite
}

func (r *replica) saveHardState() {
	r.beginWrite()
	r.worker.batch.SetHardState(r.slot.id, r.getHardState())
}

func (r *replica) saveRecord() {
	r.beginWrite()
	r.worker.batch.SetMetadata(r.slot.id, r.encode())
	index := r.configuration.entry.index
	r.runWhenDurable(func() { r.durableConfigurationIndex = index })
}

// runWhenDurable calls a function once all of the replica's writes so far are
// durable, even if the replica has been closed by then.
func (r *replica) runWhenDurable(callback func()) {
	if r.lastWrite == nil {
		callback()
		return
	}
	r.lastWrite.callbacks = append(r.lastWrite.callbacks, callback)
}

// respondWhenDurable steps or sends Raft messages once all writes so far are durable.
func (r *replica) respondWhenDurable(responses []*pb.Message) {
	switch write := r.lastWrite; {
	case write == nil:
		r.deliverResponses(responses)
	case write.responses == nil || write.nodeGeneration != r.nodeGeneration:
		write.responses, write.nodeGeneration = responses, r.nodeGeneration
	default:
		write.responses = append(write.responses, responses...)
	}
}

func (r *replica) deliverResponses(responses []*pb.Message) {
	for _, m := range responses {
		switch {
		case ReplicaID(m.GetTo()) != r.id:
			r.sendRaftMessage(m)
		case r.fastPath.isActive && m.GetType() == pb.MsgStorageAppendResp:
			_ = r.node.Step(m) // It only releases Raft's copies of the entries.
		case r.fastPath.isActive && m.GetType() == pb.MsgAppResp: // durableIndex says the same.
		default:
			r.step(m)
		}
	}
}

func (r *replica) finishWrite(write *pendingWrite) {
	if r.lastWrite == write {
		r.lastWrite = nil
	}
	if r.node != nil {
		if write.logVersion == r.logVersion {
			r.durableIndex = max(r.durableIndex, write.lastIndex)
		}
		if r.fastPath.isActive && r.leadership != nil {
			r.advanceLeaderCommit()
		}
		r.sendAcknowledgement(write.acknowledgement)
		if write.nodeGeneration == r.nodeGeneration {
			r.deliverResponses(write.responses)
		}
		r.applyCommittedEntries()
	}
	for _, callback := range write.callbacks {
		callback()
	}
	r.startNodeIfPossible()
}

func (w *worker) appendBatch() {
	if w.batch.IsEmpty() && len(w.writes) == 0 && len(w.batchCallbacks) == 0 {
		return
	}
	writes, startedAt, operation := w.writes, w.now, w.beginOperation(observer.LogStage, w.now)
	callbacks := w.batchCallbacks
	w.writes, w.batchCallbacks = make([]*pendingWrite, 0, len(writes)), nil
	w.writeStartTicks = append(w.writeStartTicks, w.tickCount)
	w.host.appendToLog(&w.batch, func() {
		w.endOperation(operation)
		w.post(func() {
			w.writeStartTicks = w.writeStartTicks[1:]
			w.observeStage(observer.LogStage, &w.logBaseline, startedAt, w.now)
			for _, callback := range callbacks {
				callback()
			}
			w.finishWrites(writes)
		})
	})
}

func (w *worker) finishWrites(allWrites []*pendingWrite) {
	for writes := range slices.Chunk(allWrites, prefetchedReplicaCount) {
		prefetch.ReadEach(writes, unsafe.Sizeof(pendingWrite{}))
		replicas := make([]*replica, 0, prefetchedReplicaCount)
		for _, write := range writes {
			replicas = append(replicas, write.replica)
		}
		w.prefetchReplicas(replicas)
		for _, write := range writes {
			write.replica.finishWrite(write)
			*write = pendingWrite{}
			w.spareWrites.put(write)
		}
	}
}
