package client

import (
	"math"
	"sync"
	"time"

	"github.com/fourwinds-freight/rootdiff/internal/base/prefetch"
)

const (
	// batchBytes is the size at which a batch is closed. One more transaction of the largest size
	// still fits wire.MaxShardWriteBytes.
	batchBytes = 256 << 10
	// A batch that is older than batchFillPeriod is closed at minWriteWindowBytes. A window is exceeded by up to one batch,
	// and the batches of all clients would otherwise add seconds to a node's queue once they have waited for long.
	batchFillPeriod = 100 * time.Millisecond
	// transactionOverheadBytes is charged per transaction on top of its packed size.
	transactionOverheadBytes = 32
	// maxPrefetchedBytes covers a typical transaction.
	maxPrefetchedBytes = 448
	// A batchPool keeps up to maxFreeBatchCount batches whose buffers have up to maxSmallBatchBytes.
	maxFreeBatchCount  = 4096
	maxSmallBatchBytes = 2 << 10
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

// writeBatch is the content of one wire.Command. Its shard writer's mutex guards it.
type writeBatch struct {
	data         []byte
	transactions []transaction
	// firstTransactions backs transactions while it is short, which saves a cache miss.
	firstTransactions [3]transaction
	// isClosed is true once no transaction may be added.
	isClosed bool
	// isFence is true once every transaction was abandoned while the batch had a sequence; see fence.go.
	isFence bool
	// mayApply is true if an attempt ended without a certain refusal.
	mayApply bool
	// ordinal orders a writer's batches for Flush.
	ordinal   uint64
	createdAt time.Duration
	// liveCount counts the transactions that are not abandoned.
	liveCount        int
	earliestDeadline time.Duration
	// timeout is the shortest one of the transactions.
	timeout      time.Duration
	chargedBytes int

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
	// err is the failure of the last attempt.
	err *Error
	// lender, unless nil, owns the buffers of the batch, and holds its own data buffer meanwhile.
	lender *largeBuffers
}

// batchPool recycles the batches of a client. Unlike a sync.Pool, it knows which batches come next and prefetches them,
// and does not search the other processors for the batches that a callback has released.
type batchPool struct {
	mutex sync.Mutex
	small []*writeBatch
	// isUsed is true if a batch was taken since the last call of releaseIfUnused.
	isUsed bool
}

// largeBuffers are lent to a batch that outgrows maxSmallBatchBytes.
type largeBuffers struct {
	data         []byte
	transactions []transaction
}

var largeBufferPool = sync.Pool{New: func() any { return new(largeBuffers) }}

// take returns an empty batch.
func (p *batchPool) take(ordinal uint64, now time.Duration) (batch *writeBatch) {
	p.mutex.Lock()
	p.isUsed = true
	if last := len(p.small) - 1; last >= 0 {
		batch, p.small[last], p.small = p.small[last], nil, p.small[:last]
		if last >= 2 {
			prefetch.Append(&p.small[last-1].data, maxPrefetchedBytes)
			prefetch.Write(p.small[last-2])
		}
	}
	p.mutex.Unlock()
	if batch == nil {
		batch = &writeBatch{data: make([]byte, 0, maxPrefetchedBytes)}
		batch.transactions = batch.firstTransactions[:0]
	}
	batch.ordinal, batch.createdAt, batch.earliestDeadline, batch.timeout = ordinal, now, math.MaxInt64, math.MaxInt64
	return batch
}

// getSizeLimit returns the length of data from which b takes no further transaction that is issued at now.
func (b *writeBatch) getSizeLimit(now time.Duration) int {
	if now-b.createdAt > batchFillPeriod {
		return minWriteWindowBytes
	}
	return batchBytes
}

// reserve precedes the addition of about byteCount bytes.
func (b *writeBatch) reserve(byteCount int) {
	size := len(b.data) + byteCount
	if size <= cap(b.data) || b.lender != nil {
		return
	}
	if size <= maxSmallBatchBytes {
		b.data = append(make([]byte, 0, maxSmallBatchBytes), b.data...)
		return
	}
	lender := largeBufferPool.Get().(*largeBuffers)
	b.lender, b.data, lender.data = lender, append(lender.data, b.data...), b.data
	b.transactions = append(lender.transactions, b.transactions...)
}

func (p *batchPool) recycle(batch *writeBatch) {
	data := batch.data
	if lender := batch.lender; lender != nil {
		clear(batch.transactions)
		data, lender.data, lender.transactions = lender.data, data[:0], batch.transactions[:0]
		if cap(lender.data) <= 2*batchBytes {
			largeBufferPool.Put(lender)
		}
	}
	*batch = writeBatch{data: data[:0], transactions: batch.firstTransactions[:0]}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.small) < maxFreeBatchCount {
		p.small = append(p.small, batch)
	}
}

// releaseIfUnused frees the batches if none was taken since its last call, and reports whether it did. A busy client
// that has no write in progress for a moment keeps them.
func (p *batchPool) releaseIfUnused() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.isUsed {
		p.isUsed = false
		return false
	}
	p.small = nil
	return true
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
