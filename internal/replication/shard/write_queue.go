package shard

import (
	"slices"
	"sync"

	"github.com/fourwinds-freight/rootdiff/internal/base/recycle"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

const (
	// maxCommandOverheadBytes bounds what wire.AppendCommand adds to the transactions of a real session.
	maxCommandOverheadBytes = 41
	// largeBufferBytes is the size from which a draft's buffer is pooled by its size class.
	largeBufferBytes = 64 << 10
	// receiverPrefetchCount is the number of commands whose receivers are prefetched together.
	receiverPrefetchCount = 16
)

// ResultReceiver receives the results of writes. Its methods must not block.
type ResultReceiver interface {
	// AddResult ends the write with id, by a refusal or else by result, which is valid during the call.
	AddResult(id uint64, result Result, refusal *apierror.Error)
	// Prefetch announces a call of AddResult.
	Prefetch()
}

// Write is a validated Command and its completion.
type Write struct {
	Command
	TransactionCount int
	// IsWriteBack is true if every transaction has a depth above 0. Such writes are shed first.
	IsWriteBack bool
	// TokenName, unless empty, limits the sessions of the write's sender to a share of the shard's.
	TokenName string
	// Receiver gets one result, with ID.
	Receiver ResultReceiver
	ID       uint64

	// operation is nil for a client's transactions.
	operation *operationWrite
}

func (w *Write) getSize() int {
	return maxCommandOverheadBytes + len(w.IdempotencyKey) + len(w.Transactions)
}

type waiter struct {
	receiver ResultReceiver
	id       uint64
}

// draft is the content of one log entry.
type draft struct {
	// commands are in the form that they have in the entry. They are released once that is encoded.
	commands []byte
	// waiters has one element per command.
	waiters          []waiter
	byteCount        int
	transactionCount int
	// operation is that of the only command, or nil.
	operation *operationWrite
}

// complete ends the write of the command at index.
func (d *draft) complete(index int, result Result, refusal *apierror.Error) {
	if index%receiverPrefetchCount == 0 {
		for _, next := range d.waiters[index+1 : min(index+1+receiverPrefetchCount, len(d.waiters))] {
			next.receiver.Prefetch()
		}
	}
	d.waiters[index].receiver.AddResult(d.waiters[index].id, result, refusal)
}

// failFrom refuses the writes of the commands from firstIndex on.
func (d *draft) failFrom(firstIndex int, refusal *apierror.Error) {
	for index := firstIndex; index < len(d.waiters); index++ {
		d.complete(index, Result{}, refusal)
	}
}

var smallBufferPool = sync.Pool{New: func() any { return new([]byte) }}

func (d *draft) releaseCommands() {
	if cap(d.commands) >= largeBufferBytes {
		recycle.RecycleBuffer(d.commands)
	} else if cap(d.commands) > 0 {
		smallBufferPool.Put(new(d.commands[:0]))
	}
	d.commands = nil
}

func (d *draft) add(write *Write) {
	d.commands, d.waiters = wire.AppendCommand(d.commands, &write.Command), append(d.waiters, waiter{write.Receiver, write.ID})
	d.byteCount, d.transactionCount, d.operation = d.byteCount+write.getSize(), d.transactionCount+write.TransactionCount, write.operation
}

// writeQueue holds the writes that are not yet proposed, as the drafts of their entries. A write is copied once, when it arrives.
type writeQueue struct {
	// last is empty only if earlier is.
	last    draft
	earlier []draft
	// The size of the previous draft predicts that of the next.
	previousByteCount, previousWriteCount int
}

func (q *writeQueue) isEmpty() bool { return len(q.last.waiters) == 0 }

func (q *writeQueue) pushBack(write *Write) {
	if !q.isEmpty() && (q.last.byteCount+write.getSize() > maxEntryBytes || write.operation != nil || q.last.operation != nil) {
		q.previousByteCount, q.previousWriteCount = q.last.byteCount, len(q.last.waiters)
		q.earlier, q.last = append(q.earlier, q.last), draft{}
	}
	if q.isEmpty() {
		if expectedBytes := max(q.previousByteCount*5/4, write.getSize()); expectedBytes >= largeBufferBytes {
			q.last.commands = recycle.TakeBuffer(expectedBytes)
		} else {
			q.last.commands = *smallBufferPool.Get().(*[]byte)
		}
		q.last.waiters = make([]waiter, 0, q.previousWriteCount*4/3+1)
	}
	q.last.add(write)
}

// pushFront puts the write of an operation ahead of all others.
func (q *writeQueue) pushFront(write *Write) {
	if q.isEmpty() {
		q.pushBack(write)
		return
	}
	var first draft
	first.add(write)
	q.earlier = slices.Insert(q.earlier, 0, first)
}

func (q *writeQueue) getFirst() *draft {
	if len(q.earlier) > 0 {
		return &q.earlier[0]
	}
	return &q.last
}

func (q *writeQueue) popFirst() (first draft) {
	if first = *q.getFirst(); len(q.earlier) > 0 {
		q.earlier = slices.Delete(q.earlier, 0, 1)
	} else {
		q.last, q.previousByteCount, q.previousWriteCount = draft{}, first.byteCount, len(first.waiters)
	}
	return first
}
