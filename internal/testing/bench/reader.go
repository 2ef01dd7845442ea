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
}

// issueRead hands a read to an idle reader goroutine, or starts one, which runs until w.reads is closed.
func (w *writer) issueRead(ctx context.Context, segment *loadSegment, scheduledUs int64) {
	read := &pendingRead{record: w.generator.DrawRead(), segment: segment, scheduledUs: scheduledUs}
	w.mutex.Lock()
	w.checkCompletions()
	key := w.activeKeys.activate(read.record)
	read.key, read.firstVersionIndex, key.reads = key, key.droppedCount+key.acknowledgedIndex, append(key.reads, read)
	w.mutex.Unlock()
	w.pendingReads.Add(1)
	select {
	case w.reads <- read:
	default:
		go w.runReader(ctx, read, w.reads)
	}
}

func (w *writer) runReader(ctx context.Context, first *pendingRead, reads <-chan *pendingRead) {
	// A context of its own spares it the locks of the shared one.
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var buffer []byte
	w.performRead(ctx, first, &buffer)
	for read := range reads {
		w.performRead(ctx, read, &buffer)
	}
}

func (w *writer) performRead(ctx context.Context, read *pendingRead, buffer *[]byte) {
	defer w.pendingReads.Done()
	pool, number := w.pool, read.record.Number
	ctx, cancel := pool.limitRequest(ctx, read.segment, read.scheduledUs)
	defer cancel()
	*buffer = pool.data.AppendKey((*buffer)[:0], number)
	record, err := w.connection.Get(ctx, *buffer)
	endUs, isAbsent := pool.getTimeUs(), errors.Is(err, client.ErrNotFound)

	statedVersion, isStated := dataset.ParseVersion(record.Value)

	w.mutex.Lock()
	w.checkCompletions()
	key, hasDiverged := read.key, w.divergedKeys[number]
	// Under overload a popular key has thousands of candidates, and generating each would slow the load further.
	candidates := key.versions[read.firstVersionIndex-key.droppedCount:]
	firstVersion := candidates[0]
	if isStated && slices.Contains(candidates, statedVersion) {
		candidates = []uint32{statedVersion}
	} else if err == nil || isAbsent {
		candidates = slices.Clone(candidates)
	}
	key.reads = slices.DeleteFunc(key.reads, func(other *pendingRead) bool { return other == read })
	w.activeKeys.removeIfIdle(key)
	if err == nil || isAbsent {
		w.recordOutcome(read.record.Shard, outcomeRead, read.segment, read.scheduledUs, endUs)
	}
	w.mutex.Unlock()

	if err != nil && !isAbsent {
		if !read.segment.IsOverload {
			pool.failedWrites.report("get from shard %d: %v", read.record.Shard, err)
		}
		return
	}
	if !hasDiverged && !slices.ContainsFunc(candidates, func(version uint32) bool {
		if isAbsent || version == 0 {
			return isAbsent && version == 0
		}
		*buffer = pool.data.AppendValue((*buffer)[:0], number, version)
		return bytes.Equal(*buffer, record.Value)
	}) {
		pool.violations.report("get of key %q: expected version %d or a later one, actual %.100q", pool.data.AppendKey(nil, number), firstVersion, record.Value)
	}
}
