package client

import (
	"cmp"
	"slices"
	"time"

	"github.com/fourwinds-freight/rootdiff/internal/base/prefetch"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

// A client that writes to hundreds of shards has about one write per shard and message, and finds none of their state in
// the processor's cache. So a stream takes its mutex once per message, and prefetches that state prefetchDistance writers ahead.
const prefetchDistance = 6

// turnsPerWindow divides a stream's window into the bytes that one writer may send while others wait. A whole queue would
// overfill the window, and delay the next turn of the other shards beyond their deadlines.
const turnsPerWindow = 4

// queuedWriter is a writer with batches to send. batch and data are those of its first, and serve only for prefetching.
type queuedWriter struct {
	writer *shardWriter
	batch  *writeBatch
	data   []byte
	// isUncertain is true if batch may have been applied. Only another attempt can resolve that, so it precedes new writes.
	isUncertain bool
}

// writeAttempt is a batch in a message. writer is nil once it is answered, and batch serves only for prefetching.
type writeAttempt struct {
	writer *shardWriter
	batch  *writeBatch
	// unansweredCount is that of the batch when it was sent.
	byteCount, unansweredCount int32
	uploadEndBytes             uint64
}

// sentWrites describes the writes of one message. The ID of an attempt is firstID plus its index.
type sentWrites struct {
	firstID         uint64
	sentAt          time.Duration
	attempts        []writeAttempt
	unansweredCount int
}

// writeMessage is the message that a stream's sender is building.
type writeMessage struct {
	sentWrites
	stream *exchange
	packed []byte
	// wallTime is the time of sentAt.
	wallTime time.Time
	limits   deadlineLimits
	// turnBytes is the size from which one writer appends no further batch.
	turnBytes int
	// refusedTimeout is the longest one of the writes that limits has refused, or 0.
	refusedTimeout time.Duration
	// timeout is that of the last batch, and uploadEndBytes its end in the stream's uploadProgress.
	timeout        time.Duration
	uploadEndBytes uint64
}

// addBatch appends an attempt of batch, which has a sequence. It requires the mutex of writer.
func (m *writeMessage) addBatch(writer *shardWriter, batch *writeBatch) {
	m.timeout, m.uploadEndBytes = batch.timeout, m.uploadEndBytes+uint64(len(batch.data))
	batch.attemptID, batch.sentAt, batch.uploadEndBytes, batch.err = m.firstID+uint64(len(m.attempts)), m.sentAt, m.uploadEndBytes, nil
	m.attempts = append(m.attempts, writeAttempt{writer, batch, int32(len(batch.data)), int32(batch.unansweredCount), m.uploadEndBytes})
	m.packed = wire.AppendShardWrite(m.packed, &wire.ShardWrite{ID: batch.attemptID, Shard: writer.shard, MayBeApplied: batch.mayApply, Command: wire.Command{
		Session: writer.session, Sequence: batch.sequence, AcknowledgedSequence: writer.getAcknowledgedSequence(), KnownIndex: writer.sessionKnownIndex, Transactions: batch.data,
	}})
}

// packWrites fills message with the batches of the writers that have waited longest, as far as the window and messageBytes
// allow, and registers them. It leaves message empty if the stream has failed. Only the sender calls it.
func (e *exchange) packWrites(message *writeMessage, now time.Duration) {
	e.mutex.Lock()
	if e.hasUncertainWriters {
		e.moveUncertainWritersFirst()
	}
	// The writers stay queued meanwhile, so that a failure of the stream reaches them.
	writers := e.queuedWriters
	message.firstID, message.packed = message.firstID+uint64(len(message.attempts)), message.packed[:0]
	message.attempts = nil
	if len(writers) == 0 || !e.window.admitSend(now) {
		e.mutex.Unlock()
		return
	}
	message.attempts, e.spareAttempts = e.spareAttempts, nil
	message.sentAt, message.limits, message.uploadEndBytes = now, e.window.getDeadlineLimits(now), e.upload.sentBytes
	maxBytes := min(e.window.getRoomBytes(now), messageBytes)
	message.turnBytes, message.refusedTimeout = max(maxBytes/len(writers), e.window.getSizeBytes(now)/turnsPerWindow), 0
	e.mutex.Unlock()

	message.attempts, message.wallTime = slices.Grow(message.attempts, min(len(writers), maxBytes/transactionOverheadBytes)), time.Now()
	takenCount := 0
	for index := -prefetchDistance; index < len(writers) && len(message.packed) < maxBytes; index++ {
		if ahead := index + prefetchDistance; ahead < len(writers) {
			prefetch.Write(writers[ahead].writer)
			prefetch.Write(writers[ahead].batch)
			prefetch.ReadSlice(writers[ahead].data)
		}
		if index >= 0 {
			writers[index].writer.appendWrites(message)
			takenCount++
		}
	}

	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.err != nil {
		message.packed = message.packed[:0]
		return
	}
	e.queuedWriters = slices.Delete(e.queuedWriters, 0, takenCount)
	e.window.recordLateRefusal(now, message.refusedTimeout)
	if len(message.attempts) == 0 {
		return
	}
	e.window.timeout, message.unansweredCount = message.timeout, len(message.attempts)
	e.window.recordSend(now, int(message.uploadEndBytes-e.upload.sentBytes))
	for _, attempt := range message.attempts {
		e.upload.recordSentBytes(uint64(attempt.byteCount), e.getSocket)
		e.upload.presumeUpload(int(attempt.byteCount), int(attempt.unansweredCount), now)
	}
	e.sentWrites, e.lastAttemptCount = append(e.sentWrites, message.sentWrites), len(message.attempts)
}

// moveUncertainWritersFirst keeps the order within both parts of the queue. It requires the mutex, and only the sender calls it.
func (e *exchange) moveUncertainWritersFirst() {
	uncertain := slices.DeleteFunc(slices.Clone(e.queuedWriters), func(queued queuedWriter) bool { return !queued.isUncertain })
	others := slices.DeleteFunc(e.queuedWriters, func(queued queuedWriter) bool { return queued.isUncertain })
	e.queuedWriters, e.hasUncertainWriters = append(uncertain, others...), false
}

// takeAttempts ends the attempts that answers name, and appends one element per answer to attempts. That of
// an unknown ID has no writer. It requires the mutex.
func (e *exchange) takeAttempts(attempts []writeAttempt, answers []wire.WriteAnswer, now time.Duration) []writeAttempt {
	for index := range answers {
		id := answers[index].ID
		nextIndex, _ := slices.BinarySearchFunc(e.sentWrites, id+1, func(sent sentWrites, id uint64) int { return cmp.Compare(sent.firstID, id) })
		var attempt writeAttempt
		if nextIndex > 0 {
			sent := &e.sentWrites[nextIndex-1]
			if offset := id - sent.firstID; offset < uint64(len(sent.attempts)) && sent.attempts[offset].writer != nil {
				attempt, sent.attempts[offset] = sent.attempts[offset], writeAttempt{}
				sent.unansweredCount--
				e.upload.recordAnswer(attempt.uploadEndBytes)
				e.window.recordAnswer(now, sent.sentAt, int(attempt.byteCount), answers[index].Error != nil)
				if Code(answers[index].Error.GetCode()) == apierror.Overloaded {
					e.window.recordOverload(now)
				}
			}
		}
		attempts = append(attempts, attempt)
	}
	e.sentWrites = slices.DeleteFunc(e.sentWrites, func(sent sentWrites) bool {
		if sent.unansweredCount == 0 {
			e.spareAttempts = sent.attempts[:0]
		}
		return sent.unansweredCount == 0
	})
	return attempts
}

// deliverAnswers passes each of answers to the writer of the attempt at its index, and then starts the callbacks.
func (e *exchange) deliverAnswers(attempts []writeAttempt, answers []wire.WriteAnswer) {
	for index := -prefetchDistance; index < len(attempts); index++ {
		if ahead := index + prefetchDistance; ahead < len(attempts) {
			prefetch.Write(attempts[ahead].writer)
			prefetch.Write(attempts[ahead].batch)
		}
		if index >= 0 && attempts[index].writer != nil {
			attempts[index].writer.handleAnswer(e, &answers[index])
		}
	}
	e.node.cluster.client.completions.start()
}
