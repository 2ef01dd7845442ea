package shard

import (
	"cmp"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fourwinds-freight/rootdiff/internal/base/prefetch"
	"github.com/fourwinds-freight/rootdiff/internal/node/admission"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/internal/replication/multiraft"
)

const (
	// maxEntryBytes is exceeded only by an entry with a single command.
	maxEntryBytes = 1 << 20
	// The pending bytes of a shard and of a node are those of writes that are queued or proposed.
	maxShardPendingBytes = 32 << 20
	maxNodePendingBytes  = 256 << 20
	// maxUncheckedBytes is how much a shard's queue grows between two checks of the limits, which read state that other processors write.
	maxUncheckedBytes = 8 << 10
	// idleWakeInterval is how often an idle leader checks whether its clock must advance.
	idleWakeInterval = 500 * time.Millisecond
	// maxEarlyPublishCount is how many roots a shard may publish within the publish interval after it was idle.
	maxEarlyPublishCount = 2
	minPublishInterval   = 25 * time.Millisecond
	// requestedPublishInterval replaces minPublishInterval while a reader waits for the next root.
	requestedPublishInterval = 4 * time.Millisecond
)

// getPublishInterval returns the least time between two roots of a busy shard. Hashing a root, recording it
// and telling consumers cost more than the writes of one round, so every third round publishes.
func getPublishInterval(batchWindow time.Duration, isRequested bool) time.Duration {
	if isRequested {
		return max(batchWindow*5/2, requestedPublishInterval)
	}
	return max(batchWindow*5/2, minPublishInterval)
}

// proposal is a log entry of this leader that is not yet applied.
type proposal struct {
	draft
	proposedAt time.Time
	// stamp is the shard clock in the entry.
	stamp          time.Duration
	isPublishPoint bool
}

// writeIntake is the part of a proposer that every write changes.
type writeIntake struct {
	// hasQueuedWrites mirrors queue.
	hasQueuedWrites atomic.Bool

	mutex    sync.Mutex // Guards the fields below. Never held during a callback.
	isLeader bool
	// uncheckedBytes is the part of pendingBytes that the manager does not count yet.
	pendingBytes, uncheckedBytes int
	// queuedCommandCount counts the writes other than those of operations that have entered queue.
	queuedCommandCount uint64
	queue              writeQueue
}

// proposer queues writes on the leader and packs them into entries.
type proposer struct {
	writeIntake
	replica            *Replica
	hasSupersededRoots atomic.Bool

	// writeIntake.mutex guards the fields below.
	proposals    []*proposal
	sessionQuota sessionQuota
	// barrier is set from its proposal until endBarrier. Meanwhile no write leaves queue.
	barrier *operationWrite

	clock leaderClock
	time  leaderTime
	// proposedAt is the time of the last proposal, or else of the start of the term.
	proposedAt           time.Time
	publishedAt          time.Time
	hasUnpublishedWrites bool
	// isPublishRequested implies hasUnpublishedWrites.
	isPublishRequested bool
	// earlyPublishCount grows by one for each whole publish interval in which no root was due.
	earlyPublishCount int
	// nextWriteAt is the earliest time of the next entry with writes, while the store limits their rate.
	nextWriteAt time.Time
}

func (p *proposer) newNotLeaderError(mayApply bool) *apierror.Error {
	refusal := apierror.New(apierror.NotLeader, "this node does not lead shard %d", p.replica.shard)
	refusal.Leader, refusal.MayApply = p.replica.group.GetStatus().Leader, mayApply
	return refusal
}

// addPendingBytes requires the mutex.
func (p *proposer) addPendingBytes(byteCount int) {
	p.replica.manager.pendingBytes.Add(int64(byteCount + p.uncheckedBytes))
	p.pendingBytes, p.uncheckedBytes = p.pendingBytes+byteCount, 0
}

// HasQueuedWrites reports whether the replica has accepted a write for its next entry.
func (r *Replica) HasQueuedWrites() bool { return r.proposer.hasQueuedWrites.Load() }

// PrefetchQueue announces the proposal of a write with transactionBytes.
func (r *Replica) PrefetchQueue(transactionBytes int) {
	intake := &r.proposer.writeIntake
	prefetch.Write(intake)
	prefetch.Append(&intake.queue.last.commands, maxCommandOverheadBytes+transactionBytes)
	prefetch.Append(&intake.queue.last.waiters, 1)
}

// Propose copies write, which arrived at now, into the next entry, or refuses it. Writes are proposed in call order.
func (r *Replica) Propose(write *Write, now time.Time) {
	isFirst, refusal := r.proposer.enqueueWrite(write, now)
	if refusal != nil {
		write.Receiver.AddResult(write.ID, Result{}, refusal)
	} else if isFirst {
		r.group.Wake()
	}
}

func (p *proposer) enqueueWrite(write *Write, now time.Time) (isFirst bool, refusal *apierror.Error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if !p.isLeader {
		return false, p.newNotLeaderError(false)
	}
	size, isFirst := write.getSize(), p.queue.isEmpty()
	isCheckDue := isFirst || write.IsWriteBack || p.uncheckedBytes+size > maxUncheckedBytes
	if isCheckDue {
		if refusal := p.checkLimits(write, now); refusal != nil {
			p.replica.manager.refusedWriteCount.Add(uint64(write.TransactionCount))
			return false, refusal
		}
	}
	if write.TokenName != "" {
		refusal = p.sessionQuota.admitSession(write.TokenName, write.Session, int(p.replica.sessionCount.Load()), now)
		if refusal != nil && !p.replica.sessions.contains(&write.Session) { // It may have opened under another leader.
			return false, refusal
		}
	}
	if isCheckDue {
		p.addPendingBytes(size)
		p.hasQueuedWrites.Store(true)
	} else {
		p.pendingBytes, p.uncheckedBytes = p.pendingBytes+size, p.uncheckedBytes+size
	}
	p.queue.pushBack(write)
	if write.operation == nil {
		p.queuedCommandCount++
	}
	return isFirst, nil
}

// checkLimits returns overloaded if the shard or the node has too many pending writes to accept write.
func (p *proposer) checkLimits(write *Write, now time.Time) *apierror.Error {
	shardLimit, nodeLimit, delayLimit := maxShardPendingBytes, int64(maxNodePendingBytes), admission.MaxWriteDelay
	if write.IsWriteBack {
		shardLimit, nodeLimit, delayLimit = shardLimit/4, nodeLimit/4, delayLimit/2
	}
	if nodeBytes := p.replica.manager.pendingBytes.Load(); p.pendingBytes > shardLimit || nodeBytes > nodeLimit {
		return apierror.New(apierror.Overloaded, "shard %d has %d pending bytes (limit %d) and its node %d (limit %d)",
			p.replica.shard, p.pendingBytes, shardLimit, nodeBytes, nodeLimit)
	}
	if delay := p.getWriteDuration(p.pendingBytes); delay > delayLimit {
		return apierror.New(apierror.Overloaded, "shard %d has writes pending for the next %s, limit is %s, because its flushes or merges are behind",
			p.replica.shard, delay.Round(time.Millisecond), delayLimit)
	}
	if p.replica.group.HasQuorumApplyBacklog() {
		return apierror.New(apierror.Overloaded, "the followers of shard %d apply its writes more than 1s late", p.replica.shard)
	}
	if len(p.proposals) > 0 {
		if delay := now.Sub(p.proposals[0].proposedAt); delay > delayLimit {
			return apierror.New(apierror.Overloaded, "shard %d has a write pending for %s, limit is %s", p.replica.shard, delay.Round(time.Millisecond), delayLimit)
		}
	}
	return nil
}

// requestPublish brings the next root forward for a reader that waits for it.
func (p *proposer) requestPublish() {
	p.mutex.Lock()
	isRequested := p.isLeader && p.hasUnpublishedWrites && !p.isPublishRequested
	p.isPublishRequested = p.isPublishRequested || isRequested
	p.mutex.Unlock()
	if isRequested {
		p.replica.group.Wake()
	}
}

// getWriteDuration returns the time that byteCount bytes of writes take at the shard's rate limit, and 0 without one.
// The leader's own flushes count because they would block its applies.
func (p *proposer) getWriteDuration(byteCount int) time.Duration {
	limit := min(p.replica.store.GetFlushRateLimit(), p.replica.group.GetQuorumWriteRate())
	return time.Duration(float64(byteCount) / limit * float64(time.Second))
}

// GetBackgroundRateLimit implements multiraft.RateLimitingMachine. Only unmerged segments can fill a disk, so the limit of the
// flushes is never mandatory.
func (r *Replica) GetBackgroundRateLimit() (limit float64, isMandatory bool) {
	mergeLimit, lacksSpace := r.store.GetMergeRateLimit(), r.manager.config.LacksBacklogSpace
	if !math.IsInf(mergeLimit, 1) && lacksSpace != nil && lacksSpace() {
		return mergeLimit, true
	}
	return min(mergeLimit, r.store.GetFlushRateLimit()), false
}

// getTickInterval returns how long an idle leader may delay the expiry of a root, and with it the erasure of its values.
func (p *proposer) getTickInterval(retention time.Duration) time.Duration {
	return min(min(retention, cmp.Or(p.replica.manager.config.ErasureDelay, retention))/50, 10*time.Minute)
}

// TakeProposal implements multiraft.StateMachine.
func (r *Replica) TakeProposal(now time.Time) (multiraft.Proposal, time.Duration) {
	next, header, wakeAfter := r.proposer.takeWrites(now, r.manager.config.GetRetention())
	if next == nil {
		return multiraft.Proposal{}, wakeAfter
	}
	header.version = wire.LatestFormatVersion
	defer next.releaseCommands()
	return multiraft.Proposal{Data: encodeEntry(header, next.commands), Context: next}, wakeAfter
}

// takeWrites decides the next entry: queued writes, a publish point after writes stopped, or a clock
// tick while there are roots to expire or slots to change. next is nil if none is due.
func (p *proposer) takeWrites(now time.Time, retention wire.RetentionPolicy) (next *proposal, header entryHeader, wakeAfter time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if !p.isLeader {
		return nil, header, 0
	}
	if p.time.source != nil {
		// After a stall, the round's time would date a write before its client sent it.
		now = time.Now()
	}
	if next, header, wakeAfter = p.takeTimeEntry(now); wakeAfter > 0 {
		return next, header, wakeAfter
	}
	hasWrites := !p.queue.isEmpty() && p.barrier == nil && !now.Before(p.nextWriteAt)
	header.isOperation = hasWrites && p.queue.getFirst().operation != nil
	publishInterval := getPublishInterval(p.replica.group.GetBatchWindow(), p.isPublishRequested)
	elapsedIntervalCount := int(now.Sub(p.publishedAt) / publishInterval)
	header.publish = elapsedIntervalCount > 0 || p.earlyPublishCount > 0 && hasWrites || header.isOperation
	isTickDue := p.hasSupersededRoots.Load() && now.Sub(p.proposedAt) >= p.getTickInterval(retention.Period)
	isSlotSetDue := p.replica.isSlotSetDue(&retention)
	isTickDue = isTickDue || isSlotSetDue && len(p.proposals) == 0
	if hasWrites || header.publish && (p.hasUnpublishedWrites || isTickDue) {
		header.markMs = p.stampEntry(now)
		next = p.dequeueProposal(now, header.publish, hasWrites)
		header.clockMs, header.horizonMs = uint64(next.stamp.Milliseconds()), p.clock.advanceHorizon(now, retention)
		header.holds = p.clock.buildHoldSet(p.replica.shard, now, retention)
		if isSlotSetDue {
			header.holds.slots = buildSlotSet(p.replica.shard, &retention.Holds)
		}
		if header.publish && !p.hasUnpublishedWrites && !p.publishedAt.IsZero() {
			p.earlyPublishCount = min(max(p.earlyPublishCount+elapsedIntervalCount-1, 0), maxEarlyPublishCount)
		}
		p.hasUnpublishedWrites = !header.publish
		if hasWrites {
			p.nextWriteAt = now.Add(min(p.getWriteDuration(next.byteCount), admission.MaxWriteDelay))
		}
		if header.publish {
			p.publishedAt, p.isPublishRequested = now, false
		}
	}
	switch {
	case !p.queue.isEmpty() && p.barrier == nil && now.Before(p.nextWriteAt):
		wakeAfter = min(p.nextWriteAt.Sub(now), publishInterval)
	case !p.queue.isEmpty() && p.barrier == nil:
		wakeAfter = multiraft.WakeAtOnce
	case p.hasUnpublishedWrites:
		wakeAfter = publishInterval - now.Sub(p.publishedAt)
	default:
		wakeAfter = idleWakeInterval
	}
	return next, header, wakeAfter
}

func (p *proposer) dequeueProposal(now time.Time, isPublishPoint, hasWrites bool) *proposal {
	next := &proposal{proposedAt: now, stamp: p.clock.value, isPublishPoint: isPublishPoint}
	if hasWrites {
		next.draft = p.queue.popFirst()
		p.hasQueuedWrites.Store(!p.queue.isEmpty())
	}
	if next.operation != nil && next.operation.isBarrier {
		p.barrier = next.operation
		p.barrier.proposedAt = now
	}
	p.proposals, p.proposedAt = append(p.proposals, next), now
	return next
}

// claimProposal makes the caller responsible for completing the writes of a committed proposal. It
// returns false if they were already failed.
func (p *proposer) claimProposal(committed *proposal) bool {
	now, retention := time.Now(), p.replica.manager.config.GetRetention().Period
	p.mutex.Lock()
	defer p.mutex.Unlock()
	index := slices.Index(p.proposals, committed)
	if index < 0 {
		return false
	}
	p.clock.advanceTo(now, p.proposals)
	p.proposals = slices.Delete(p.proposals, index, index+1)
	p.addPendingBytes(-committed.byteCount)
	if committed.isPublishPoint {
		p.clock.recordPublishPoint(now, p.proposals, retention)
	}
	p.replica.manager.config.ObserveCommit(now.Sub(committed.proposedAt), committed.transactionCount)
	return true
}

// SetLeader implements multiraft.StateMachine.
func (r *Replica) SetLeader(isLeader bool) {
	p := &r.proposer
	p.mutex.Lock()
	queue, proposals := p.queue, p.proposals
	p.isLeader, p.queue, p.proposals, p.barrier = isLeader, writeQueue{}, nil, nil
	p.hasQueuedWrites.Store(false)
	p.addPendingBytes(-p.pendingBytes)
	p.proposedAt = time.Now()
	p.clock = leaderClock{value: time.Duration(r.clockMs) * time.Millisecond, updatedAt: p.proposedAt}
	p.time, p.isPublishRequested = r.newLeaderTime(), false
	p.publishedAt, p.hasUnpublishedWrites = time.Time{}, r.position != r.store.GetCurrentRoot().Position
	p.mutex.Unlock()

	for _, abandoned := range proposals {
		abandoned.failFrom(0, p.newNotLeaderError(true))
	}
	for !queue.isEmpty() {
		queued := queue.popFirst()
		queued.failFrom(0, p.newNotLeaderError(false))
	}
}
