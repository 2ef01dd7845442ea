package multiraft

import (
	"slices"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"
)

// A node that returns is behind in hundreds of groups at once, and Raft answers one
// acknowledgement with a whole window of entries. Reading and sending all of them in
// one round would stop the worker's other groups, so such acknowledgements are
// queued. To Raft that is network delay.
const (
	// minBacklogEntries is the lag behind the commit index from which an acknowledgement may wait.
	minBacklogEntries = 32
	// After backlogRoundBytes, the next acknowledgement waits for backlogRoundInterval.
	backlogRoundBytes    = 512 << 10
	backlogRoundInterval = 2 * time.Millisecond
)

type backlogState struct {
	backlogAcknowledgements []backlogAcknowledgement
	nextBacklogAt           timestamp
	// sentBytes counts the encoded bytes of all messages.
	sentBytes int
}

type backlogAcknowledgement struct {
	replica    *replica
	leadership *leadership
	message    *pb.Message
}

// deferAcknowledgement reports whether it queued m, a MsgAppResp. No commit depends on one that it queues.
func (r *replica) deferAcknowledgement(m *pb.Message) bool {
	w := r.worker
	if r.leadership == nil || m.GetTerm() != r.term || m.GetReject() || m.GetIndex()+minBacklogEntries > r.commitIndex ||
		len(w.backlogAcknowledgements) >= maxInboxMessages {
		return false
	}
	if p := r.findPeer(ReplicaID(m.GetFrom())); p != nil && p.defersAcknowledgements && r.fastPath.isActive {
		return false
	}
	w.backlogAcknowledgements = append(w.backlogAcknowledgements, backlogAcknowledgement{r, r.leadership, m})
	return true
}

func (w *worker) sendBacklog() {
	if w.now < w.nextBacklogAt {
		return
	}
	count, limit := 0, w.sentBytes+backlogRoundBytes
	for ; count < len(w.backlogAcknowledgements) && w.sentBytes < limit; count++ {
		if next := w.backlogAcknowledgements[count]; next.replica.leadership == next.leadership {
			next.replica.step(next.message)
			w.handleDirtyReplicas()
		}
	}
	w.backlogAcknowledgements = slices.Delete(w.backlogAcknowledgements, 0, count)
	if w.sentBytes >= limit {
		w.nextBacklogAt = w.host.getTimestamp() + timestamp(backlogRoundInterval)
	}
}

func (w *worker) getBacklogDeadline() timestamp {
	if len(w.backlogAcknowledgements) == 0 && !w.canStartColdRead() {
		return noDeadline
	}
	return max(w.nextBacklogAt, w.now)
}
