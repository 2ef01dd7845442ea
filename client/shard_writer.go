package client

import (
	"slices"
	"sync"
	"time"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

// sendWindow is the maximum distance between a batch's sequence and the acknowledged sequence.
const sendWindow = wire.MaxUnacknowledgedWrites / 2

// shardWriter pipelines the writes of one session to one shard.
//
// Batches get consecutive sequence numbers when they are first sent, and all attempts in flight use
// one stream. After a failed attempt the writer drains: it sends nothing until every attempt has ended.
// Then recoverSession decides from the oldest batch how to continue, and that batch is retried alone
// until it succeeds.
//
// Invariants: queue is in issue order, and the batches with a sequence precede those without. A batch
// without a sequence has no attempt that can be applied, so only its transactions are ever reported
// as not applied.
type shardWriter struct {
	cluster *cluster
	shard   uint32
	// sibling is the shard's other session: one is for synchronous write-backs, and one for the rest.
	sibling *shardWriter

	// mutex guards the fields below, and those of sibling. It is the ownMutex of the main session.
	mutex    *sync.Mutex
	ownMutex sync.Mutex
	queue    []*writeBatch
	// firstBatches backs queue while it is short, which saves a cache miss.
	firstBatches [4]*writeBatch
	nextOrdinal  uint64
	barriers     []flushBarrier
	// liveCount counts the transactions in queue whose callers wait; asynchronousCount is a subset.
	liveCount, asynchronousCount int
	chargedBytes                 int
	// hasAbandoned is true if discardAbandoned may have work.
	hasAbandoned bool
	// isUnsettled is true while a write whose caller got outcome_unknown may still be applied.
	isUnsettled bool
	// isSiblingUnsettled mirrors that of sibling, which is not in the cache.
	isSiblingUnsettled bool
	closedError        *Error

	// session is zero until the next batch is sent.
	session           wire.SessionID
	sessionKnownIndex uint64
	lastSequence      uint64
	// knownIndex is the highest log index that the shard has reported.
	knownIndex uint64

	// stream is nil until a node is selected; nodeID is the last node selected.
	stream        *exchange
	nodeID        uint32
	leaderID      uint32
	inFlightCount int
	// isScheduled is true while stream is due to call appendWrites.
	isScheduled  bool
	isDraining   bool
	isBackingOff bool
	failureCount int
	lastError    *Error
}

// flushBarrier is released when no live transaction remains in the batches before ordinal.
type flushBarrier struct {
	ordinal  uint64
	released chan struct{}
}

func (w *shardWriter) hasAsynchronousWrites() bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.asynchronousCount > 0
}

// add queues a valid transaction. It returns false and no error while the buffer is full.
func (w *shardWriter) add(operations []Operation, option *WriteOption, pending transaction, now time.Duration, isFromCallback bool) (bool, error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if pending.waiter == nil && w.cluster.client.isClosing.Load() {
		return false, errClosed
	}
	err := w.checkOpen()
	if err != nil || !w.hasBufferRoom(operations, pending.waiter == nil && !isFromCallback) {
		return false, err
	}
	w.enqueue(operations, option, pending, now)
	if pending.waiter == nil && w.canStage() {
		w.cluster.getIntakeLink(w.shard).CompareAndSwap(nil, w.stream)
	}
	return true, nil
}

func (w *shardWriter) checkOpen() error {
	if w.liveCount == 0 && w.closedError == nil {
		// The writer may be newer than the call of abort.
		w.closedError = w.cluster.getError()
	}
	if w.closedError != nil {
		return apierror.New(apierror.Unavailable, "%s", w.closedError.Message)
	}
	return nil
}

// enqueue appends a valid transaction to the queue of an open writer.
func (w *shardWriter) enqueue(operations []Operation, option *WriteOption, pending transaction, now time.Duration) {
	batch := w.getOpenBatch(sumOperationBytes(operations), now)
	batch.data = option.appendTransaction(batch.data, operations)
	w.recordTransaction(batch, pending, now)
}

// getOpenBatch returns the batch of an open writer that takes a transaction of about byteCount bytes, which was issued at now.
func (w *shardWriter) getOpenBatch(byteCount int, now time.Duration) (batch *writeBatch) {
	if len(w.queue) > w.inFlightCount { // A batch in flight is closed, and not in the cache.
		batch = w.queue[len(w.queue)-1]
	}
	if batch == nil || batch.isClosed {
		batch = w.cluster.client.batches.take(w.nextOrdinal, now)
		w.queue, w.nextOrdinal = append(w.queue, batch), w.nextOrdinal+1
	}
	batch.reserve(byteCount)
	return batch
}

// recordTransaction follows the addition of pending's packed form, which was issued at now, to batch.
func (w *shardWriter) recordTransaction(batch *writeBatch, pending transaction, now time.Duration) {
	batch.isClosed, batch.timeout = len(batch.data) >= batch.getSizeLimit(now), min(batch.timeout, pending.deadline-now)
	w.chargeBytes(batch.record(pending))
	w.cluster.checkWritersBy(pending.deadline)
	if pending.waiter == nil {
		w.asynchronousCount++
	}
	w.liveCount++
	if w.liveCount == 1 {
		w.cluster.armMonitor()
	}
	w.schedule()
	if w.isSiblingUnsettled {
		w.sibling.schedule()
	}
}

func (w *shardWriter) chargeBytes(byteCount int) {
	w.chargedBytes += byteCount
	w.cluster.client.bufferedBytes.Add(int64(byteCount))
}

// getAcknowledgedSequence returns the sequence up to which no batch needs a result.
func (w *shardWriter) getAcknowledgedSequence() uint64 {
	if len(w.queue) > 0 && w.queue[0].sequence != 0 {
		return w.queue[0].sequence - 1
	}
	return w.lastSequence
}

// getNextBatch returns the batch that may be sent now, or nil. Fences wait for a live write.
func (w *shardWriter) getNextBatch() *writeBatch {
	// Outside a drain, the batches in flight are the first of the queue.
	if w.isDraining || w.isBackingOff || !w.isAwaited() || w.inFlightCount == len(w.queue) || w.failureCount > 0 && w.inFlightCount > 0 {
		return nil
	}
	batch := w.queue[w.inFlightCount]
	if batch.sequence == 0 && (w.isSiblingUnsettled || w.lastSequence-w.getAcknowledgedSequence() >= sendWindow) {
		return nil
	}
	return batch
}

// schedule asks a stream to call appendWrites if there is a batch to send.
func (w *shardWriter) schedule() {
	if w.isScheduled {
		return
	}
	batch := w.getNextBatch()
	if batch == nil {
		return
	}
	var err *Error
	if w.stream == nil {
		w.stream, err = w.cluster.selectExchange(w.shard, w.leaderID, w.cluster.getIndexAfter(w.shard, w.nodeID), writeLane)
	}
	if err == nil {
		w.nodeID, err = w.stream.node.id, w.stream.enqueue(&queuedWriter{w, batch, batch.data[:min(len(batch.data), maxPrefetchedBytes)], batch.sequence != 0}, nil)
	}
	if err == errIdleStream {
		// No attempt was in flight, and the leader is still the best guess.
		w.stream = nil
		w.schedule()
		return
	}
	w.isScheduled = err == nil
	if err != nil {
		w.startDrain(err)
		w.dispatchBatches()
	}
}

// appendWrites appends the batches that may be sent to message, after refusing the writes that are too late for it.
func (w *shardWriter) appendWrites(message *writeMessage) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.stream != message.stream || !w.isScheduled {
		return
	}
	w.isScheduled = false
	message.refusedTimeout = max(message.refusedTimeout, w.refuseLateWrites(message.sentAt, message.limits))
	maxBytes := min(len(message.packed)+message.turnBytes, messageBytes)
	for batch := w.getNextBatch(); batch != nil && len(message.packed) < maxBytes; batch = w.getNextBatch() {
		if batch.sequence == 0 {
			w.assignSequence(batch, message.wallTime)
		} else if batch.isFence {
			w.prepareFence(batch)
		}
		w.inFlightCount++
		message.addBatch(w, batch)
	}
	w.dispatchBatches()
}

// handleAnswer ends the attempt on stream that answer names. The caller must then start the client's completions.
func (w *shardWriter) handleAnswer(stream *exchange, answer *wire.WriteAnswer) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	index := slices.IndexFunc(w.queue, func(batch *writeBatch) bool { return batch.attemptID == answer.ID })
	if index < 0 || w.stream != stream {
		return
	}
	switch batch := w.queue[index]; {
	case answer.Error != nil:
		w.failAttempt(batch, apierror.FromProto(answer.Error), answer.Error.MayApply || Code(answer.Error.Code) == apierror.OutcomeUnknown)
	case batch.liveCount > 0 && len(answer.Outcomes) != len(batch.transactions):
		w.failAttempt(batch, apierror.New(apierror.Internal, "shard %d: expected %d outcomes, actual %d", w.shard, len(batch.transactions), len(answer.Outcomes)), true)
	default:
		w.completeBatch(index, &answer.CommandResult)
	}
	w.dispatchBatches()
}

func (w *shardWriter) completeBatch(index int, result *wire.CommandResult) {
	batch, client := w.queue[index], w.cluster.client
	w.queue = slices.Delete(w.queue, index, index+1)
	w.inFlightCount--
	w.knownIndex, w.leaderID = max(w.knownIndex, result.Position.Generation), w.nodeID
	if !w.isDraining {
		w.failureCount, w.lastError = 0, nil
	}
	w.liveCount -= batch.liveCount
	w.asynchronousCount -= client.completions.addBatch(batch, w.shard, result)
	w.chargeBytes(-batch.chargedBytes)
	client.batches.recycle(batch)
}

// dispatchBatches restores the invariants after an event, and continues sending.
func (w *shardWriter) dispatchBatches() {
	if w.isDraining && w.inFlightCount == 0 {
		w.recoverSession()
	}
	if w.hasAbandoned {
		w.discardAbandoned()
	}
	if w.isUnsettled && !slices.ContainsFunc(w.queue, (*writeBatch).isUnsettled) {
		w.isUnsettled, w.sibling.isSiblingUnsettled = false, false
		w.sibling.schedule()
	}
	if len(w.barriers) > 0 {
		w.releaseBarriers()
	}
	w.schedule()
}

// addBarrier returns a channel that is closed when the queued writes have ended, or nil if there are none.
func (w *shardWriter) addBarrier() chan struct{} {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.liveCount == 0 {
		return nil
	}
	w.queue[len(w.queue)-1].isClosed = true
	barrier := flushBarrier{ordinal: w.nextOrdinal, released: make(chan struct{})}
	w.barriers = append(w.barriers, barrier)
	return barrier.released
}

func (w *shardWriter) releaseBarriers() {
	oldest := slices.IndexFunc(w.queue, func(batch *writeBatch) bool { return batch.liveCount > 0 })
	for len(w.barriers) > 0 && (oldest < 0 || w.barriers[0].ordinal <= w.queue[oldest].ordinal) {
		close(w.barriers[0].released)
		w.barriers = w.barriers[1:]
	}
}
