package bench

import (
	"bytes"
	"context"
	"iter"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/testing/bench/dataset"
	"github.com/fourwinds-freight/rootdiff/internal/testing/bench/histogram"
)

const (
	// minSleep is the least time between a busy writer's bursts. It counts toward every latency.
	minSleep = 500 * time.Microsecond
	maxSleep = 20 * time.Millisecond
	// clockInterval is the number of overdue writes that are sent per reading of the clock.
	clockInterval = 32
	// maxOverrunUs is how long after a phase's end a writer still sends what the phase scheduled.
	maxOverrunUs = 5_000_000
	// bulkWindowBytes bounds a writer's unacknowledged bytes in an unscheduled load.
	bulkWindowBytes = 4 << 20
)

// writer sends one generator's operations through its own connection, on one goroutine at a time.
type writer struct {
	run        *run
	generator  *dataset.Generator
	connection Connection
	key, value []byte
	// freeWrites are recycled, so that a write allocates no callback. Callbacks push to completedWrites.
	freeWrites      []*pendingWrite
	completedWrites queue[*pendingWrite]
}

type pendingWrite struct {
	writer      *writer
	done        func(client.WriteResult, error)
	operation   dataset.Operation
	scheduledUs int64
	phase       phaseIndex
}

func (p *pendingWrite) complete(result client.WriteResult, err error) {
	r, operation := p.writer.run, &p.operation
	if err != nil {
		r.uncertainShards[operation.Shard].Store(true)
		r.failedWrites.report("write to shard %d: %v", operation.Shard, err)
	} else {
		if r.info.HasNetDiffs && result.Changed != operation.ChangesState && !r.uncertainShards[operation.Shard].Load() {
			r.violations.report("write to key %q at %s: expected changed %t, actual %t", r.data.AppendKey(nil, operation.Number), result.Position, operation.ChangesState, result.Changed)
		}
		r.recorder.acknowledgements[operation.Shard].push(acknowledgement{
			result.Position.Generation, p.scheduledUs, r.recorder.getTimeUs(), operation.Group, p.phase, operation.ChangesState,
		})
	}
	p.writer.completedWrites.push(p)
}

func (w *writer) takePendingWrite() *pendingWrite {
	if len(w.freeWrites) == 0 {
		w.freeWrites = w.completedWrites.takeAll()
	}
	if last := len(w.freeWrites) - 1; last >= 0 {
		pending := w.freeWrites[last]
		w.freeWrites = w.freeWrites[:last]
		return pending
	}
	pending := &pendingWrite{writer: w}
	pending.done = pending.complete
	return pending
}

func (w *writer) sendWrite(ctx context.Context, operation dataset.Operation, scheduledUs int64, phase phaseIndex) {
	pending := w.takePendingWrite()
	pending.operation, pending.scheduledUs, pending.phase = operation, scheduledUs, phase
	w.key = w.run.data.AppendKey(w.key[:0], operation.Number)
	var err error
	if operation.IsDelete {
		err = w.connection.DeleteAsync(ctx, w.key, pending.done)
	} else {
		w.value = w.run.data.AppendValue(w.value[:0], operation.Number, operation.Version)
		err = w.connection.PutAsync(ctx, w.key, w.value, pending.done)
	}
	if err != nil {
		pending.complete(client.WriteResult{}, err)
	}
}

// sendBulk sends operations as fast as the store accepts them, and waits for the last. It gives up
// once a write has failed.
func (w *writer) sendBulk(ctx context.Context, operations iter.Seq[dataset.Operation]) error {
	windowBytes := 0
	for operation := range operations {
		w.sendWrite(ctx, operation, 0, 0)
		if windowBytes += len(w.key) + len(w.value); windowBytes >= bulkWindowBytes {
			windowBytes = 0
			if err := w.flushBulk(ctx); err != nil {
				return err
			}
		}
	}
	return w.flushBulk(ctx)
}

func (w *writer) flushBulk(ctx context.Context) error {
	if err := w.connection.Flush(ctx); err != nil {
		return err
	}
	return w.run.failedWrites.toError("failed writes")
}

func (r *run) forEachWriter(action func(*writer) error) error {
	var group errgroup.Group
	for _, w := range r.writers {
		group.Go(func() error { return action(w) })
	}
	return group.Wait()
}

// writeRecords writes the initial records.
func (r *run) writeRecords(ctx context.Context) error {
	r.setStage("writing %d records", r.options.RecordCount)
	return r.forEachWriter(func(w *writer) error { return w.sendBulk(ctx, w.generator.ListRecords()) })
}

// importRecords writes the initial records in key order, which is several times faster for a shard
// whose tree does not fit in memory.
func (r *run) importRecords(ctx context.Context) error {
	r.setStage("importing %d records", r.options.RecordCount)
	type keyedRecord struct {
		key    []byte
		record dataset.Operation
	}
	return r.forEachWriter(func(w *writer) error {
		var records []keyedRecord
		for record := range w.generator.ListRecords() {
			records = append(records, keyedRecord{r.data.AppendKey(make([]byte, 0, 32), record.Number), record})
		}
		slices.SortFunc(records, func(a, b keyedRecord) int { return bytes.Compare(a.key, b.key) })
		return w.sendBulk(ctx, func(yield func(dataset.Operation) bool) {
			for _, next := range records {
				if !yield(next.record) {
					return
				}
			}
		})
	})
}

// writeBacklog sends count of the workload's writes without a schedule.
func (r *run) writeBacklog(ctx context.Context, count int) error {
	r.setStage("sending %d writes", count)
	return r.forEachWriter(func(w *writer) error {
		return w.sendBulk(ctx, func(yield func(dataset.Operation) bool) {
			for range int(math.Round(float64(count) * w.generator.Share)) {
				if !yield(w.generator.DrawOperation()) {
					return
				}
			}
		})
	})
}

// load is an open-loop schedule in progress: Poisson arrivals that do not wait for the store.
type load struct {
	phase   phaseIndex
	startUs int64
	endUs   atomic.Int64

	mutex  sync.Mutex
	result loadResult
}

// loadResult says how well a load kept to its schedule.
type loadResult struct {
	// Lag is the time from each write's scheduled send until it was handed to the client.
	Lag         histogram.Histogram
	UnsentCount uint64
	// ChildCPUTime is that of the writer process, if there is one.
	ChildCPUTime time.Duration
}

// startLoad starts a schedule. stop ends it at endUs and waits until its writes are sent, but not
// necessarily acknowledged.
func (r *run) startLoad(ctx context.Context, phase phaseIndex) (startUs int64, stop func(endUs int64) loadResult) {
	if r.writerProcess != nil {
		return r.writerProcess.startLoad(r, phase)
	}
	return r.startLocalLoad(ctx, phase)
}

func (r *run) startLocalLoad(ctx context.Context, phase phaseIndex) (startUs int64, stop func(endUs int64) loadResult) {
	l := &load{phase: phase, startUs: r.recorder.getTimeUs()}
	l.endUs.Store(math.MaxInt64 - maxOverrunUs)
	var senders sync.WaitGroup
	for _, w := range r.writers {
		senders.Go(func() { w.sendSchedule(ctx, l, 1e6/(r.options.Rate*w.generator.Share)) })
	}
	return l.startUs, func(endUs int64) loadResult {
		l.endUs.Store(endUs)
		senders.Wait()
		return l.result
	}
}

// flushWriters waits until every write that this process has sent is acknowledged.
func (r *run) flushWriters(ctx context.Context) error {
	return r.forEachWriter(func(w *writer) error { return w.connection.Flush(ctx) })
}

func (w *writer) sendSchedule(ctx context.Context, l *load, meanIntervalUs float64) {
	var lag histogram.Histogram
	scheduledUs := float64(l.startUs) + w.generator.DrawInterval()*meanIntervalUs
	for ctx.Err() == nil {
		nowUs, endUs := w.run.recorder.getTimeUs(), l.endUs.Load()
		if int64(scheduledUs) >= endUs || nowUs > endUs+maxOverrunUs {
			break
		}
		for count := 0; count < clockInterval && int64(scheduledUs) <= min(nowUs, endUs); count++ {
			lag.Record(nowUs-int64(scheduledUs), 1)
			w.sendWrite(ctx, w.generator.DrawOperation(), int64(scheduledUs), l.phase)
			scheduledUs += w.generator.DrawInterval() * meanIntervalUs
		}
		if waitUs := int64(scheduledUs) - nowUs; waitUs > 0 {
			time.Sleep(min(max(time.Duration(waitUs)*time.Microsecond, minSleep), maxSleep))
		}
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.result.Lag.Merge(&lag)
	if remainingUs := float64(l.endUs.Load()) - scheduledUs; remainingUs >= 1 && ctx.Err() == nil {
		l.result.UnsentCount += uint64(math.Ceil(remainingUs / meanIntervalUs))
	}
}
