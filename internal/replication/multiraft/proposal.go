package multiraft

import (
	"math"
	"slices"
	"time"

	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
	"github.com/fourwinds-freight/rootdiff/internal/replication/multiraft/observer"
	"github.com/fourwinds-freight/rootdiff/internal/replication/multiraft/transfer"
)

// A round that takes k proposals delays the worker's next by the Config.Load interval of k messages and the
// round itself. Short delays go through a token bucket, so a quiet node adds none. Longer ones end on a grid, so
// that workers and nodes share fsyncs and packets, and each busy group then proposes once per window.
const (
	// roundMessageCount stands for a round's packets, fsyncs and thread wake-ups,
	// which cost much more than a further proposal in the same round.
	roundMessageCount = 4
	// fullMessageBytes of entries outweigh the fixed cost of a message, so a longer wait for more would save nothing. It
	// would idle the apply of a saturated group, whose clients have a bounded number of writes in flight.
	fullMessageBytes = 16 << 10
	byteRatePeriod   = 100 * time.Millisecond
	// The grids are minBatchWindow times a power of two, so those of all nodes coincide.
	minBatchWindow = 5 * time.Millisecond

	// A leader takes no proposal while this much of its group is unapplied.
	maxUnappliedBytes     = 4 << 20
	maxUnappliedProposals = maxInflightMessages
)

const noDeadline = timestamp(math.MaxInt64)

// proposalState is the part of a worker that paces proposals.
type proposalState struct {
	pacer          wait.Pacer
	nextProposalAt timestamp
	// batchingUntil is in the future while proposal rounds run on a grid.
	batchingUntil timestamp
	// earliestWakeAt is at most the earliest leadership.wakeAt; 0 means none.
	earliestWakeAt timestamp
	spareProposers []*replica
	proposedBytes  byteRate

	logBaseline, applyBaseline wait.Baseline
}

// byteRate measures over periods of at least byteRatePeriod.
type byteRate struct {
	periodStartedAt timestamp
	periodBytes     int
	// perSecond is the rate of the last period.
	perSecond float64
}

func (r *byteRate) addBytes(now timestamp, byteCount int) {
	r.periodBytes += byteCount
	if elapsed := time.Duration(now - r.periodStartedAt); elapsed >= byteRatePeriod {
		*r = byteRate{periodStartedAt: now, perSecond: float64(r.periodBytes) / elapsed.Seconds()}
	}
}

// limitInterval returns interval, or the time for byteCount bytes if that is shorter.
func (r *byteRate) limitInterval(interval time.Duration, byteCount int) time.Duration {
	if r.perSecond*interval.Seconds() <= float64(byteCount) {
		return interval
	}
	return time.Duration(float64(byteCount) / r.perSecond * float64(time.Second))
}

// pendingProposal is a proposal of this term that has not been applied.
type pendingProposal struct {
	index      uint64
	sizeBytes  int
	proposedAt timestamp
	context    any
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

// isBatching reports whether proposal rounds run on a grid. It is safe for concurrent use.
func (w *worker) isBatching() bool { return time.Duration(w.batchWindow.Load()) >= minBatchWindow }

// GetNextRound returns the time until the host next takes proposals, and the batch window. Both are 0
// unless its rounds run on a grid.
func (h *Host) GetNextRound() (delay, window time.Duration) {
	for _, w := range h.workers {
		if w.isBatching() {
			window = max(window, time.Duration(w.batchWindow.Load()))
		}
	}
	if window == 0 {
		return 0, 0
	}
	now := h.getTimestamp()
	return time.Duration(getNextMultiple(now, window) - now), window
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

	proposalCount := 0
	for index, r := range proposers {
		if index%prefetchedReplicaCount == 0 {
			w.prefetchReplicas(proposers[index:min(index+prefetchedReplicaCount, len(proposers))])
		}
		for r.takeProposal() > 0 {
			proposalCount++
			// One entry per window would cap a shard at 1 MiB in up to 80 ms.
			if l := r.leadership; l == nil || l.wakeAt != w.now+timestamp(WakeAtOnce) || !r.canPropose() {
				break
			}
		}
		if r.group.hasWaitingReads.Load() {
			r.startReads()
		}
	}
	clear(proposers)
	w.spareProposers = proposers[:0]
	if proposalCount > 0 {
		w.host.counters.proposals.Add(uint64(proposalCount))
		w.delayNextProposals(proposalCount)
	} else if w.now >= w.batchingUntil {
		w.batchWindow.Store(0)
	}
}

func (w *worker) delayNextProposals(proposalCount int) {
	now := w.host.convertTimestamp(w.now)
	interval := w.host.config.Load.GetRoundInterval(now, roundMessageCount+proposalCount*len(w.host.workers))
	interval = w.proposedBytes.limitInterval(interval, (roundMessageCount+proposalCount)*fullMessageBytes)
	var window time.Duration // The grid that is nearest to interval by ratio.
	for next := minBatchWindow; next*7/10 <= interval; next *= 2 {
		window = next
	}
	if window == 0 {
		window = w.pacer.AddCost(now, interval, wait.TimerBurst)
		w.nextProposalAt = w.now + timestamp(window)
	} else {
		w.nextProposalAt = getNextMultiple(w.now, window)
		w.batchingUntil = w.nextProposalAt + timestamp(window)
	}
	w.batchWindow.Store(int64(window))
}

// observeStage reports one pass through stage whose path has baseline.
func (w *worker) observeStage(stage observer.Stage, baseline *wait.Baseline, startedAt, endedAt timestamp) {
	queueingDelay := baseline.Observe(time.Duration(w.now), time.Duration(endedAt-startedAt))
	w.host.config.Load.ObserveQueueing(w.host.convertTimestamp(w.now), stage, queueingDelay)
}

// takeProposal asks a woken machine for a proposal, and returns its size, or 0 if it had none.
func (r *replica) takeProposal() (sizeBytes int) {
	l, w := r.leadership, r.worker
	if l == nil || !l.isAcceptingProposals {
		r.group.isWoken.Store(false)
		return 0
	}
	// isWoken stays set, which keeps further Wake calls cheap.
	l.isProposalDeferred = !r.canPropose()
	if l.isProposalDeferred {
		return 0
	}
	r.group.isWoken.Store(false)
	proposal, wakeAfter := r.machine.TakeProposal(w.host.convertTimestamp(w.now))
	l.wakeAt = 0
	if wakeAfter > 0 {
		// A long delay ends early, on a heartbeat, so that idle groups add no wake-ups.
		l.wakeAt = w.now + timestamp(wakeAfter)
		if wakeAfter >= 4*heartbeatInterval {
			l.wakeAt -= l.wakeAt % timestamp(heartbeatInterval)
		}
		w.setWakeTimer(l.wakeAt)
	}
	if len(proposal.Data) == 0 {
		return 0
	}
	index := r.lastEntry.index + 1
	if !r.proposeOnFastPath(proposal.Data) {
		w.host.counters.slowProposals.Add(1)
		if err := r.getNode().Propose(proposal.Data); err != nil {
			r.logger.Error("Raft dropped a proposal; giving up leadership", "term", r.term, "error", err)
			r.stopNode()
			r.startNodeIfPossible()
			return 0
		}
	}
	l.proposals = append(l.proposals, pendingProposal{index, len(proposal.Data), w.now, proposal.Context})
	l.unappliedBytes += len(proposal.Data)
	w.proposedBytes.addBytes(w.now, len(proposal.Data))
	if machine := r.machine.deferring; machine != nil && !machine.CanDeferApply(proposal.Data) {
		l.awaitedIndex = index
	}
	r.attachReadsToProposal(index)
	r.handleReady()
	return len(proposal.Data)
}

func (r *replica) canPropose() bool {
	l := r.leadership
	return l.transfer.GetState() != transfer.Transferring && len(r.pendingConfigurations) == 0 &&
		l.unappliedBytes < maxUnappliedBytes && len(l.proposals) < maxUnappliedProposals
}

// resumeProposals queues a machine that was woken while it could not propose.
func (r *replica) resumeProposals() {
	if l := r.leadership; l != nil && l.isProposalDeferred && r.canPropose() {
		l.isProposalDeferred = false
		r.worker.postProposer(r)
	}
}

func (r *replica) takeProposalContext(term uint64) any {
	l := r.leadership
	if l == nil || term != l.term || l.dispatchedCount == len(l.proposals) {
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
		r.worker.observeStage(observer.CommitStage, &l.commitBaseline, l.proposals[count].proposedAt, max(r.appliedAt, l.proposals[count].proposedAt))
	}
	l.proposals = slices.Delete(l.proposals, 0, count)
	l.dispatchedCount -= count
	r.resumeProposals()
}
