package client

import (
	"math"
	"sync"
	"time"
)

const (
	// batchBytes is the size at which a batch is closed. One more transaction of the largest size
	// still fits wire.MaxShardWriteBytes.
	batchBytes = 256 << 10
	// transactionOverheadBytes is charged per transaction on top of its packed size.
	transactionOverheadBytes = 32
)

// transaction is the caller's side of one write. It is synchronous if waiter is set.
type transaction struct {
	done     func(WriteResult, error)
	waiter   *writeWaiter
	deadline time.Duration
	// endOffset is the end of the packed transaction in writeBatch.data.
	endOffset uint32
	// isAbandoned is true once the caller has been given an error.
	isAbandoned bool
}

// writeBatch is the content of one ShardWrite. Its shard writer's mutex guards it.
type writeBatch struct {
	data         []byte
	transactions []transaction
	// isClosed is true once no transaction may be added.
	isClosed bool
	// isFence is true once every transaction was abandoned while the batch had a sequence; see fence.go.
	isFence bool
	// ordinal orders a writer's batches for Flush.
	ordinal   uint64
	createdAt time.Duration
	// liveCount counts the transactions that are not abandoned.
	liveCount        int
	earliestDeadline time.Duration
	chargedBytes     int

	// sequence is 0 while no attempt can be applied. Only then may transactions be removed.
	sequence    uint64
	firstSentAt time.Time
	// attemptID is the request ID of the attempt in flight, or 0.
	attemptID uint64
	// sentAt is when the attempt was sent, or its upload last advanced. uploadEndBytes is its end in the stream's uploadProgress.
	sentAt         time.Duration
	uploadEndBytes uint64
	// unansweredCount counts the attempts that ended without a response.
	unansweredCount int
	// mayApply is true if an attempt ended without a certain refusal.
	mayApply bool
	// err is the failure of the last attempt.
	err *Error
}

var batchPool = sync.Pool{New: func() any { return new(writeBatch) }}

func newWriteBatch(ordinal uint64) *writeBatch {
	batch := batchPool.Get().(*writeBatch)
	batch.ordinal, batch.createdAt, batch.earliestDeadline = ordinal, getMonotonicTime(), math.MaxInt64
	return batch
}

func (b *writeBatch) recycle() {
	clear(b.transactions)
	*b = writeBatch{data: b.data[:0], transactions: b.transactions[:0]}
	if cap(b.data) <= 2*batchBytes {
		batchPool.Put(b)
	}
}

// record adds pending, whose packed form was just appended to b.data, and returns the bytes to charge.
func (b *writeBatch) record(pending transaction) int {
	pending.endOffset = uint32(len(b.data))
	b.transactions = append(b.transactions, pending)
	b.liveCount++
	b.earliestDeadline = min(b.earliestDeadline, pending.deadline)
	if pending.waiter != nil {
		pending.waiter.batch = b
	}
	increment := len(b.data) + len(b.transactions)*transactionOverheadBytes - b.chargedBytes
	b.chargedBytes += increment
	return increment
}

// iterateLive yields the transactions that are not abandoned, with their packed forms.
func (b *writeBatch) iterateLive(yield func(transaction, []byte) bool) {
	var startOffset uint32
	for _, pending := range b.transactions {
		if !pending.isAbandoned && !yield(pending, b.data[startOffset:pending.endOffset]) {
			return
		}
		startOffset = pending.endOffset
	}
}

// removeAbandoned compacts b in place. b must have no sequence.
func (b *writeBatch) removeAbandoned() {
	data, transactions := b.data[:0], b.transactions[:0]
	for pending, packed := range b.iterateLive {
		data = append(data, packed...)
		pending.endOffset = uint32(len(data))
		transactions = append(transactions, pending)
	}
	clear(b.transactions[len(transactions):])
	b.data, b.transactions = data, transactions
}
