package admission

import (
	"math"
	"slices"
	"sync/atomic"
	"time"
)

// A budget per node would let the cost of a cluster grow with its nodes: one that leads three shards could afford an entry
// per write. A node's replicas are a sample of the cluster's shards, so if most of them are busy, the cluster is, and every node
// batches as if its budget were spent. One hot shard leaves the median at 0.
const (
	// minBusyShardCount replicas, and half of all, must each get minBusyShardRate writes per second. Half of that keeps them busy.
	minBusyShardCount = 4
	minBusyShardRate  = 200

	// The samples end on multiples of these intervals by the wall clock, so all nodes begin and end a trial together.
	rateSampleInterval  = time.Second
	trialSampleInterval = 200 * time.Millisecond
	// Each rejection in a row doubles the time until the next trial, up to maxRetryInterval.
	maxRetryInterval = 32 * rateSampleInterval
)

// rateState is the life cycle of batching by rate. Clients that wait for each write before the next only slow down
// under a window, and fill it no better. So it starts as a trial, which fails if the rate halves.
//
//	quiet ─► measuring ─► inTrial ─► busy ─► quiet
//	                         └─► rejected ─► measuring or quiet
type rateState uint8

const (
	quiet rateState = iota
	// measuring takes a sample that cannot include the start of the load.
	measuring
	inTrial
	busy
	rejected
)

// RateSampler tells a Controller whether its cluster is busy. It is not safe for concurrent use.
type RateSampler struct {
	Controller *Controller

	state       rateState
	writeCounts map[uint32]uint64
	sampledAt   time.Time
	// unbatchedRate is the rate before the trial.
	unbatchedRate float64
	retryInterval time.Duration
}

// AddSample takes, and keeps, the count of applied writes of each local replica. It returns the time until the next sample.
func (s *RateSampler) AddSample(now time.Time, writeCounts map[uint32]uint64) time.Duration {
	rate := s.computeMedianRate(now, writeCounts)
	s.Controller.streamRate.Store(s.Controller.streams.takeMeanRate(now.Sub(s.sampledAt)))
	s.writeCounts, s.sampledAt, s.state = writeCounts, now, s.getNextState(rate)
	interval, busyRate := rateSampleInterval, 0.0
	switch s.state {
	case quiet:
		s.retryInterval = 0
	case measuring:
		interval = trialSampleInterval
	case inTrial:
		interval, busyRate, s.unbatchedRate = trialSampleInterval, rate, rate
	case busy:
		busyRate, s.retryInterval = rate, 0
	case rejected:
		s.retryInterval = min(max(2*s.retryInterval, rateSampleInterval), maxRetryInterval)
		interval = s.retryInterval
	}
	s.Controller.busyShardRate.Store(int64(busyRate))
	// The offset keeps a sample from being too short to count.
	return now.Add(interval + interval/4).Truncate(interval).Sub(now)
}

func (s *RateSampler) getNextState(rate float64) rateState {
	switch {
	case (s.state == quiet || s.state == rejected) && rate >= minBusyShardRate:
		return measuring
	case s.state == measuring && rate >= minBusyShardRate:
		return inTrial
	case s.state == inTrial && rate < s.unbatchedRate/2:
		return rejected
	case (s.state == inTrial || s.state == busy) && rate >= minBusyShardRate/2:
		return busy
	}
	return quiet
}

func (s *RateSampler) computeMedianRate(now time.Time, writeCounts map[uint32]uint64) float64 {
	var increments []uint64
	for shard, count := range writeCounts {
		// A replica that has been reopened counts from 0 again.
		if previous, found := s.writeCounts[shard]; found && count >= previous {
			increments = append(increments, count-previous)
		}
	}
	elapsed := now.Sub(s.sampledAt)
	if len(increments) < minBusyShardCount || elapsed <= 0 {
		return 0
	}
	slices.Sort(increments)
	return float64(increments[len(increments)-max(minBusyShardCount, len(increments)/2)]) / elapsed.Seconds()
}

// streamCounters counts the writes since the last sample, and the streams that sent them.
type streamCounters struct{ sampleCount, streamCount, writeCount atomic.Int64 }

// WriteStream counts the writes of one client's stream. The zero value has sent none.
type WriteStream struct{ lastSampleNumber int64 }

// AddWrites follows a message with writeCount writes.
func (s *WriteStream) AddWrites(c *Controller, writeCount int) {
	c.streams.writeCount.Add(int64(writeCount))
	if number := c.streams.sampleCount.Load() + 1; number != s.lastSampleNumber {
		s.lastSampleNumber = number
		c.streams.streamCount.Add(1)
	}
}

func (c *streamCounters) takeMeanRate(elapsed time.Duration) int64 {
	c.sampleCount.Add(1)
	streamCount, writeCount := c.streamCount.Swap(0), c.writeCount.Swap(0)
	if streamCount == 0 || elapsed <= 0 {
		return 0
	}
	return int64(math.Ceil(float64(writeCount) / float64(streamCount) / elapsed.Seconds()))
}
