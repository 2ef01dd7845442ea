package bench

import (
	"context"
	"errors"
	"iter"
	"maps"
	"slices"
	"sync"
	"time"
	"unsafe"

	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/base/prefetch"
	"github.com/fourwinds-freight/rootdiff/internal/testing/bench/dataset"
)

// writer sends one generator's writes through its own connection. One goroutine at a time, the sender, calls its methods,
// except for queueCompletion, swapOutcomes and runReader. The end of a request is only queued, and the sender checks those
// in batches. It also draws, tracks and sends a burst of writes in one pass each, which overlaps their cache misses.
//
// The writes to a key are sent in the generator's order. A conditional write is held until its key has
// no unacknowledged write, and the key's later writes are held behind it. They are then all sent together:
// if each conditional write waited for its own round trip, the most popular key would need a latency of 1 ms.
type writer struct {
	pool       *writerPool
	index      int
	generator  *dataset.Generator
	connection Connection

	// Buffers of the sender.
	key, value, previousValue []byte
	operations                []dataset.Operation
	batch                     []client.Operation
	// burst has the writes that are drawn and not yet tracked, and sendable those that sendWrites sends next.
	burst, sendable []*pendingWrite
	burstReads      []*pendingRead
	// backlogCount is the number of unscheduled writes to send. It carries the rounding error to the next backlog.
	backlogCount float64
	// heldKeyCount counts the keys with held writes.
	heldKeyCount int

	reads        chan *pendingRead
	pendingReads sync.WaitGroup

	// completionMutex guards completions and endedReads. It is taken after mutex.
	completionMutex sync.Mutex
	completions     []completion
	endedReads      []*pendingRead

	mutex            sync.Mutex // Guards the fields below. It is never held during a call of the connection.
	spareCompletions []completion
	spareReads       []*pendingRead
	expectedValue    []byte
	outcomes         writerOutcomes
	// freeWrites are recycled, so that a write allocates no callback.
	freeWrites []*pendingWrite
	// shardOrders is indexed by shard. earlyCompletions wait for earlier writes.
	shardOrders      []shardOrder
	earlyCompletions map[writeID]completion
	// activeKeys has the keys with tracked writes or reads in progress.
	activeKeys activeKeyTable
	// releasedKeys have held writes and no longer any other unacknowledged write.
	releasedKeys []*activeKey
	// divergedKeys had a failed write, so that the store may differ from the record until repairKeys.
	divergedKeys map[uint32]bool
}

// pendingWrite is one operation of a write, and fills one cache line. The first of a batch stands for the write.
type pendingWrite struct {
	done func(client.WriteResult, error)
	// next is the next operation of a batch.
	next *pendingWrite
	// key is nil unless the write is tracked.
	key *activeKey
	// segment is nil for an unscheduled write.
	segment     *loadSegment
	scheduledUs int64
	dataset.Operation
	// sequence counts the writes that were sent to the shard before this one.
	sequence uint32
}

// completion is the end of a write, before it is checked.
type completion struct {
	write      *pendingWrite
	err        error
	generation uint64
	endUs      int64
	isChanged  bool
}

// queueCompletion does not read write, which is not in the cache.
func (w *writer) queueCompletion(write *pendingWrite, result client.WriteResult, err error) {
	endUs := w.pool.getTimeUs()
	w.completionMutex.Lock()
	w.completions = append(w.completions, completion{write, err, result.Position.Generation, endUs, result.Changed})
	w.completionMutex.Unlock()
}

// checkCompletions checks and records the requests that have ended. It needs w.mutex.
func (w *writer) checkCompletions() {
	const prefetchDistance = 6
	w.completionMutex.Lock()
	completions, reads := w.completions, w.endedReads
	w.completions, w.spareCompletions, w.endedReads, w.spareReads = w.spareCompletions[:0], completions, w.spareReads[:0], reads
	w.completionMutex.Unlock()
	prefetch.ReadSlice(completions)
	prefetch.ReadEach(reads, unsafe.Sizeof(pendingRead{}))
	for index := -2 * prefetchDistance; len(completions) > 0 && index < len(completions); index++ {
		if ahead := index + 2*prefetchDistance; ahead < len(completions) {
			prefetch.Write(completions[ahead].write)
		}
		if ahead := index + prefetchDistance; ahead >= 0 && ahead < len(completions) {
			prefetch.Write(completions[ahead].write.key)
			prefetch.Write(w.activeKeys.getBucket(completions[ahead].write.Number))
			prefetch.Write(&w.shardOrders[completions[ahead].write.Shard])
		}
		if index >= 0 {
			w.checkWrite(&completions[index])
		}
	}
	for _, read := range reads {
		prefetch.Write(read.key)
		prefetch.ReadSlice(read.value)
	}
	for _, read := range reads {
		w.checkRead(read)
	}
	clear(reads)
}

// flush waits until the writes that were sent have ended, and checks them.
func (w *writer) flush(ctx context.Context) error {
	err := w.connection.Flush(ctx)
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.checkCompletions()
	return err
}

func (w *writer) checkWrite(end *completion) {
	if end.err == nil {
		w.recordAcknowledgement(end)
	} else {
		w.recordFailure(end)
	}
	for part := end.write; part != nil; part = part.next {
		if key := part.key; key != nil {
			key.acknowledgeVersion()
			if len(key.heldWrites) > 0 && key.countSentWrites() == 0 {
				w.releasedKeys = append(w.releasedKeys, key)
			}
			w.activeKeys.removeIfIdle(key)
		}
	}
	w.retireInOrder(end)
}

func (w *writer) recordAcknowledgement(end *completion) {
	pool, write := w.pool, end.write
	changesState := write.ChangesState()
	if w.divergedKeys[write.Number] {
		changesState = end.isChanged
	} else if pool.info.HasNetDiffs && end.isChanged != changesState {
		pool.violations.report("write to key %q at generation %d: expected changed %t, actual %t", pool.data.AppendKey(nil, write.Number), end.generation, changesState, end.isChanged)
	}
	w.recordWrite(write, end.generation, changesState, end.endUs)
}

func (w *writer) recordFailure(end *completion) {
	write, isConditionFailed := end.write, errors.Is(end.err, client.ErrConditionFailed)
	// The last writes of an overload fail after the next segment has started.
	followsFailedWrite := isConditionFailed && w.divergedKeys[write.Number]
	if isConditionFailed && !followsFailedWrite {
		w.pool.violations.report("write to key %q: the condition on its previous value failed", w.pool.data.AppendKey(nil, write.Number))
	}
	for part := write; part != nil; part = part.next {
		w.divergedKeys[part.Number] = true
	}
	w.pool.shards[write.Shard].hasFailedWrite.Store(true)
	if write.segment == nil || !write.segment.IsOverload && !followsFailedWrite {
		w.pool.failedWrites.report("write to shard %d: %v", write.Shard, end.err)
	} else if errors.Is(end.err, client.ErrOutcomeUnknown) {
		w.recordOutcome(write.Shard, outcomeUnknown, write.segment, write.scheduledUs, end.endUs)
	} else {
		w.recordOutcome(write.Shard, outcomeRefused, write.segment, write.scheduledUs, end.endUs)
	}
}

// newWrite copies operations. It needs w.mutex.
func (w *writer) newWrite(operations []dataset.Operation, segment *loadSegment, scheduledUs int64) (first *pendingWrite) {
	for index := len(operations) - 1; index >= 0; index-- {
		part := popOrAllocate(&w.freeWrites)
		if part.done == nil {
			part.done = func(result client.WriteResult, err error) { w.queueCompletion(part, result, err) }
		}
		part.next, part.key, part.segment, part.scheduledUs, part.Operation = first, nil, segment, scheduledUs, operations[index]
		first = part
	}
	return first
}

// trackWrite holds write, or makes it sendable. It needs w.mutex.
func (w *writer) trackWrite(write *pendingWrite) {
	isHeld := false
	for part := write; part != nil && w.pool.tracksKeys; part = part.next {
		key := w.activeKeys.activate(part.Operation)
		switch {
		case write.next != nil:
			w.releaseWrites(key) // A batch cannot be held behind several keys, so it ends their wait.
		case len(key.heldWrites) > 0:
			key.heldWrites, isHeld = append(key.heldWrites, write), true
		case write.IsConditional && key.countSentWrites() > 0:
			key.heldWrites, isHeld = append(key.heldWrites, write), true
			w.heldKeyCount++
		}
		part.key, key.versions = key, append(key.versions, part.Version)
	}
	if !isHeld {
		w.addSendable(write)
	}
}

func (w *writer) addSendable(write *pendingWrite) {
	write.IsConditional = write.IsConditional && !w.divergedKeys[write.Number]
	w.sendable = append(w.sendable, write)
}

// releaseWrites makes the held writes of key sendable. It needs w.mutex.
func (w *writer) releaseWrites(key *activeKey) {
	if len(key.heldWrites) == 0 {
		return
	}
	for _, write := range key.heldWrites {
		w.addSendable(write)
	}
	key.heldWrites = key.heldWrites[:0]
	w.heldKeyCount--
}

// releaseKeys checks the requests that have ended, and releases the writes whose wait has ended with them. It needs w.mutex.
func (w *writer) releaseKeys() {
	w.checkCompletions()
	for _, key := range w.releasedKeys {
		w.releaseWrites(key)
	}
	w.releasedKeys = w.releasedKeys[:0]
}

func (w *writer) sendWrites(ctx context.Context) {
	for _, write := range w.sendable {
		w.sendWrite(ctx, write)
	}
	w.sendable = w.sendable[:0]
}

func (w *writer) sendWrite(ctx context.Context, write *pendingWrite) {
	data, order := w.pool.data, &w.shardOrders[write.Shard]
	write.sequence = order.sentCount
	order.sentCount++
	w.key = data.AppendKey(w.key[:0], write.Number)
	var err error
	switch {
	case write.next != nil:
		err = w.connection.BatchAsync(ctx, w.buildBatch(write), write.done)
	case write.Version == 0:
		err = w.connection.DeleteAsync(ctx, w.key, write.done)
	case write.IsConditional:
		w.value = data.AppendValue(w.value[:0], write.Number, write.Version)
		w.previousValue = data.AppendValue(w.previousValue[:0], write.Number, write.PreviousVersion)
		err = w.connection.SwapAsync(ctx, w.key, w.previousValue, w.value, write.done)
	default:
		w.value = data.AppendValue(w.value[:0], write.Number, write.Version)
		err = w.connection.PutAsync(ctx, w.key, w.value, write.done)
	}
	if err != nil {
		w.queueCompletion(write, client.WriteResult{}, err)
	}
}

func (w *writer) buildBatch(write *pendingWrite) []client.Operation {
	w.batch = w.batch[:0]
	for part := write; part != nil; part = part.next {
		w.batch = slices.Grow(w.batch, 1)[:len(w.batch)+1]
		put := &w.batch[len(w.batch)-1]
		put.Kind, put.Key = client.OperationPut, w.pool.data.AppendKey(put.Key[:0], part.Number)
		put.Value = w.pool.data.AppendValue(put.Value[:0], part.Number, part.Version)
	}
	return w.batch
}

// loadingWindowTimeout is the deadline of the writes that load and age real-size's shards. A shard whose merges are behind can
// need minutes for the windows of all writers. The steps then still run, but slowestLoadingWriteDetail fails the result.
const loadingWindowTimeout = 10 * time.Minute

// sendBulk sends operations as fast as the store accepts them, and waits for the last. It gives up
// once a write has failed. Unless isLoading, the connection's timeout applies.
func (w *writer) sendBulk(ctx context.Context, operations iter.Seq[dataset.Operation], isLoading bool) error {
	failedCount, windowBytes := w.pool.failedWrites.count.Load(), 0
	windowContext, cancelWindow, windowStart := ctx, func() {}, time.Time{}
	defer func() { cancelWindow() }()
	startWindow := func() {
		cancelWindow()
		if windowStart = time.Now(); isLoading {
			windowContext, cancelWindow = context.WithTimeout(ctx, loadingWindowTimeout)
		}
	}
	startWindow()
	flush := func() error {
		defer w.pool.recordBulkWindow(windowStart)
		if err := w.flush(ctx); err != nil || w.pool.failedWrites.count.Load() == failedCount {
			return err
		}
		return w.pool.failedWrites.toError("failed writes")
	}
	for operation := range operations {
		w.mutex.Lock()
		write := w.newWrite([]dataset.Operation{operation}, nil, 0)
		w.mutex.Unlock()
		w.sendWrite(windowContext, write)
		windowBytes += len(w.key) + len(w.value)
		if windowBytes >= w.pool.bulkWindowBytes {
			windowBytes = 0
			if err := flush(); err != nil {
				return err
			}
			startWindow()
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
	if err := w.sendBulk(ctx, maps.Values(repairs), false); err != nil {
		return err
	}
	clear(w.divergedKeys)
	return nil
}
