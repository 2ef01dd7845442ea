package bench

import (
	"context"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fourwinds-freight/rootdiff/internal/base/prefetch"
	"github.com/fourwinds-freight/rootdiff/internal/testing/bench/dataset"
	"github.com/fourwinds-freight/rootdiff/internal/testing/bench/histogram"
)

const (
	// minSleep is the least time between a busy writer's bursts. It counts toward every latency. It grows up to fourfold in
	// proportion to the number of writers beyond maxFastWriterCount, since each burst starts with cold caches.
	minSleep           = 500 * time.Microsecond
	maxFastWriterCount = 16
	maxSleep           = 20 * time.Millisecond
	// clockInterval is the number of overdue writes that are sent per reading of the clock.
	clockInterval = 32
	// maxOverrunUs is how long after a segment's end a writer still sends what the segment scheduled.
	maxOverrunUs = 5_000_000
	// overloadTimeoutUs is the deadline, from its scheduled send, of a request in an overload.
	overloadTimeoutUs = 900_000
	// writesPerRead adds 5% gets to traffic that has them.
	writesPerRead = 20
	// The rate is burstFactor times as high for burstUs in the middle of each burstPeriodUs.
	burstFactor            = 1.5
	burstUs, burstPeriodUs = 1_000_000, 10_000_000
)

// LoadRequest describes a part of the scheduled load.
type LoadRequest struct {
	Phase phaseIndex
	// Rate is the mean number of writes per second, of all workers together.
	Rate float64
	// IsOverload gives the requests a deadline, and lets them fail.
	IsOverload bool
}

// loadSegment is a part of an open-loop schedule: Poisson arrivals that do not wait for the store.
type loadSegment struct {
	LoadRequest
	startUs int64
	endUs   atomic.Int64
	// next is set before endUs. It is nil if the load ends with this segment.
	next *loadSegment

	mutex  sync.Mutex
	result LoadResult
}

// LoadResult says how well a segment kept to its schedule.
type LoadResult struct {
	Phase phaseIndex
	// Lag is the time from each write's scheduled send until it was handed to the client, or held.
	Lag         histogram.Histogram
	UnsentCount uint64
}

func newLoadSegment(request LoadRequest, startUs int64) *loadSegment {
	segment := &loadSegment{LoadRequest: request, startUs: startUs, result: LoadResult{Phase: request.Phase}}
	segment.endUs.Store(math.MaxInt64 - maxOverrunUs)
	return segment
}

// getRateFactor returns the ratio of the rate at elapsedUs into a segment to the segment's mean rate.
func (p *writerPool) getRateFactor(elapsedUs int64) float64 {
	const meanFactor = 1 + (burstFactor-1)*burstUs/burstPeriodUs
	switch {
	case !p.definition.hasBursts:
		return 1
	case (elapsedUs+burstPeriodUs/2)%burstPeriodUs < burstUs:
		return burstFactor / meanFactor
	}
	return 1 / meanFactor
}

// limitRequest returns the context of a request that is scheduled for scheduledUs.
func (p *writerPool) limitRequest(ctx context.Context, segment *loadSegment, scheduledUs int64) (context.Context, context.CancelFunc) {
	if !segment.IsOverload {
		return ctx, func() {}
	}
	return context.WithDeadline(ctx, p.origin.Add(time.Duration(scheduledUs+overloadTimeoutUs)*time.Microsecond))
}

// sendSchedule sends segment and its successors, and waits for the outcome of every request.
func (w *writer) sendSchedule(ctx context.Context, segment *loadSegment) error {
	w.reads = make(chan *pendingRead)
	defer close(w.reads)
	for ; segment != nil; segment = segment.next {
		w.sendSegment(ctx, segment)
		// Only a writer that has seen segment.endUs may read segment.next, and a cancelled one has not.
		if ctx.Err() != nil {
			break
		}
	}
	for w.heldKeyCount > 0 && ctx.Err() == nil {
		time.Sleep(minSleep)
		w.sendReleasedWrites(ctx)
	}
	w.pendingReads.Wait()
	return w.flush(ctx)
}

// scheduledWrite is a write that is drawn and not yet issued.
type scheduledWrite struct {
	operations  []dataset.Operation
	scheduledUs int64
}

// drawScheduledWrite extends w.burst. A burst is drawn before it is issued, so that its cache misses overlap.
func (w *writer) drawScheduledWrite(scheduledUs int64) {
	w.burst = slices.Grow(w.burst, 1)[:len(w.burst)+1]
	next := &w.burst[len(w.burst)-1]
	next.operations, next.scheduledUs = w.generator.DrawWrite(&w.pool.mix, next.operations), scheduledUs
	for _, operation := range next.operations {
		prefetch.Read(w.activeKeys.getBucket(operation.Number))
	}
}

func (w *writer) sendSegment(ctx context.Context, segment *loadSegment) {
	var lag histogram.Histogram
	var unsentCount uint64
	pool, meanIntervalUs := w.pool, 1e6/(segment.Rate*w.generator.Share)
	scheduledUs, burstInterval := float64(segment.startUs), minSleep*time.Duration(min(max(len(pool.writers)/maxFastWriterCount, 1), 4))
	scheduleNext := func() {
		scheduledUs += w.generator.DrawInterval() * meanIntervalUs / pool.getRateFactor(int64(scheduledUs)-segment.startUs)
	}
	for scheduleNext(); ctx.Err() == nil; {
		nowUs, endUs := pool.getTimeUs(), segment.endUs.Load()
		// A full client buffer has blocked the writer beyond these writes' deadline.
		for ; segment.IsOverload && int64(scheduledUs) < min(nowUs-overloadTimeoutUs, endUs); scheduleNext() {
			unsentCount++
		}
		if int64(scheduledUs) >= endUs || nowUs > endUs+maxOverrunUs {
			break
		}
		writeContext, cancel := pool.limitRequest(ctx, segment, min(int64(scheduledUs), nowUs))
		w.sendReleasedWrites(writeContext)
		readCount := (lag.Count + writesPerRead) / writesPerRead
		for w.burst = w.burst[:0]; len(w.burst) < clockInterval && int64(scheduledUs) <= min(nowUs, endUs); scheduleNext() {
			lag.Record(nowUs-int64(scheduledUs), 1)
			w.drawScheduledWrite(int64(scheduledUs))
		}
		for index := range w.burst {
			w.issueWrite(writeContext, w.burst[index].operations, segment, w.burst[index].scheduledUs)
		}
		// A read is drawn from the generator's state, which the whole burst has changed.
		for ; pool.definition.hasReads && readCount*writesPerRead <= lag.Count; readCount++ {
			w.issueRead(ctx, segment, w.burst[len(w.burst)-1-int(lag.Count-readCount*writesPerRead)].scheduledUs)
		}
		cancel()
		if waitUs := int64(scheduledUs) - nowUs; waitUs > 0 && w.heldKeyCount > 0 {
			time.Sleep(burstInterval)
		} else if waitUs > 0 {
			time.Sleep(min(max(time.Duration(waitUs)*time.Microsecond, burstInterval), maxSleep))
		}
	}
	if remainingUs := float64(segment.endUs.Load()) - scheduledUs; remainingUs >= 1 && ctx.Err() == nil {
		unsentCount += uint64(math.Ceil(remainingUs / meanIntervalUs))
	}
	segment.mutex.Lock()
	defer segment.mutex.Unlock()
	segment.result.Lag.Merge(&lag)
	segment.result.UnsentCount += unsentCount
}
