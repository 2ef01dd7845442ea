package bench

import (
	"context"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fourwinds-freight/rootdiff/internal/base/prefetch"
	"github.com/fourwinds-freight/rootdiff/internal/testing/bench/histogram"
)

const (
	// minSleep is the time between a busy writer's bursts. It counts toward every latency. It grows up to maxWriterGroupCount
	// times in proportion to the number of writers beyond maxFastWriterCount, since each burst starts with cold caches.
	minSleep            = 500 * time.Microsecond
	maxFastWriterCount  = 16
	maxWriterGroupCount = 4
	// Beyond peakRate it also grows with the rate, up to maxBurstStretch times.
	maxBurstStretch = 4
	maxSleep        = 20 * time.Millisecond
	// clockInterval is the number of overdue writes that are sent per reading of the clock.
	clockInterval = 128
	// maxOverrunUs is how long after a segment's end a writer still sends what the segment scheduled.
	maxOverrunUs = 5_000_000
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
	// IsOverload gives the requests a deadline, OverloadTimeout after their scheduled send, and lets them fail.
	IsOverload      bool
	OverloadTimeout time.Duration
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
	return context.WithDeadline(ctx, p.origin.Add(time.Duration(scheduledUs)*time.Microsecond+segment.OverloadTimeout))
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
		w.mutex.Lock()
		w.releaseKeys()
		w.mutex.Unlock()
		w.sendWrites(ctx)
	}
	w.pendingReads.Wait()
	return w.flush(ctx)
}

// drawScheduledWrite extends w.burst. It needs w.mutex.
func (w *writer) drawScheduledWrite(segment *loadSegment, scheduledUs int64) {
	w.operations = w.generator.DrawWrite(&w.pool.mix, w.operations)
	w.burst = append(w.burst, w.newWrite(w.operations, segment, scheduledUs))
	prefetch.Write(&w.shardOrders[w.operations[0].Shard])
	for index := range w.operations {
		prefetch.Write(w.activeKeys.getBucket(w.operations[index].Number))
	}
}

// trackBurst tracks w.burst, and draws a read for every writesPerRead writes of the segment, of which earlierCount preceded
// the burst. It needs w.mutex.
func (w *writer) trackBurst(segment *loadSegment, earlierCount uint64) {
	for _, write := range w.burst {
		if key := *w.activeKeys.getBucket(write.Number); key != nil {
			prefetch.Write(key)
		}
	}
	for _, write := range w.burst {
		w.trackWrite(write)
	}
	for index := writesPerRead - 1 - int(earlierCount%writesPerRead); w.pool.definition.hasReads && index < len(w.burst); index += writesPerRead {
		w.drawRead(segment, w.burst[index].scheduledUs)
	}
	w.burst = w.burst[:0]
}

// getBurstDelay returns the time until the next burst of a busy writer. Groups of maxFastWriterCount writers take turns,
// so that one wake-up serves a group, and its writers find the code and the vocabulary in the cache.
func (w *writer) getBurstDelay(segment *loadSegment) time.Duration {
	groupCount := min(max(len(w.pool.writers)/maxFastWriterCount, 1), maxWriterGroupCount)
	turn := time.Duration(float64(minSleep) * min(max(segment.Rate/peakRate, 1), maxBurstStretch))
	interval := turn * time.Duration(groupCount)
	return interval - (time.Since(w.pool.origin)+turn*time.Duration(w.index%groupCount))%interval
}

func (w *writer) sendSegment(ctx context.Context, segment *loadSegment) {
	var lag histogram.Histogram
	var unsentCount uint64
	pool, meanIntervalUs := w.pool, 1e6/(segment.Rate*w.generator.Share)
	scheduledUs := float64(segment.startUs)
	scheduleNext := func() {
		scheduledUs += w.generator.DrawInterval() * meanIntervalUs / pool.getRateFactor(int64(scheduledUs)-segment.startUs)
	}
	for scheduleNext(); ctx.Err() == nil; {
		nowUs, endUs := pool.getTimeUs(), segment.endUs.Load()
		// A full client buffer has blocked the writer beyond these writes' deadline.
		for ; segment.IsOverload && int64(scheduledUs) < min(nowUs-segment.OverloadTimeout.Microseconds(), endUs); scheduleNext() {
			unsentCount++
		}
		if int64(scheduledUs) >= endUs || nowUs > endUs+maxOverrunUs {
			break
		}
		writeContext, cancel := pool.limitRequest(ctx, segment, min(int64(scheduledUs), nowUs))
		earlierCount := lag.Count
		w.mutex.Lock()
		w.releaseKeys()
		for ; len(w.burst) < clockInterval && int64(scheduledUs) <= min(nowUs, endUs); scheduleNext() {
			lag.Record(nowUs-int64(scheduledUs), 1)
			w.drawScheduledWrite(segment, int64(scheduledUs))
		}
		w.trackBurst(segment, earlierCount)
		w.mutex.Unlock()
		w.startReads(ctx)
		w.sendWrites(writeContext)
		cancel()
		if waitUs := int64(scheduledUs) - nowUs; waitUs > 0 && w.heldKeyCount > 0 {
			time.Sleep(w.getBurstDelay(segment))
		} else if waitUs > 0 {
			time.Sleep(min(max(time.Duration(waitUs)*time.Microsecond, w.getBurstDelay(segment)), maxSleep))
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
