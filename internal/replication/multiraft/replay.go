package multiraft

import (
	"fmt"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/fourwinds-freight/rootdiff/internal/base/failpoint"
)

// Replay. After a restart Raft runs at once, and counts every committed entry as applied. The
// machines follow in steps, on other goroutines: the first opens a machine, and each later one
// applies entries from the log. A worker therefore reads no old entries, elections do not wait for
// the machines, and the third of them that will lead can go first.

const (
	replayStepEntryCount = 128
	// A worker starts a step while fewer than this many run. The lower limit leaves processors to the
	// groups that already serve, and counts an urgent step twice, because that of a large tree reads in parallel.
	maxUrgentReplaySteps, maxBackgroundReplaySteps = 10, 5
	placementDelayTicks                            = 4
)

// needsReplay reports whether the machine lacks entries that only the log holds.
func (r *replica) needsReplay() bool {
	return !r.isClosed && (r.machineState == machineRestarting || r.hasOpenMachine() && r.machineIndex < r.appliedIndex)
}

// isReplayUrgent reports whether clients wait for this replica: it leads, or is expected to.
func (r *replica) isReplayUrgent() bool {
	return r.leadership != nil || r.leader == 0 && r.isPreferredLeader()
}

func (r *replica) isPreferredLeader() bool {
	desired := r.getDesiredNodes()
	return len(desired) > 0 && desired[0] == r.id.GetNodeID()
}

// scheduleReplay must follow each change that can make needsReplay true.
func (r *replica) scheduleReplay() {
	if !r.isReplayScheduled && r.needsReplay() {
		r.isReplayScheduled = true
		r.worker.replayQueue = append(r.worker.replayQueue, r)
	}
}

func (w *worker) startReplaySteps() {
	w.startSelectedReplaySteps((*replica).isReplayUrgent, func() bool { return w.replayStepCount < failpoint.SelectLimit(maxUrgentReplaySteps, 2) })
	// The placements arrive just after the start, and say which replicas are urgent.
	if len(w.placements) == 0 && w.tickCount < placementDelayTicks {
		return
	}
	w.startSelectedReplaySteps(func(*replica) bool { return true }, func() bool {
		return w.replayStepCount+w.urgentReplayStepCount < failpoint.SelectLimit(maxBackgroundReplaySteps, 1)
	})
}

// startSelectedReplaySteps starts with the preferred leaders. The node that starts first wins most elections, and each
// other node then replays a different part of its groups.
func (w *worker) startSelectedReplaySteps(isSelected func(*replica) bool, canStart func() bool) {
	for _, needsPreference := range [...]bool{true, false} {
		if !canStart() {
			return
		}
		w.replayQueue = slices.DeleteFunc(w.replayQueue, func(r *replica) bool {
			if !canStart() || !isSelected(r) || needsPreference && !r.isPreferredLeader() {
				return false
			}
			r.startReplayStep()
			return true
		})
	}
}

func (r *replica) startReplayStep() {
	r.isReplayScheduled = r.needsReplay()
	if !r.isReplayScheduled {
		return
	}
	w, urgentCount := r.worker, int(encodeBool(r.isReplayUrgent()))
	w.replayStepCount, w.urgentReplayStepCount = w.replayStepCount+1, w.urgentReplayStepCount+urgentCount
	finishStep := func() {
		w.post(func() {
			w.replayStepCount, w.urgentReplayStepCount = w.replayStepCount-1, w.urgentReplayStepCount-urgentCount
			r.updateConfirmation()
			// A replica keeps its turn, since only one that has finished can serve reads or take over from a slow leader.
			r.isReplayScheduled = r.needsReplay()
			if r.isReplayScheduled {
				w.replayQueue = slices.Insert(w.replayQueue, 0, r)
			}
		})
	}
	if r.machineState == machineRestarting {
		r.openMachine(finishStep)
		return
	}
	handle, firstIndex, lastIndex := r.machine, r.machineIndex+1, min(r.machineIndex+failpoint.SelectLimit[uint64](replayStepEntryCount, 3), r.appliedIndex)
	r.machineIndex = lastIndex
	r.slot.queue.pushLong(func() {
		r.replayEntries(handle, firstIndex, lastIndex)
		finishStep()
	})
	r.activateLeaderIfApplied()
	r.releaseReads()
}

// replayEntries runs on the machine queue. The entries are committed and past the machine's durable
// index, so the log keeps them until the machine closes.
func (r *replica) replayEntries(handle *machineHandle, firstIndex, lastIndex uint64) {
	for firstIndex <= lastIndex && !handle.isFailed {
		stored, err := r.log.Entries(firstIndex, lastIndex+1, maxApplyingBytes)
		if err != nil {
			handle.isFailed = true
			if handle.closing.Err() == nil {
				r.worker.host.fail(fmt.Errorf("group %d: read entries [%d, %d]: %w", r.slot.id, firstIndex, lastIndex, err))
			}
			return
		}
		r.callApply(handle, convertEntries(stored))
		firstIndex += uint64(len(stored))
	}
}

func convertEntries(stored []*pb.Entry) []Entry {
	entries := make([]Entry, len(stored))
	for i, entry := range stored {
		entries[i] = convertEntry(entry)
	}
	return entries
}
