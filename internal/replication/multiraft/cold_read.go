package multiraft

import (
	"errors"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
)

// The committed entries that a lagging follower needs may have left the log's cache. A worker does not wait for the disk: it gives
// Raft none of them, which Raft takes as nothing to send, and has them read on another goroutine. It then prompts Raft again.
// The reads share the pacing of backlog.go.

// maxColdReads is the number of reads that a worker has in flight.
const maxColdReads = 16

type coldReadState struct {
	// coldReadQueue holds each leadership once, from its first miss until its read starts.
	coldReadQueue []coldRead
	coldReadCount int
	// coldEntries is the rest of a finished read, while Raft is prompted to send it.
	coldEntries []*pb.Entry
}

type coldRead struct {
	replica    *replica
	leadership *leadership
}

// takeColdEntries stands in for a leader's read of committed entries that are not cached.
func (r *replica) takeColdEntries(low, high, maxBytes uint64) []*pb.Entry {
	w := r.worker
	if len(w.coldEntries) == 0 || w.coldEntries[0].GetIndex() != low {
		r.queueColdRead()
		return nil
	}
	count, sizeBytes := 1, len(w.coldEntries[0].Data)
	for ; count < min(len(w.coldEntries), int(high-low)); count++ {
		if sizeBytes += len(w.coldEntries[count].Data); uint64(sizeBytes) > maxBytes {
			break
		}
	}
	entries := w.coldEntries[:count:count]
	w.coldEntries = w.coldEntries[count:]
	return entries
}

func (r *replica) queueColdRead() {
	if l := r.leadership; !l.hasColdRead {
		l.hasColdRead = true
		r.worker.coldReadQueue = append(r.worker.coldReadQueue, coldRead{r, l})
	}
}

func (w *worker) canStartColdRead() bool {
	return len(w.coldReadQueue) > 0 && w.coldReadCount < maxColdReads
}

func (w *worker) startColdReads() {
	for w.now >= w.nextBacklogAt && w.canStartColdRead() {
		next := w.coldReadQueue[0]
		w.coldReadQueue = slices.Delete(w.coldReadQueue, 0, 1)
		if next.replica.handleReady(); next.replica.leadership == next.leadership {
			next.replica.startColdRead()
		}
	}
}

// startColdRead serves the most advanced follower that waits. One that Raft still probes needs no entries for that.
func (r *replica) startColdRead() {
	w, l, to, low := r.worker, r.leadership, ReplicaID(0), uint64(0)
	r.getNode().WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		isWaiting := progress.State == tracker.StateReplicate && !progress.IsPaused() && progress.Next <= r.commitIndex
		if isWaiting && ReplicaID(id) != r.id && progress.Next > low {
			to, low = ReplicaID(id), progress.Next
		}
	})
	if l.hasColdRead = to != 0; !l.hasColdRead {
		return
	}
	w.coldReadCount++
	high := r.commitIndex + 1
	w.host.scheduler.startTask(func() {
		entries, err := r.log.Entries(low, high, backlogRoundBytes)
		w.post(func() {
			w.coldReadCount, l.hasColdRead = w.coldReadCount-1, false
			if w.handleDirtyReplicas(); r.leadership != l {
				return
			}
			if err != nil && !errors.Is(err, raft.ErrCompacted) {
				w.host.fail(fmt.Errorf("group %d: read entries [%d, %d): %w", r.slot.id, low, high, err))
				return
			}
			r.sendColdEntries(to, entries)
		})
	})
}

// sendColdEntries prompts Raft with a response to a heartbeat, for which it sends one append.
func (r *replica) sendColdEntries(to ReplicaID, entries []*pb.Entry) {
	w, l, sentBytes := r.worker, r.leadership, r.worker.sentBytes
	r.leaveFastPath()
	w.coldEntries = entries
	for remainingCount := -1; remainingCount != len(w.coldEntries) && r.leadership == l; {
		remainingCount = len(w.coldEntries)
		prompt := r.newRaftMessage(pb.MsgHeartbeatResp, r.id)
		prompt.from = uint64(to)
		r.step(&prompt.message)
		r.handleReady()
	}
	w.coldEntries = nil
	w.nextBacklogAt = max(w.nextBacklogAt, w.now) + timestamp(backlogRoundInterval)*timestamp(w.sentBytes-sentBytes)/backlogRoundBytes
}
