package client

import (
	"errors"
	"fmt"
	"iter"
	"sync"
	"sync/atomic"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

// batchResult is a node's answer to an applied batch.
type batchResult struct {
	shard                  uint32
	position               Position
	outcomes, ownPositions []byte
}

type transactionOutcome struct {
	result  WriteResult
	outcome wire.Outcome
}

// iterateOutcomes yields the transactions of batch that are not abandoned.
func (r *batchResult) iterateOutcomes(batch *writeBatch) iter.Seq2[*transaction, transactionOutcome] {
	return func(yield func(*transaction, transactionOutcome) bool) {
		ownPositions := r.ownPositions
		for index := range batch.transactions {
			pending, result := &batch.transactions[index], WriteResult{Shard: r.shard}
			result.Position, ownPositions = wire.TakeOwnPosition(ownPositions, index, r.position)
			if !pending.isAbandoned && !yield(pending, transactionOutcome{result, r.outcomes[index]}) {
				return
			}
		}
	}
}

// interpret returns the caller's view of the transaction.
func (o transactionOutcome) interpret() (WriteResult, error) {
	result, outcome := o.result, o.outcome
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

// completion is either an applied batch with its outcomes, or one callback with its error.
type completion struct {
	batch  *writeBatch
	result batchResult

	done func(WriteResult, error)
	err  error
}

// completionQueue runs the callbacks of asynchronous writes in order, on a goroutine that exists only
// while there are any, so that a slow callback never delays a stream. The write buffer bounds the
// batches in it.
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
	defer q.mutex.Unlock()
	q.queue = append(q.queue, item)
	if !q.isRunning {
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
		for index := range items {
			q.complete(&items[index])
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
		q.invoke(item.done, WriteResult{Shard: item.result.shard}, item.err)
		return
	}
	q.queuedBytes.Add(-int64(item.batch.chargedBytes))
	for pending, outcome := range item.result.iterateOutcomes(item.batch) {
		if pending.waiter == nil {
			result, err := outcome.interpret()
			q.invoke(pending.done, result, err)
		}
	}
	item.batch.recycle()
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
