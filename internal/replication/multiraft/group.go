package multiraft

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fourwinds-freight/rootdiff/internal/base/failpoint"
)

// Group is the handle of one local replica. It is safe for concurrent use. A
// replica that is removed or rebuilt leaves its handle permanently not serving.
type Group struct {
	id     GroupID
	worker *worker
	// replica may be dereferenced only by the worker.
	replica *replica

	status        atomic.Pointer[Status]
	configuration atomic.Pointer[configuration]
	// recoveryWait is nil unless the replica polls its peers.
	recoveryWait     atomic.Pointer[recoveryWait]
	caughtUpReplicas atomic.Pointer[[]ReplicaID]
	quorumClock      atomic.Pointer[[]clockBounds]
	quorumWriteRate  atomic.Int64
	confirmedAt      atomic.Int64
	appliedIndex     atomic.Uint64
	// oldestProposalAge is a time.Duration.
	oldestProposalAge atomic.Int64
	// isWoken is true from Wake until just before the next TakeProposal.
	isWoken               atomic.Bool
	isDamaged             atomic.Bool
	hasQuorumApplyBacklog atomic.Bool
	historyProblem        atomic.Pointer[string]

	standby standbyProgress

	// hasWaitingReads follows waitingReads.
	hasWaitingReads atomic.Bool

	readMutex    sync.Mutex // Guards the fields below. Never held during a callback.
	waitingReads []func(error)
	isClosed     bool
}

// GetID returns the group's ID.
func (g *Group) GetID() GroupID { return g.id }

// Wake reports that the machine has something to propose. It is cheap and never blocks.
func (g *Group) Wake() {
	if !g.isWoken.Load() && !g.isWoken.Swap(true) {
		g.worker.postProposer(g.replica)
	}
}

// GetBatchWindow returns the time between the host's rounds of proposals.
func (g *Group) GetBatchWindow() time.Duration { return time.Duration(g.worker.batchWindow.Load()) }

// ReadIndex calls done exactly once. With nil, this replica has applied everything
// that was committed before the call, and done is serialised with Apply. With
// ErrNoLeader or ErrClosed, done may run on any goroutine, the caller's included.
// done must not block. Concurrent reads share one confirmation.
func (g *Group) ReadIndex(done func(error)) {
	if failpoint.IsActive("stale_read") && g.id != MetadataGroup {
		go done(nil)
		return
	}
	g.readMutex.Lock()
	if g.isClosed {
		g.readMutex.Unlock()
		done(ErrClosed)
		return
	}
	g.waitingReads = append(g.waitingReads, done)
	isFirst := len(g.waitingReads) == 1
	g.hasWaitingReads.Store(true)
	g.readMutex.Unlock()
	if isFirst && !g.expectsProposal() {
		g.worker.postReader(g.replica)
	}
}

// takeReads returns the waiting reads; with isFinal, later ones are refused.
func (g *Group) takeReads(isFinal bool) []func(error) {
	g.readMutex.Lock()
	defer g.readMutex.Unlock()
	reads := g.waitingReads
	g.waitingReads, g.isClosed = nil, g.isClosed || isFinal
	g.hasWaitingReads.Store(false)
	return reads
}

const (
	newReplicaReason     = "new replica: waiting to catch up and be promoted by the leader"
	formerReplicaReason  = "former replica: waiting for its successor to have all history"
	standbyReplicaReason = "standby replica: it serves after a switchover or a recovery"
)

// GetStatus describes the replica. It takes no lock.
func (g *Group) GetStatus() Status {
	status := *g.status.Load()
	status.OldestProposalAge = time.Duration(g.oldestProposalAge.Load())
	if confirmedAt := g.confirmedAt.Load(); confirmedAt != 0 {
		status.ConfirmedAt = g.worker.host.convertTimestamp(timestamp(confirmedAt))
	}
	status.AppliedIndex, status.HistoryProblem = g.appliedIndex.Load(), g.getHistoryProblem()
	if status.StalledReason == newReplicaReason && status.HistoryProblem != "" {
		status.StalledReason = "new replica: " + status.HistoryProblem
	}
	if status.Serving && g.isDamaged.Load() {
		status.Serving, status.IsLeader, status.StalledReason = false, false, ErrDamaged.Error()
	}
	return status
}

// GetFirstLogIndex returns the index of the first entry that the log has or will have.
func (g *Group) GetFirstLogIndex() uint64 {
	index, _ := g.worker.host.config.Log.GetGroup(g.id).FirstIndex()
	return index
}

// GetMembers returns the latest configuration that this replica knows to be committed.
func (g *Group) GetMembers() Members {
	configuration := g.configuration.Load()
	members := Members{
		Voters: listNodes(configuration.Voters), Learners: listNodes(configuration.ListLearners()), OutgoingVoters: listNodes(configuration.OutgoingVoters),
	}
	if caughtUp := g.caughtUpReplicas.Load(); caughtUp != nil {
		for _, id := range *caughtUp {
			if configuration.IsVoter(id) {
				members.CaughtUp = append(members.CaughtUp, id.GetNodeID())
			} else if configuration.IsMember(id) {
				members.CaughtUpLearners = append(members.CaughtUpLearners, id.GetNodeID())
			}
		}
	}
	return members
}

// ReportDamage stops the replica from serving at once, and has it rebuilt. It never blocks.
func (g *Group) ReportDamage(err error) {
	if !g.isDamaged.Swap(true) {
		g.worker.post(func() { g.replica.markDamaged(err) })
	}
}

func (r *replica) publishStatus() {
	reason := r.getStalledReason()
	r.isServing = reason == ""
	r.publishRecoveryWait()
	r.group.status.Store(&Status{
		IsLeader: r.leadership != nil && r.isServing, Leader: r.leader.GetNodeID(), Term: r.term,
		Serving: r.isServing, StalledReason: reason, IsRepairable: r.machineState == machineDamaged && !r.isDiverged && !r.isClosed,
		IsDamaged: r.damage != nil, IsDiverged: r.isDiverged, IsLearner: slices.Contains([]string{newReplicaReason, formerReplicaReason, standbyReplicaReason}, reason),
	})
}

func (r *replica) getStalledReason() string {
	switch {
	case r.isClosed:
		return ErrClosed.Error()
	case !r.recovery.CanJoinRaft():
		return r.describePolling()
	case r.damage != nil:
		return fmt.Sprintf("waiting for a leader to rebuild this damaged replica: %v", r.damage)
	case r.recovery.IsCatchingUp():
		return fmt.Sprintf("the disk may be old: waiting for a leader to replicate entry %d of term %d",
			r.recoveryRecord.RequiredEntry.Index, r.recoveryRecord.RequiredEntry.Term)
	case r.machineState == machineRestoring:
		return "receiving a snapshot"
	case r.machineState != machineOpen:
		return "opening the state machine"
	case !r.configuration.IsVoter(r.id) && r.configuration.desired.isStandby(r.id):
		return standbyReplicaReason
	case !r.configuration.IsVoter(r.id) && !slices.Contains(r.configuration.desired.nodes, r.id.GetNodeID()):
		return formerReplicaReason
	case !r.configuration.IsVoter(r.id):
		return newReplicaReason
	}
	return ""
}
