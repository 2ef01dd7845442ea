package client

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/fourwinds-freight/rootdiff/internal/base/prefetch"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

// interpretOutcome returns the caller's view of a transaction.
func interpretOutcome(result WriteResult, outcome wire.Outcome) (WriteResult, error) {
	switch outcome {
	case wire.OutcomeChanged, wire.OutcomeUnchanged, wire.OutcomeReplaced:
		result.Changed, result.Replaced = outcome != wire.OutcomeUnchanged, outcome == wire.OutcomeReplaced
		return result, nil
	case wire.OutcomeConditionFailed:
		return result, apierror.New(apierror.ConditionFailed, "shard %d: a condition of the write does not hold", result.Shard)
	case wire.OutcomeIdempotencyMismatch:
		return result, apierror.New(apierror.InvalidArgument, "shard %d: the idempotency key was already used for a different write", result.Shard)
	}
	return result, apierror.New(apierror.OutcomeUnknown, "shard %d: the node reported the unknown outcome %d", result.Shard, outcome)
}

const (
	// callbackPrefetchDistance is longer than prefetchDistance, since a callback has one cache line and can be short.
	callbackPrefetchDistance = 16
	// maxSpareCompletionCount bounds the buffer that a completionQueue keeps.
	maxSpareCompletionCount = 4096
)

// completion is the end of an asynchronous write.
type completion struct {
	done   func(WriteResult, error)
	result WriteResult
	err    error
	// chargedBytes is its part of completionQueue.queuedBytes.
	chargedBytes int
}

// completionQueue runs the callbacks of asynchronous writes in order, on a goroutine that exists only
// while there are any, so that a slow callback never delays a stream. The write buffer bounds its length.
type completionQueue struct {
	// queuedBytes is the memory charged to acknowledged batches whose callbacks have not started.
	queuedBytes atomic.Int64

	mutex        sync.Mutex // Guards the fields below.
	queue, spare []completion
	isRunning    bool
	// flushError is the first of the most severe failures of writes without a callback. It is never cleared, because
	// no call of Flush can be attributed to the goroutine that depends on the write.
	flushError error
}

func (q *completionQueue) push(item completion) {
	q.mutex.Lock()
	q.queue = append(q.queue, item)
	q.mutex.Unlock()
	q.start()
}

// addBatch ends the live transactions of batch, which shard has applied. Their callbacks may wait until the next call of start.
// It returns the number of asynchronous transactions, and requires the mutex of the batch's writer.
func (q *completionQueue) addBatch(batch *writeBatch, shard uint32, applied *wire.CommandResult) (asynchronousCount int) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	ownPositions, firstIndex := applied.OwnPositions, len(q.queue)
	for index := range batch.transactions {
		pending, result := &batch.transactions[index], WriteResult{Shard: shard, Position: applied.Position}
		if len(ownPositions) > 0 {
			result.Position, ownPositions = wire.TakeOwnPosition(ownPositions, index, applied.Position)
		}
		if pending.isAbandoned {
			continue
		}
		result, err := interpretOutcome(result, applied.Outcomes[index])
		if pending.waiter != nil {
			pending.waiter.complete(result, err)
			continue
		}
		if asynchronousCount++; asynchronousCount == 1 || pending.done != nil || err != nil {
			q.queue = append(q.queue, completion{done: pending.done, result: result, err: err})
		}
	}
	if asynchronousCount > 0 {
		q.queue[firstIndex].chargedBytes = batch.chargedBytes
		q.queuedBytes.Add(int64(batch.chargedBytes))
	}
	return asynchronousCount
}

func (q *completionQueue) start() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if !q.isRunning && len(q.queue) > 0 {
		q.isRunning = true
		go q.runCallbacks()
	}
}

func (q *completionQueue) runCallbacks() {
	q.mutex.Lock()
	for len(q.queue) > 0 {
		items := q.queue
		q.queue = q.spare
		q.mutex.Unlock()
		for index := -callbackPrefetchDistance; index < len(items); index++ {
			if ahead := index + callbackPrefetchDistance; ahead < len(items) {
				prefetch.Closure(&items[ahead].done)
			}
			if index >= 0 {
				q.complete(&items[index])
			}
		}
		clear(items)
		q.mutex.Lock()
		if q.spare = items[:0]; cap(items) > maxSpareCompletionCount {
			q.spare = nil
		}
	}
	q.isRunning = false
	q.mutex.Unlock()
}

func (q *completionQueue) complete(item *completion) {
	if item.chargedBytes > 0 {
		q.queuedBytes.Add(-int64(item.chargedBytes))
	}
	if item.done != nil {
		item.done(item.result, item.err)
	} else if item.err != nil {
		q.mutex.Lock()
		defer q.mutex.Unlock()
		if getFailureSeverity(item.err) > getFailureSeverity(q.flushError) {
			q.flushError = fmt.Errorf("an earlier write of this client without a callback failed: %w", item.err)
		}
	}
}

// getFailureSeverity ranks write errors, so that one which a program may skip, such as a failed condition or an invalid
// write, hides no valid write that is lost, and a refusal no unknown outcome.
func getFailureSeverity(err error) int {
	switch {
	case err == nil:
		return 0
	case errors.Is(err, ErrConditionFailed):
		return 1
	case errors.Is(err, ErrOutcomeUnknown):
		return 4
	case isPermanent(apierror.Convert(err).Code):
		return 2
	}
	return 3
}

func (q *completionQueue) getFlushError() error {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.flushError
}
