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

// completion is either an applied batch, or one callback with its error.
type completion struct {
	shard uint32

	batch        *writeBatch
	position     Position
	ownPositions []byte

	done func(WriteResult, error)
	err  error
}

// indexedResult is the result of the transaction at index of a batch, before its outcome is interpreted.
type indexedResult struct {
	index  int
	result WriteResult
}

// iterateResults yields the transactions of the batch that are not abandoned.
func (c *completion) iterateResults(yield func(*transaction, indexedResult) bool) {
	ownPositions := c.ownPositions
	for index := range c.batch.transactions {
		pending, result := &c.batch.transactions[index], WriteResult{Shard: c.shard, Position: c.position}
		if len(ownPositions) > 0 {
			result.Position, ownPositions = wire.TakeOwnPosition(ownPositions, index, c.position)
		}
		if !pending.isAbandoned && !yield(pending, indexedResult{index, result}) {
			return
		}
	}
}

// completionQueue runs the callbacks of asynchronous writes in order, on a goroutine that exists only
// while there are any, so that a slow callback never delays a stream. The write buffer bounds the
// batches in it.
type completionQueue struct {
	// queuedBytes is the memory charged to acknowledged batches whose callbacks have not started.
	queuedBytes atomic.Int64
	batches     *batchPool

	mutex        sync.Mutex // Guards the fields below.
	queue, spare []completion
	isRunning    bool
	// flushError is the first of the most severe failures of writes without a callback. It is never cleared, because
	// no call of Flush can be attributed to the goroutine that depends on the write.
	flushError error
}

func (q *completionQueue) push(item completion) {
	q.add(item)
	q.start()
}

// add queues item. It may wait until the next call of start.
func (q *completionQueue) add(item completion) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.queue = append(q.queue, item)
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
		for index := -prefetchDistance; index < len(items); index++ {
			if ahead := index + prefetchDistance; ahead < len(items) {
				prefetch.Write(items[ahead].batch)
			}
			if ahead := index + prefetchDistance/2; ahead >= 0 && ahead < len(items) && items[ahead].batch != nil {
				prefetch.Closure(&items[ahead].batch.firstTransactions[0].done)
			}
			if index >= 0 {
				q.complete(&items[index])
			}
		}
		clear(items)
		q.mutex.Lock()
		q.spare = items[:0]
	}
	q.isRunning = false
	q.mutex.Unlock()
}

func (q *completionQueue) complete(item *completion) {
	if item.batch == nil {
		q.invoke(item.done, WriteResult{Shard: item.shard}, item.err)
		return
	}
	q.queuedBytes.Add(-int64(item.batch.chargedBytes))
	for pending, outcome := range item.iterateResults {
		if pending.waiter == nil {
			result, err := interpretOutcome(outcome.result, pending.outcome)
			q.invoke(pending.done, result, err)
		}
	}
	q.batches.recycle(item.batch)
}

func (q *completionQueue) invoke(done func(WriteResult, error), result WriteResult, err error) {
	if done != nil {
		done(result, err)
	} else if err != nil {
		q.mutex.Lock()
		defer q.mutex.Unlock()
		if getFailureSeverity(err) > getFailureSeverity(q.flushError) {
			q.flushError = fmt.Errorf("an earlier write of this client without a callback failed: %w", err)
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
