package client

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/fourwinds-freight/rootdiff/internal/base/prefetch"
	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
)

// A call has one write, so it would wait for each cache miss on its shard's writer and batch, and the stream's sender would
// miss them again. So a small asynchronous write is only appended to the intake of its shard's stream. The sender
// drains that into the writers just before it builds a message, and prefetches them.
//
// Invariant: a shard has staged writes only in the intake that its intakeLink names. Only a drain of that intake clears
// the link, and whatever must follow a shard's earlier writes drains it first.

const (
	// maxIntakeBytes bounds an intake, and so how far it can exceed the write buffer's limits.
	maxIntakeBytes = 128 << 10
	// maxStagedWriteBytes is the size from which the further copy costs more than the misses.
	maxStagedWriteBytes = 2 << 10
	// A shard with maxStagingShardBytes of unacknowledged writes is in the cache, and may be near its limit.
	maxStagingShardBytes = 64 << 10
)

// intakeLink names the stream that stages a shard's writes, or nil.
type intakeLink = atomic.Pointer[exchange]

// stagedWrite is an asynchronous transaction that ends at endOffset of writeIntake.data.
type stagedWrite struct {
	writer             *shardWriter
	done               func(WriteResult, error)
	stagedAt, deadline time.Duration
	endOffset          int
}

// writeIntake holds the staged writes of a stream. Its mutex is taken before that of any writer.
type writeIntake struct {
	mutex  sync.Mutex
	data   []byte
	writes []stagedWrite
	// unlinkedShards is a buffer of moveWrites.
	unlinkedShards []uint32
	// isClosed is set once the stream's sender no longer drains the intake.
	isClosed bool
}

// canStage reports whether w's next writes should be staged. It requires the mutex.
func (w *shardWriter) canStage() bool {
	return w.stream != nil && w.closedError == nil && w.failureCount == 0 && !w.isDraining && w.chargedBytes < maxStagingShardBytes
}

// stageWrite reports whether it has accepted a valid transaction for writer, whose link was e. Otherwise the shard's earlier
// writes have reached writer.
func (e *exchange) stageWrite(writer *shardWriter, link *intakeLink, operations []Operation, option *WriteOption, pending *transaction, now time.Duration) bool {
	cluster, intake := e.node.cluster, &e.intake
	intake.mutex.Lock()
	defer intake.mutex.Unlock()
	if len(intake.data) >= maxIntakeBytes {
		e.moveWrites()
	}
	if link.Load() != e {
		return false
	}
	isRoomy := cluster.client.bufferedBytes.Load()+cluster.client.completions.queuedBytes.Load() < maxBufferedBytes
	if pending.waiter != nil || !isRoomy || intake.isClosed || sumOperationBytes(operations) > maxStagedWriteBytes || cluster.client.isClosing.Load() {
		e.moveWrites()
		link.CompareAndSwap(e, nil)
		return false
	}
	intake.data = option.appendTransaction(intake.data, operations)
	intake.writes = append(intake.writes, stagedWrite{writer, pending.done, now, pending.deadline, len(intake.data)})
	if len(intake.writes) == 1 {
		wait.Notify(e.wake)
		cluster.armMonitor()
	}
	// The next write's stores would otherwise stall its Unlock.
	prefetch.Append(&intake.data, maxPrefetchedBytes)
	prefetch.Append(&intake.writes, 2)
	return true
}

// drainIntake passes the staged writes to their writers. The caller holds no lock.
func (e *exchange) drainIntake() {
	e.intake.mutex.Lock()
	defer e.intake.mutex.Unlock()
	e.moveWrites()
}

// drainBeforeSending is the sender's drainIntake. It takes back the wake-up by the writers, whose batches it is about to send.
func (e *exchange) drainBeforeSending() {
	e.intake.mutex.Lock()
	defer e.intake.mutex.Unlock()
	e.moveWrites()
	select {
	case <-e.wake:
	default:
	}
}

// closeIntake is the last drainIntake.
func (e *exchange) closeIntake() {
	e.intake.mutex.Lock()
	defer e.intake.mutex.Unlock()
	e.moveWrites()
	e.intake.isClosed, e.intake.data, e.intake.writes = true, nil, nil
}

// moveWrites requires the intake's mutex.
func (e *exchange) moveWrites() {
	intake, startOffset := &e.intake, 0
	if len(intake.writes) == 0 {
		return
	}
	prefetch.ReadSlice(intake.writes)
	for index := -prefetchDistance; index < len(intake.writes); index++ {
		if ahead := index + prefetchDistance; ahead < len(intake.writes) {
			prefetch.Read(intake.writes[ahead].writer)
		}
		if index < 0 {
			continue
		}
		staged := &intake.writes[index]
		if !staged.writer.addStaged(staged, intake.data[startOffset:staged.endOffset], e) {
			intake.unlinkedShards = append(intake.unlinkedShards, staged.writer.shard)
		}
		startOffset = staged.endOffset
	}
	// A link that was cleared earlier would let a new write pass the shard's remaining ones.
	for _, shard := range intake.unlinkedShards {
		e.node.cluster.getIntakeLink(shard).CompareAndSwap(e, nil)
	}
	clear(intake.writes)
	intake.data, intake.writes, intake.unlinkedShards = intake.data[:0], intake.writes[:0], intake.unlinkedShards[:0]
}

// addStaged queues or fails a staged write, and reports whether stream should go on staging for w.
func (w *shardWriter) addStaged(staged *stagedWrite, packed []byte, stream *exchange) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if err := w.checkOpen(); err != nil {
		w.cluster.client.completions.push(completion{done: staged.done, result: WriteResult{Shard: w.shard}, err: err})
		return false
	}
	batch := w.getOpenBatch(len(packed), staged.stagedAt)
	batch.data = append(batch.data, packed...)
	w.recordTransaction(batch, transaction{done: staged.done, deadline: staged.deadline}, staged.stagedAt)
	// The message needs the acknowledged sequence.
	prefetch.Read(&w.queue[0].sequence)
	return w.stream == stream && w.canStage()
}

// drainIntakes passes every write that has been accepted to its writer. The caller holds no lock.
func (c *cluster) drainIntakes() {
	var drained *exchange
	for pageIndex := range c.writers {
		for index, page := 0, c.writers[pageIndex].Load(); page != nil && index < writerPageShardCount; index++ {
			if stream := page.intakeLinks[index].Load(); stream != nil && stream != drained {
				stream.drainIntake()
				drained = stream
			}
		}
	}
}
