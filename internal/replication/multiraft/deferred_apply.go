package multiraft

import (
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"
)

// A follower holds back committed entries that nobody waits for, and passes them to its machine together
// with the next one that somebody does. A call of Apply has a high fixed cost: two wake-ups, and a machine
// whose state has left the processor's caches. To the rest of the replica, Raft has not yet delivered them.
const (
	// maxDeferredApplyTicks keeps the lag within maxCurrentLag.
	maxDeferredApplyTicks = 3
	// maxDeferredApplyBytes is far below maxApplyingBytes, so Raft goes on delivering.
	maxDeferredApplyBytes = 256 << 10
)

// DeferringMachine is a StateMachine that on a follower need not see some entries at once.
type DeferringMachine interface {
	// CanDeferApply reports whether only ReadIndex callers could notice that the entry with data is not
	// applied. It runs on a Raft worker, concurrently with Apply.
	CanDeferApply(data []byte) bool
}

// deferredApply merges the MsgStorageApply messages of the current RawNode that are held back.
type deferredApply struct {
	// message is nil if there are none.
	message   *pb.Message
	sizeBytes int
	startTick int64
}

// handleCommittedEntries takes a MsgStorageApply.
func (r *replica) handleCommittedEntries(m *pb.Message) {
	deferred := &r.deferredApply
	if deferred.message == nil {
		deferred.message, deferred.startTick = m, r.worker.tickCount
	} else {
		// The entries may be a slice of Raft's own.
		deferred.message.Entries = append(slices.Clip(deferred.message.Entries), m.Entries...)
		deferred.message.Responses = append(deferred.message.Responses, m.Responses...)
	}
	if !r.canDeferEntries(m.Entries) {
		r.applyDeferredEntries()
	}
}

func (r *replica) canDeferEntries(entries []*pb.Entry) bool {
	if r.leadership != nil || len(r.reads) > 0 || !r.hasOpenMachine() {
		return false
	}
	machine, isDeferring := r.machine.StateMachine.(DeferringMachine)
	for _, entry := range entries {
		r.deferredApply.sizeBytes += len(entry.Data)
		if data := convertEntry(entry).Data; !isDeferring || data == nil || !machine.CanDeferApply(data) {
			return false
		}
	}
	return r.deferredApply.sizeBytes <= maxDeferredApplyBytes
}

func (r *replica) applyDeferredEntries() {
	if m := r.deferredApply.message; m != nil {
		r.deferredApply = deferredApply{}
		r.applyEntries(m)
	}
}

func (r *replica) tickDeferredApply() {
	if r.deferredApply.message != nil && r.worker.tickCount-r.deferredApply.startTick >= maxDeferredApplyTicks {
		r.applyDeferredEntries()
	}
}
