package client

import (
	"context"
	"crypto/rand"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

// This file holds the failure paths of shardWriter. Unless a method locks the mutex, it requires it.

const (
	// attemptTimeout bounds an attempt that a node, although responsive, does not answer.
	attemptTimeout = 5 * time.Second
	// certainExpiryAge is the age up to which session_expired proves that a batch was not applied. The
	// margin covers clocks that run at different rates.
	certainExpiryAge = wire.SessionLifetime / 2
)

func (w *shardWriter) assignSequence(batch *writeBatch, now time.Time) {
	if w.session == (wire.SessionID{}) {
		w.sessionKnownIndex = w.knownIndex
		rand.Read(w.session[:])
	}
	if batch.liveCount < len(batch.transactions) {
		batch.removeAbandoned()
	}
	w.lastSequence++
	batch.sequence, batch.isClosed, batch.firstSentAt = w.lastSequence, true, now
}

func (w *shardWriter) startDrain(err *Error) {
	if !w.isDraining {
		w.isDraining, w.lastError = true, err
	}
}

func (w *shardWriter) failAttempt(batch *writeBatch, err *Error, mayApply bool) {
	batch.attemptID, batch.err, batch.mayApply = 0, err, batch.mayApply || mayApply
	w.inFlightCount--
	w.startDrain(err)
}

func (w *shardWriter) failAllAttempts(err *Error, mayApply bool) {
	for _, batch := range w.queue {
		if batch.attemptID != 0 {
			batch.unansweredCount++
			w.failAttempt(batch, err, mayApply)
		}
	}
	w.startDrain(err)
}

func (w *shardWriter) handleStreamFailure(stream *exchange, err *Error, mayApply bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.stream == stream {
		w.failAllAttempts(err, mayApply)
		w.dispatchBatches()
	}
}

// recoverSession ends a drain: it settles what the failure decides, and arranges the next attempt.
func (w *shardWriter) recoverSession() {
	w.isDraining, w.isScheduled, w.stream, w.hasAbandoned = false, false, nil, true
	if len(w.queue) == 0 {
		return
	}
	oldest := w.queue[0]
	if oldest.err != nil {
		w.lastError, oldest.err = oldest.err, nil
	}
	err := w.lastError
	w.failureCount, w.isBackingOff = w.failureCount+1, true
	w.releaseSequences()
	isImmediate := w.failureCount <= 2
	switch {
	case err.Code == apierror.SessionExpired:
		w.knownIndex, w.leaderID = err.KnownIndex, w.nodeID
		w.replaceSession(err, func(batch *writeBatch) bool {
			// The monotonic clock stops during a system suspend, and the wall clock can be set back.
			return max(time.Since(batch.firstSentAt), time.Since(batch.firstSentAt.Round(0))) >= certainExpiryAge
		})
	case isPermanent(err.Code) && oldest.sequence != 0 && oldest.isFence:
		w.handleRefusedFence(oldest, err)
	case isPermanent(err.Code) && oldest.sequence != 0:
		// An earlier attempt may still apply, so the session stays until a fence has settled the sequence.
		w.abandonBatch(oldest, w.newUnknownOutcomeError(err))
	case isPermanent(err.Code) || err.Code == apierror.DiskFull && oldest.sequence == 0:
		w.refuseOldest(err)
		w.leaderID, isImmediate = w.nodeID, true
	case err.Code == apierror.Overloaded || err.Code == apierror.SequenceGap:
		w.leaderID, isImmediate = w.nodeID, false
	default:
		// A replica that names a live leader has ended the search. The delay applies again if that one refuses too.
		isRedirect := err.Leader != 0 && err.Leader != w.nodeID && w.leaderID != w.nodeID && !w.cluster.isNodeDown(err.Leader)
		w.leaderID, isImmediate = err.Leader, isImmediate || isRedirect
		if w.failureCount > 2 {
			w.cluster.client.refreshTopology()
		}
	}
	var delay time.Duration
	if !isImmediate {
		delay = getRetryDelay(w.failureCount)
	}
	time.AfterFunc(delay, func() {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		w.isBackingOff = false
		w.dispatchBatches()
	})
}

// releaseSequences takes the sequence from every batch that certainly was not applied.
func (w *shardWriter) releaseSequences() {
	if !w.queue[0].mayApply && slices.ContainsFunc(w.queue, func(batch *writeBatch) bool { return batch.mayApply }) {
		// The shard refuses gaps, so nothing applies behind a sequence that is never sent again.
		w.replaceSession(nil, func(*writeBatch) bool { return false })
	}
	for _, batch := range slices.Backward(w.queue) {
		if batch.mayApply {
			break
		}
		if batch.sequence != 0 {
			w.lastSequence, batch.sequence = batch.sequence-1, 0
		}
	}
}

// replaceSession moves the queue to a new session. The batches that may have been applied in the old
// one, and for which isUncertain holds, fail with outcome_unknown instead.
func (w *shardWriter) replaceSession(cause *Error, isUncertain func(*writeBatch) bool) {
	for _, batch := range w.queue {
		if batch.mayApply && isUncertain(batch) {
			w.abandonBatch(batch, w.newUnknownOutcomeError(cause))
		}
		batch.sequence, batch.mayApply = 0, false
	}
	w.session, w.lastSequence = wire.SessionID{}, 0
}

// refuseOldest fails the oldest batch, which was not applied. If the refusal may concern only some of
// its transactions, each is retried alone instead.
func (w *shardWriter) refuseOldest(err *Error) {
	batch := w.queue[0]
	if len(batch.transactions) <= 1 || err.Code == apierror.DiskFull || err.Code == apierror.Unauthenticated {
		w.abandonBatch(batch, err)
		return
	}
	var singles []*writeBatch
	for pending, packed := range batch.iterateLive {
		single := w.cluster.client.batches.take(batch.ordinal, getMonotonicTime())
		single.data, single.isClosed, single.timeout = append(single.data, packed...), true, batch.timeout
		w.chargeBytes(single.record(pending))
		singles = append(singles, single)
	}
	w.queue = slices.Replace(w.queue, 0, 1, singles...)
	w.chargeBytes(-batch.chargedBytes)
	w.cluster.client.batches.recycle(batch)
}

func (w *shardWriter) newUnknownOutcomeError(lastError *Error) *Error {
	if lastError == nil {
		return apierror.New(apierror.OutcomeUnknown, "shard %d: the write was sent and is not answered", w.shard)
	}
	return apierror.New(apierror.OutcomeUnknown, "shard %d: the write may have been applied (last error: %v)", w.shard, lastError)
}

// newAbandonError describes a transaction of batch whose caller stopped waiting because of cause.
func (w *shardWriter) newAbandonError(batch *writeBatch, cause error) error {
	if batch.sequence != 0 {
		return fmt.Errorf("%w: %w", w.newUnknownOutcomeError(w.lastError), cause)
	}
	return newTimeoutError(fmt.Sprintf("write to shard %d", w.shard), w.lastError, cause)
}

// abandon reports err to the caller of pending, which belongs to batch.
func (w *shardWriter) abandon(batch *writeBatch, pending *transaction, err error) {
	if pending.isAbandoned {
		return
	}
	pending.isAbandoned, w.hasAbandoned = true, true
	if batch.sequence != 0 {
		w.isUnsettled, w.sibling.isSiblingUnsettled = true, true
	}
	batch.liveCount--
	w.liveCount--
	if pending.waiter != nil {
		pending.waiter.complete(WriteResult{Shard: w.shard}, err)
		return
	}
	w.asynchronousCount--
	w.cluster.client.completions.push(completion{done: pending.done, result: WriteResult{Shard: w.shard}, err: err})
}

func (w *shardWriter) abandonBatch(batch *writeBatch, err error) {
	for index := range batch.transactions {
		w.abandon(batch, &batch.transactions[index], err)
	}
}

// discardAbandoned frees the batches that no caller waits for. Those with a sequence become fences.
func (w *shardWriter) discardAbandoned() {
	w.hasAbandoned = false
	w.queue = slices.DeleteFunc(w.queue, func(batch *writeBatch) bool {
		if batch.liveCount > 0 || batch.attemptID != 0 {
			return false
		}
		w.chargeBytes(-batch.chargedBytes)
		batch.chargedBytes = 0
		if batch.sequence != 0 {
			batch.convertToFence()
			return false
		}
		w.cluster.client.batches.recycle(batch)
		return true
	})
}

// cancelWrite completes waiter with an error unless it is complete already.
func (w *shardWriter) cancelWrite(waiter *writeWaiter, cause error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if batch := waiter.batch; batch != nil {
		index := slices.IndexFunc(batch.transactions, func(pending transaction) bool { return pending.waiter == waiter && !pending.isAbandoned })
		w.abandon(batch, &batch.transactions[index], w.newAbandonError(batch, cause))
		w.dispatchBatches()
	}
}

// handleTick enforces deadlines.
func (w *shardWriter) handleTick(now time.Duration) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if !w.isAwaited() {
		return
	}
	if w.hasOverdueAttempt(now) {
		w.failAllAttempts(apierror.New(apierror.Unavailable, "node %d did not answer within %s", w.nodeID, attemptTimeout), true)
	}
	if w.isScheduled && w.stream != nil {
		if timeout := w.refuseLateWrites(now, w.stream.getDeadlineLimits(now)); timeout > 0 {
			w.stream.recordLateRefusal(now, timeout)
		}
	}
	for _, batch := range w.queue {
		if batch.earliestDeadline <= now {
			w.abandonUntil(batch, now, w.newAbandonError(batch, context.DeadlineExceeded))
		}
		w.cluster.checkWritersBy(batch.earliestDeadline)
	}
	w.dispatchBatches()
}

// abandonUntil reports err for the transactions of batch with a deadline up to lastDeadline.
func (w *shardWriter) abandonUntil(batch *writeBatch, lastDeadline time.Duration, err error) {
	batch.earliestDeadline = math.MaxInt64
	for index := range batch.transactions {
		if pending := &batch.transactions[index]; pending.deadline <= lastDeadline {
			w.abandon(batch, pending, err)
		} else {
			batch.earliestDeadline = min(batch.earliestDeadline, pending.deadline)
		}
	}
}

var errTooLate = fmt.Errorf("%w: %w", apierror.New(apierror.Overloaded, "the shard's node is congested, and would not answer the write before its deadline"), context.DeadlineExceeded)

// getLateError keeps the node's reason for refusing the last attempt.
func (w *shardWriter) getLateError(batch *writeBatch) error {
	if w.lastError != nil && w.lastError.Code == apierror.Overloaded {
		return w.newAbandonError(batch, context.DeadlineExceeded)
	}
	return errTooLate
}

// refuseLateWrites fails the unsent writes whose deadline has passed or is within limits; see writeWindow. Unless it is infeasible, a batch
// first waits for a third of its timeout, so that a brief congestion does not refuse every write with a short one.
// It returns the longest timeout of the batches of which limits has refused a write, or 0.
func (w *shardWriter) refuseLateWrites(now time.Duration, limits deadlineLimits) (refusedTimeout time.Duration) {
	// At least the first inFlightCount batches have a sequence, and they are not in the cache.
	for _, batch := range w.queue[w.inFlightCount:] {
		// A process that is short of CPU can reach a write after its deadline, but before the monitor does.
		if batch.sequence == 0 && batch.earliestDeadline <= now {
			w.abandonUntil(batch, now, w.newAbandonError(batch, context.DeadlineExceeded))
		}
		lastDeadline := max(limits.infeasible, min(limits.risky, now+2*(now-batch.createdAt)))
		if batch.sequence == 0 && batch.earliestDeadline <= lastDeadline {
			w.abandonUntil(batch, lastDeadline, w.getLateError(batch))
			refusedTimeout = max(refusedTimeout, batch.timeout)
		}
	}
	if w.hasAbandoned {
		w.discardAbandoned()
	}
	return refusedTimeout
}

// abort fails every write because the cluster is closed.
func (w *shardWriter) abort() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.closedError = w.cluster.getError()
	for _, batch := range w.queue {
		err := apierror.New(apierror.Unavailable, "%s", w.closedError.Message)
		if batch.sequence != 0 {
			err = w.newUnknownOutcomeError(err)
		}
		w.abandonBatch(batch, err)
	}
	w.chargeBytes(-w.chargedBytes)
	w.queue, w.inFlightCount = nil, 0
	w.dispatchBatches()
}
