package multiraft

import (
	"math"
	"slices"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"
)

// The batch window follows from a node-wide budget of proposals per second: a round
// that takes k proposals delays the worker's next by k shares of the budget plus
// proposalRoundCost. Below the budget a proposal is not delayed. Above it the rounds
// grow until each busy group proposes once per window. See journal/replication.md.
const (
	proposalsPerSecond = 4_000
	// proposalRoundCost stands for a round's packets, fsyncs and thread wake-ups,
	// which cost much more than a further proposal in the same round.
	proposalRoundCost = time.Millisecond
	// proposalBurst is the accumulated cost that causes no delay. Go timers are not finer.
	proposalBurst = time.Millisecond
	// Longer delays end on a grid of this or the governor's interval, so that workers and
	// nodes share fsyncs and packets.
	shortBatchWindow = 5 * time.Millisecond
	// Larger rounds ignore the window of a large cluster, which would cap a shard's throughput.
	smallRoundBytes = 256 << 10

	// A leader takes no proposal while this much of its group is unapplied.
	maxUnappliedBytes     = 4 << 20
	maxUnappliedProposals = maxInflightMessages
)

const noDeadline = timestamp(math.MaxInt64)

// proposalState is the part of a worker that paces proposals.
type proposalState struct {
	// budgetSpentUntil is the time up to which the budget is spent.
	budgetSpentUntil timestamp
	nextProposalAt   timestamp
	// batchingUntil is in the future while proposal rounds run on a grid.
	batchingUntil timestamp
	// earliestWakeAt is at most the earliest leadership.wakeAt; 0 means none.
	earliestWakeAt timestamp
	spareProposers []*replica
}

// pendingProposal is a proposal of this term that has not been applied.
type pendingProposal struct {
	index     uint64
	sizeBytes int
	context   any
}

func (w *worker) postProposer(r *replica) {
	w.inboxMutex.Lock()
	w.proposers = append(w.proposers, r)
	isFirst := len(w.proposers) == 1
	w.inboxMutex.Unlock()
	if isFirst {
		w.host.scheduler.wakeWorker(w)
	}
}

func (w *worker) getProposalDeadline() timestamp {
	w.inboxMutex.Lock()
	defer w.inboxMutex.Unlock()
	switch {
	case len(w.proposers) > 0:
		return max(w.nextProposalAt, w.now)
	case w.earliestWakeAt != 0:
		return max(w.nextProposalAt, w.earliestWakeAt)
	}
	return noDeadline
}

func (w *worker) setWakeTimer(at timestamp) {
	if w.earliestWakeAt == 0 || at < w.earliestWakeAt {
		w.earliestWakeAt = at
	}
}

func (w *worker) fireWakeTimers() {
	w.earliestWakeAt = 0
	for _, r := range w.replicas {
		switch l := r.leadership; {
		case l == nil || l.wakeAt == 0:
		case l.wakeAt <= w.now:
			l.wakeAt = 0
			r.group.Wake()
		default:
			w.setWakeTimer(l.wakeAt)
		}
	}
}

func (w *worker) collectProposals() {
	if w.now < w.nextProposalAt {
		return
	}
	if w.earliestWakeAt != 0 && w.earliestWakeAt <= w.now {
		w.fireWakeTimers()
	}
	w.inboxMutex.Lock()
	proposers := w.proposers
	w.proposers = w.spareProposers
	w.inboxMutex.Unlock()

	proposalCount, sizeBytes := 0, 0
	for _, r := range proposers {
		for proposalBytes := r.takeProposal(); proposalBytes > 0; proposalBytes = r.takeProposal() {
			proposalCount, sizeBytes = proposalCount+1, sizeBytes+proposalBytes
			// One entry per window would cap a shard at 1 MiB in 40 ms. See journal/scale.md.
			if l := r.leadership; l == nil || l.wakeAt != w.now+timestamp(WakeAtOnce) || !r.canPropose() {
				break
			}
		}
	}
	clear(proposers)
	w.spareProposers = proposers[:0]
	if proposalCount > 0 {
		w.host.counters.proposals.Add(uint64(proposalCount))
		w.delayNextProposals(proposalCount, sizeBytes)
	} else if w.now >= w.batchingUntil {
		w.batchWindow.Store(0)
	}
}

func (w *worker) delayNextProposals(proposalCount, sizeBytes int) {
	cost := proposalRoundCost + time.Duration(proposalCount*len(w.host.workers))*time.Second/proposalsPerSecond
	governor, now := w.host.config.Governor, w.host.convertTimestamp(w.now)
	window, largeClusterWindow := governor.GetBatchWindow(now), governor.GetLargeClusterWindow(now)
	switch {
	case largeClusterWindow > 0 && sizeBytes < smallRoundBytes:
		w.nextProposalAt = w.now + timestamp(largeClusterWindow)
		w.batchWindow.Store(int64(largeClusterWindow))
		return
	case cost < shortBatchWindow*7/10:
		w.budgetSpentUntil = max(w.budgetSpentUntil, w.now) + timestamp(cost)
		w.nextProposalAt = w.budgetSpentUntil - timestamp(proposalBurst)
		w.batchWindow.Store(int64(max(0, w.nextProposalAt-w.now)))
		return
	case cost < 2*shortBatchWindow*7/10:
		window = shortBatchWindow
	}
	w.nextProposalAt = getNextMultiple(w.now, window)
	w.budgetSpentUntil, w.batchingUntil = w.nextProposalAt, w.nextProposalAt+timestamp(window)
	w.batchWindow.Store(int64(window))
}

// takeProposal asks a woken machine for a proposal, and returns its size, or 0 if it had none.
func (r *replica) takeProposal() (sizeBytes int) {
	l, w := r.leadership, r.worker
	if l == nil || !l.isAcceptingProposals {
		r.group.isWoken.Store(false)
		return 0
	}
	// isWoken stays set, which keeps further Wake calls cheap.
	if l.isProposalDeferred = !r.canPropose(); l.isProposalDeferred {
		return 0
	}
	r.group.isWoken.Store(false)
	proposal, wakeAfter := r.machine.TakeProposal(w.host.convertTimestamp(w.now))
	if l.wakeAt = 0; wakeAfter > 0 {
		// A long delay ends early, on a heartbeat, so that idle groups add no wake-ups.
		if l.wakeAt = w.now + timestamp(wakeAfter); wakeAfter >= 4*heartbeatInterval {
			l.wakeAt -= l.wakeAt % timestamp(heartbeatInterval)
		}
		w.setWakeTimer(l.wakeAt)
	}
	if len(proposal.Data) == 0 {
		return 0
	}
	if err := r.node.Propose(proposal.Data); err != nil {
		r.logger.Error("Raft dropped a proposal; giving up leadership", "term", r.term, "error", err)
		r.stopNode()
		r.startNodeIfPossible()
		return 0
	}
	l.proposals = append(l.proposals, pendingProposal{r.lastEntry.index + 1, len(proposal.Data), proposal.Context})
	l.unappliedBytes += len(proposal.Data)
	r.handleReady()
	return len(proposal.Data)
}

func (r *replica) canPropose() bool {
	l := r.leadership
	return l.transferTarget == 0 && len(r.pendingConfigurations) == 0 &&
		l.unappliedBytes < maxUnappliedBytes && len(l.proposals) < maxUnappliedProposals
}

// resumeProposals queues a machine that was woken while it could not propose.
func (r *replica) resumeProposals() {
	if l := r.leadership; l != nil && l.isProposalDeferred && r.canPropose() {
		l.isProposalDeferred = false
		r.worker.postProposer(r)
	}
}

func (r *replica) takeProposalContext(entry *pb.Entry) any {
	l := r.leadership
	if l == nil || entry.GetTerm() != l.term || l.dispatchedCount == len(l.proposals) {
		return nil
	}
	proposal := &l.proposals[l.dispatchedCount]
	l.dispatchedCount++
	return proposal.context
}

// releaseProposals returns the flow-control credit of the applied proposals.
func (r *replica) releaseProposals() {
	l := r.leadership
	if l == nil {
		return
	}
	count := 0
	for ; count < l.dispatchedCount && l.proposals[count].index <= r.appliedIndex; count++ {
		l.unappliedBytes -= l.proposals[count].sizeBytes
	}
	l.proposals = slices.Delete(l.proposals, 0, count)
	l.dispatchedCount -= count
	r.resumeProposals()
}
