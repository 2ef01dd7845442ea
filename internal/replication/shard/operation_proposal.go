package shard

import (
	"time"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/replication/operation"
)

// This file is all that operations need of the proposer. A Write with an operationWrite gets a log entry of its own, which is
// a publish point. After a barrier, no write is proposed until endBarrier.

// operationWrite marks a Write whose Transactions are an encoded operation.Command, or are empty for a barrier.
type operationWrite struct {
	isBarrier bool
	// The proposer sets proposedAt for a barrier, and the applier the other fields, before AddResult is called.
	proposedAt    time.Time
	outcome       operation.Outcome
	applyDuration time.Duration
	done          chan *apierror.Error
}

// AddResult implements ResultReceiver.
func (w *operationWrite) AddResult(_ uint64, _ Result, refusal *apierror.Error) { w.done <- refusal }

// Prefetch implements ResultReceiver.
func (*operationWrite) Prefetch() {}

// newOperationWrite returns a barrier if command is nil.
func newOperationWrite(command *operation.Command, keyCount int) *Write {
	pending := &operationWrite{isBarrier: command == nil, done: make(chan *apierror.Error, 1)}
	write := &Write{TransactionCount: keyCount, operation: pending, Receiver: pending}
	if command != nil {
		write.Transactions = command.Encode()
	}
	return write
}

// wait returns once the write is applied or refused. It needs no timeout, since a leader without a quorum steps down.
func (w *operationWrite) wait() (operation.Outcome, error) {
	if refusal := <-w.done; refusal != nil {
		return operation.Outcome{}, refusal
	}
	return w.outcome, nil
}

// endBarrier resumes the proposals after an applied barrier. next, unless it is nil, precedes the queued writes.
func (p *proposer) endBarrier(barrier *operationWrite, next *Write) {
	p.mutex.Lock()
	isSameTerm := p.barrier == barrier
	if isSameTerm {
		p.barrier = nil
	}
	if isSameTerm && next != nil {
		p.addPendingBytes(next.getSize())
		p.queue.pushFront(next)
		p.hasQueuedWrites.Store(true)
	}
	p.mutex.Unlock()
	if isSameTerm {
		p.replica.group.Wake()
	} else if next != nil {
		next.Receiver.AddResult(next.ID, Result{}, p.newNotLeaderError(false))
	}
}

// checkLeader returns not_leader unless the replica accepts proposals. Otherwise it returns proposer.queuedCommandCount.
func (p *proposer) checkLeader() (queuedCommandCount uint64, err error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if !p.isLeader {
		return 0, p.newNotLeaderError(false)
	}
	return p.queuedCommandCount, nil
}
