package bench

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/testing/bench/dataset"
)

// pendingRead is a linearizable get of one of a writer's keys.
type pendingRead struct {
	record      dataset.Operation
	segment     *loadSegment
	scheduledUs int64
	// The legal answers are the version that was acknowledged when the read was issued, and every later one.
	// firstVersionIndex is its index in activeKey.versions, counting the dropped ones.
	firstVersionIndex int
	key               *activeKey

	// The reader sets these.
	value []byte
	err   error
	endUs int64
}

// drawRead extends w.burstReads. It needs w.mutex, and every write that is drawn must be tracked.
func (w *writer) drawRead(segment *loadSegment, scheduledUs int64) {
	read := &pendingRead{record: w.generator.DrawRead(), segment: segment, scheduledUs: scheduledUs}
	key := w.activeKeys.activate(read.record)
	read.key, read.firstVersionIndex, key.reads = key, key.droppedCount+key.acknowledgedIndex, append(key.reads, read)
	w.burstReads = append(w.burstReads, read)
}

// startReads hands each of w.burstReads to an idle reader goroutine, or starts one, which runs until w.reads is closed.
func (w *writer) startReads(ctx context.Context) {
	w.pendingReads.Add(len(w.burstReads))
	for _, read := range w.burstReads {
		select {
		case w.reads <- read:
		default:
			go w.runReader(ctx, read, w.reads)
		}
	}
	w.burstReads = w.burstReads[:0]
}

func (w *writer) runReader(ctx context.Context, read *pendingRead, reads <-chan *pendingRead) {
	// A context of its own spares it the locks of the shared one.
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	for key := []byte(nil); read != nil; read = <-reads {
		key = w.pool.data.AppendKey(key[:0], read.record.Number)
		readContext, cancelRead := w.pool.limitRequest(ctx, read.segment, read.scheduledUs)
		record, err := w.connection.Get(readContext, key)
		cancelRead()
		read.value, read.err, read.endUs = record.Value, err, w.pool.getTimeUs()
		w.completionMutex.Lock()
		w.endedReads = append(w.endedReads, read)
		w.completionMutex.Unlock()
		w.pendingReads.Done()
	}
}

// checkRead needs w.mutex.
func (w *writer) checkRead(read *pendingRead) {
	pool, key, number := w.pool, read.key, read.record.Number
	switch candidates := key.versions[read.firstVersionIndex-key.droppedCount:]; {
	case read.err == nil || errors.Is(read.err, client.ErrNotFound):
		w.recordOutcome(read.record.Shard, outcomeRead, read.segment, read.scheduledUs, read.endUs)
		if !w.divergedKeys[number] && !w.isAnswerAmong(read, candidates) {
			pool.violations.report("get of key %q: expected version %d or a later one, actual %.100q", pool.data.AppendKey(nil, number), candidates[0], read.value)
		}
	case !read.segment.IsOverload:
		pool.failedWrites.report("get from shard %d: %v", read.record.Shard, read.err)
	}
	key.reads = slices.DeleteFunc(key.reads, func(other *pendingRead) bool { return other == read })
	w.activeKeys.removeIfIdle(key)
}

func (w *writer) isAnswerAmong(read *pendingRead, versions []uint32) bool {
	if read.err != nil {
		return slices.Contains(versions, 0)
	}
	// Under overload a popular key has thousands of versions, and generating each would slow the load further.
	statedVersion, isStated := dataset.ParseVersion(read.value)
	return slices.ContainsFunc(versions, func(version uint32) bool {
		if version == 0 || isStated && version != statedVersion {
			return false
		}
		w.expectedValue = w.pool.data.AppendValue(w.expectedValue[:0], read.record.Number, version)
		return bytes.Equal(w.expectedValue, read.value)
	})
}
