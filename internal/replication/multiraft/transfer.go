package multiraft

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
	"github.com/fourwinds-freight/rootdiff/internal/replication/multiraft/timing"
)

const (
	// transferTimeoutTicks bounds the pause in proposals that a failed transfer causes.
	transferTimeoutTicks = timing.TransferTimeoutTicks
	// transferRetryTicks separates transfers that are not urgent.
	transferRetryTicks = timing.TransferRetryTicks
	// drainDuration is how long a node avoids leadership after TransferLeaderships.
	drainDuration     = 30 * time.Second
	drainPollInterval = 10 * time.Millisecond
)

// TransferLeaderships hands every leadership to a caught-up voter on another node,
// and makes this node avoid leadership for 30 s. It returns an error if ctx ends
// first, or if a group with other voters has none that can take over.
func (h *Host) TransferLeaderships(ctx context.Context) error {
	return h.AvoidLeadership(ctx, drainDuration)
}

// AvoidLeadership is TransferLeaderships with another duration. It does not shorten that of an earlier call.
func (h *Host) AvoidLeadership(ctx context.Context, duration time.Duration) error {
	for until := int64(h.getTimestamp()) + int64(duration); ; {
		if previous := h.drainUntil.Load(); previous >= until || h.drainUntil.CompareAndSwap(previous, until) {
			break
		}
	}
	for {
		var transferringCount, remainingCount atomic.Int32
		counted := make(chan struct{})
		counting := newCountdown(func() { close(counted) })
		for _, w := range h.workers {
			done := counting.add()
			w.post(func() {
				w.visitReplicas(func(r *replica) {
					if r.leadership != nil && !r.configuration.IsSoleVoter(r.id) {
						remainingCount.Add(1)
						if r.continueDrain() {
							transferringCount.Add(1)
						}
					}
				})
				done()
			})
		}
		counting.finish()
		if err := h.waitFor(counted); err != nil || remainingCount.Load() == 0 {
			return err
		}
		if transferringCount.Load() == 0 {
			return fmt.Errorf("%d groups have no voter that can take over leadership", remainingCount.Load())
		}
		if !wait.Sleep(ctx, drainPollInterval) {
			return fmt.Errorf("still the leader of %d groups: %w", remainingCount.Load(), ctx.Err())
		}
	}
}

// continueDrain is yieldLeadership, but is also true while the quorum for a transfer waits for a slow voter's next sync.
func (r *replica) continueDrain() bool {
	if r.yieldLeadership() {
		return true
	}
	for _, p := range r.leadership.peers {
		if r.configuration.IsVoter(p.id) && r.isPeerLive(p) && p.reply.flags&(flagCannotAppend|flagSyncOverdue) == flagSyncOverdue {
			return !r.canElectSuccessor()
		}
	}
	return false
}

func (r *replica) canTakeOver(p *peer) bool {
	return p != nil && p.isCaughtUp && (p.reply.flags&flagAvoidsLeadership == 0 || r.mustOverrideAvoidance(p)) &&
		r.configuration.KeepsVote(p.id) && p.reply.configurationIndex >= r.configuration.entry.index && r.canElectSuccessor()
}

// mustOverrideAvoidance reports whether p can write its log and this leader cannot, or serves nothing because it is damaged.
// Then p is the better leader even if it is draining or unhealthy.
func (r *replica) mustOverrideAvoidance(p *peer) bool {
	if r.machineState == machineDamaged {
		return p.reply.flags&flagCannotAppend == 0
	}
	return r.worker.isDiskStalled() && p.reply.flags&(flagCannotAppend|flagHasStalled) == 0
}

// canElectSuccessor reports whether a quorum can store its votes. Otherwise a transfer would leave the group
// without a leader, whereas this one still confirms reads. Disks fill together, so a reply from before this node's did so proves nothing.
func (r *replica) canElectSuccessor() bool {
	w := r.worker
	w.updateExhaustedAt()
	return r.hasQuorum(w.exhaustedAt == 0 && w.getOldestWriteTicks() < stallTicks && !w.isSyncOverdue, func(p *peer) bool {
		return r.isPeerLive(p) && p.reply.flags&(flagCannotAppend|flagSyncOverdue) == 0 && p.reply.heartbeatSentAt >= w.exhaustedAt
	})
}

func (w *worker) updateExhaustedAt() {
	isExhausted := w.host.config.IsDiskExhausted
	if isExhausted == nil || !isExhausted() {
		w.exhaustedAt = 0
	} else if w.exhaustedAt == 0 {
		w.exhaustedAt = w.now
	}
}

func (r *replica) transferToPreferred(desired []NodeID) {
	l, tick := r.leadership, r.worker.tickCount
	p := r.findPeer(r.configuration.FindReplica(desired[0]))
	if r.canTakeOver(p) && p.hasCompleteHistory() && !p.hasStalled() && tick-p.caughtUpTick >= stableTicks && tick >= l.transferRetryTick && r.pinnedIndex == 0 {
		r.transferLeadership(p.id)
	}
}

// yieldLeadership starts a transfer to the most preferred voter that can take over,
// and reports whether one is in progress.
func (r *replica) yieldLeadership() bool { return r.yieldToEligible(func(*peer) bool { return true }) }

// yieldToEligible is yieldLeadership among the peers that satisfy isEligible.
func (r *replica) yieldToEligible(isEligible func(*peer) bool) bool {
	if r.leadership.transferTarget != 0 {
		return true
	}
	isComplete := func(p *peer) bool { return isEligible(p) && p.hasCompleteHistory() }
	isUnimpaired := func(p *peer) bool {
		return isComplete(p) && p.reply.flags&(flagHasYielded|flagAvoidsLeadership) == 0
	}
	return r.transferToFirst(isUnimpaired) || r.transferToFirst(isComplete) || r.transferToFirst(isEligible)
}

// canReplaceSlowLeader reports whether this leader's slow log justifies a transfer to target. A target that has yielded may
// commit nothing, so it is tried only if this disk is stalled, or if a quorum without a slow disk would make commits faster.
func (r *replica) canReplaceSlowLeader(target *peer) bool {
	if !target.hasYielded() || r.worker.isDiskStalled() {
		return true
	}
	const slowDiskFlags = flagHasStalled | flagAvoidsLeadership
	return r.hasQuorum(false, func(p *peer) bool { return r.isPeerLive(p) && p.reply.flags&slowDiskFlags != slowDiskFlags })
}

// transferToFirst starts a transfer to the most preferred voter that can take over and is eligible.
func (r *replica) transferToFirst(isEligible func(*peer) bool) bool {
	for _, id := range r.listVotersByPreference() {
		if p := r.findPeer(id); r.canTakeOver(p) && isEligible(p) {
			r.transferLeadership(id)
			return true
		}
	}
	return false
}

func (r *replica) transferLeadership(to ReplicaID) {
	l, tick := r.leadership, r.worker.tickCount
	l.transferTarget, l.transferTimeoutTick, l.transferRetryTick = to, tick+transferTimeoutTicks, tick+transferRetryTicks
	// On a follower Raft would forward the request, and the role may have changed in this round.
	r.handleReady()
	if r.leadership == l {
		r.node.TransferLeader(uint64(to))
		r.markDirty()
	}
}
