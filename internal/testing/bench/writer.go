package bench

import (
	"context"
	"errors"
	"iter"
	"maps"
	"slices"
	"sync"

	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/base/prefetch"
	"github.com/fourwinds-freight/rootdiff/internal/testing/bench/dataset"
)

// writer sends one generator's writes through its own connection. One goroutine at a time, the sender,
// calls its methods, except for queueCompletion, takeOutcomes and the reads. The callback of a write only queues
// its completion, and the sender checks those in batches, which overlaps their cache misses.
//
// The writes to a key are sent in the generator's order. A conditional write is held until its key has
// no unacknowledged write, and the key's later writes are held behind it. They are then all sent together:
// if each conditional write waited for its own round trip, the most popular key would need a latency of 1 ms.
type writer struct {
	pool       *writerPool
	generator  *dataset.Generator
	connection Connection

	// Buffers of the sender.
	key, value, previousValue []byte
	operations                []dataset.Operation
	batch                     []client.Operation
	burst                     []scheduledWrite
	// backlogCount is the number of unscheduled writes to send. It carries the rounding error to the next backlog.
	backlogCount float64
	// heldKeyCount counts the keys with held writes.
	heldKeyCount int

	reads        chan *pendingRead
	pendingReads sync.WaitGroup

	// completionMutex guards completions. It is taken after mutex.
	completionMutex sync.Mutex
	completions     []completion

	mutex            sync.Mutex // Guards the fields below. It is never held during a call of the connection.
	spareCompletions []completion
	outcomes         writerOutcomes
	// freeWrites are recycled, so that a write allocates no callback.
	freeWrites []*pendingWrite
	// activeKeys has the keys with tracked writes or reads in progress.
	activeKeys activeKeyTable
	// releasedKeys have held writes and no longer any other unacknowledged write.
	releasedKeys []uint32
	// divergedKeys had a failed write, so that the store may differ from the record until repairKeys.
	divergedKeys map[uint32]bool
}

type pendingWrite struct {
	writer     *writer
	done       func(client.WriteResult, error)
	operations []dataset.Operation
	// keys is parallel to operations if the write is tracked.
	keys []*activeKey
	// segment is nil for an unscheduled write.
	segment     *loadSegment
	scheduledUs int64
	// These back the slices of a write to one key, which saves cache misses.
	firstOperation [1]dataset.Operation
	firstKey       [1]*activeKey
}

// isTracked reports whether the write's keys are in activeKeys.
func (p *pendingWrite) isTracked() bool { return p.segment != nil && p.writer.pool.tracksKeys }

// completion is the end of a write, before it is checked.
type completion struct {
	write  *pendingWrite
	result client.WriteResult
	err    error
	endUs  int64
}

// queueCompletion does not read write, which is not in the cache.
func (w *writer) queueCompletion(write *pendingWrite, result client.WriteResult, err error) {
	endUs := w.pool.getTimeUs()
	w.completionMutex.Lock()
	defer w.completionMutex.Unlock()
	w.completions = append(w.completions, completion{write, result, err, endUs})
}

// checkCompletions checks and records the writes that have ended. It needs w.mutex.
func (w *writer) checkCompletions() {
	const prefetchDistance = 4
	w.completionMutex.Lock()
	completions := w.completions
	w.completions, w.spareCompletions = w.spareCompletions[:0], completions
	w.completionMutex.Unlock()
	for index := -2 * prefetchDistance; len(completions) > 0 && index < len(completions); index++ {
		if ahead := index + 2*prefetchDistance; ahead < len(completions) {
			prefetch.Write(completions[ahead].write)
		}
		if ahead := index + prefetchDistance; ahead >= 0 && ahead < len(completions) {
			prefetch.Write(completions[ahead].write.firstKey[0])
			prefetch.Write(w.activeKeys.getBucket(completions[ahead].write.firstOperation[0].Number))
		}
		if index >= 0 {
			completions[index].write.check(&completions[index])
		}
	}
}

// flush waits until the writes that were sent have ended, and checks them.
func (w *writer) flush(ctx context.Context) error {
	err := w.connection.Flush(ctx)
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.checkCompletions()
	return err
}

func (p *pendingWrite) check(end *completion) {
	w := p.writer
	if end.err == nil {
		p.recordAcknowledgement(end.result, end.endUs)
	} else {
		p.recordFailure(end.err, end.endUs)
	}
	if p.isTracked() {
		for index, operation := range p.operations {
			key := p.keys[index]
			key.acknowledgeVersion()
			if len(key.heldWrites) > 0 && key.countSentWrites() == 0 {
				w.releasedKeys = append(w.releasedKeys, operation.Number)
			}
			w.activeKeys.removeIfIdle(key)
		}
	}
	w.freeWrites = append(w.freeWrites, p)
}

func (p *pendingWrite) recordAcknowledgement(result client.WriteResult, endUs int64) {
	pool, first := p.writer.pool, p.operations[0]
	changesState := first.ChangesState()
	if p.writer.divergedKeys[first.Number] {
		changesState = result.Changed
	} else if pool.info.HasNetDiffs && result.Changed != changesState {
		pool.violations.report("write to key %q at %s: expected changed %t, actual %t", pool.data.AppendKey(nil, first.Number), result.Position, changesState, result.Changed)
	}
	p.writer.recordWrite(p, result.Position.Generation, changesState, endUs)
}

func (p *pendingWrite) recordFailure(err error, endUs int64) {
	w, shard := p.writer, p.operations[0].Shard
	if errors.Is(err, client.ErrConditionFailed) && !w.divergedKeys[p.operations[0].Number] {
		w.pool.violations.report("write to key %q: the condition on its previous value failed", w.pool.data.AppendKey(nil, p.operations[0].Number))
	}
	for _, operation := range p.operations {
		w.divergedKeys[operation.Number] = true
	}
	w.pool.shards[shard].hasFailedWrite.Store(true)
	if p.segment == nil || !p.segment.IsOverload {
		w.pool.failedWrites.report("write to shard %d: %v", shard, err)
	} else if errors.Is(err, client.ErrOutcomeUnknown) {
		w.recordOutcome(shard, outcomeUnknown, p.segment, p.scheduledUs, endUs)
	} else {
		w.recordOutcome(shard, outcomeRefused, p.segment, p.scheduledUs, endUs)
	}
}

// issueWrite sends or holds the write of operations, which it copies.
func (w *writer) issueWrite(ctx context.Context, operations []dataset.Operation, segment *loadSegment, scheduledUs int64) {
	if len(operations) > 1 && w.heldKeyCount > 0 {
		// A batch cannot be held behind several keys, so it ends their wait.
		for _, operation := range operations {
			w.sendHeldWrites(ctx, operation.Number)
		}
	}
	w.mutex.Lock()
	pending := popOrAllocate(&w.freeWrites)
	if pending.done == nil {
		pending.writer, pending.done = w, func(result client.WriteResult, err error) { w.queueCompletion(pending, result, err) }
	}
	pending.operations, pending.segment, pending.scheduledUs = append(pending.firstOperation[:0], operations...), segment, scheduledUs
	isHeld := pending.isTracked() && w.trackWrite(pending)
	w.mutex.Unlock()
	if !isHeld {
		w.sendWrite(ctx, pending)
	}
}

// trackWrite needs w.mutex.
func (w *writer) trackWrite(pending *pendingWrite) (isHeld bool) {
	pending.keys = pending.firstKey[:0]
	for _, operation := range pending.operations {
		key := w.activeKeys.activate(operation)
		pending.keys = append(pending.keys, key)
		if len(key.heldWrites) == 0 && operation.IsConditional && key.countSentWrites() > 0 {
			w.heldKeyCount++
			isHeld = true
		}
		if isHeld || len(key.heldWrites) > 0 {
			key.heldWrites, isHeld = append(key.heldWrites, pending), true
		}
		key.versions = append(key.versions, operation.Version)
	}
	return isHeld
}

func (w *writer) sendHeldWrites(ctx context.Context, number uint32) {
	var heldWrites []*pendingWrite
	w.mutex.Lock()
	if key := *w.activeKeys.findLink(number); key != nil && len(key.heldWrites) > 0 {
		heldWrites, key.heldWrites = key.heldWrites, nil
		w.releasedKeys = slices.DeleteFunc(w.releasedKeys, func(released uint32) bool { return released == number })
		w.heldKeyCount--
	}
	w.mutex.Unlock()
	for _, pending := range heldWrites {
		w.sendWrite(ctx, pending)
	}
}

// sendReleasedWrites checks the writes that have ended, and sends the held writes whose wait has ended with them.
func (w *writer) sendReleasedWrites(ctx context.Context) {
	w.mutex.Lock()
	w.checkCompletions()
	numbers := w.releasedKeys
	w.releasedKeys = nil
	w.mutex.Unlock()
	for _, number := range numbers {
		w.sendHeldWrites(ctx, number)
	}
}

func (w *writer) sendWrite(ctx context.Context, pending *pendingWrite) {
	data, operation := w.pool.data, pending.operations[0]
	w.key = data.AppendKey(w.key[:0], operation.Number)
	var err error
	switch {
	case len(pending.operations) > 1:
		err = w.connection.BatchAsync(ctx, w.buildBatch(pending.operations), pending.done)
	case operation.Version == 0:
		err = w.connection.DeleteAsync(ctx, w.key, pending.done)
	case operation.IsConditional && !w.hasDiverged(operation.Number):
		w.value = data.AppendValue(w.value[:0], operation.Number, operation.Version)
		w.previousValue = data.AppendValue(w.previousValue[:0], operation.Number, operation.PreviousVersion)
		err = w.connection.SwapAsync(ctx, w.key, w.previousValue, w.value, pending.done)
	default:
		w.value = data.AppendValue(w.value[:0], operation.Number, operation.Version)
		err = w.connection.PutAsync(ctx, w.key, w.value, pending.done)
	}
	if err != nil {
		w.queueCompletion(pending, client.WriteResult{}, err)
	}
}

func (w *writer) hasDiverged(number uint32) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.checkCompletions()
	return w.divergedKeys[number]
}

func (w *writer) buildBatch(operations []dataset.Operation) []client.Operation {
	w.batch = slices.Grow(w.batch[:0], len(operations))[:len(operations)]
	for index, operation := range operations {
		put := &w.batch[index]
		put.Kind, put.Key = client.OperationPut, w.pool.data.AppendKey(put.Key[:0], operation.Number)
		put.Value = w.pool.data.AppendValue(put.Value[:0], operation.Number, operation.Version)
	}
	return w.batch
}

// sendBulk sends operations as fast as the store accepts them, and waits for the last. It gives up
// once a write has failed.
func (w *writer) sendBulk(ctx context.Context, operations iter.Seq[dataset.Operation]) error {
	failedCount, windowBytes := w.pool.failedWrites.count.Load(), 0
	flush := func() error {
		if err := w.flush(ctx); err != nil || w.pool.failedWrites.count.Load() == failedCount {
			return err
		}
		return w.pool.failedWrites.toError("failed writes")
	}
	for operation := range operations {
		w.issueWrite(ctx, []dataset.Operation{operation}, nil, 0)
		windowBytes += len(w.key) + len(w.value)
		if windowBytes >= w.pool.bulkWindowBytes {
			windowBytes = 0
			if err := flush(); err != nil {
				return err
			}
		}
	}
	return flush()
}

// repairKeys writes the record's state of the diverged keys again. No write may be in progress.
func (w *writer) repairKeys(ctx context.Context) error {
	if len(w.divergedKeys) == 0 {
		return nil
	}
	repairs := make(map[uint32]dataset.Operation, len(w.divergedKeys))
	for number := range w.divergedKeys {
		repairs[number] = dataset.Operation{Number: number, Shard: uint16(w.pool.data.LocateNumber(number)), Group: w.pool.data.GetGroup(number)}
	}
	for record := range w.generator.ListRecords() {
		if w.divergedKeys[record.Number] {
			repairs[record.Number] = record
		}
	}
	if err := w.sendBulk(ctx, maps.Values(repairs)); err != nil {
		return err
	}
	clear(w.divergedKeys)
	return nil
}
