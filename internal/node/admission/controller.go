package admission

import (
	"math"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// Below targetDelay a node counts as idle, and from fullDelay on as fully loaded.
	targetDelay = 3 * time.Millisecond
	fullDelay   = 28 * time.Millisecond
	// From stretchDelay on, a Cadence grows in proportion to the delay. Below it a node has CPU to spare, and
	// longer intervals would only add latency.
	stretchDelay = 20 * time.Millisecond
	// MaxWriteDelay is the age of a shard's oldest pending write from which it refuses further ones.
	MaxWriteDelay = 500 * time.Millisecond

	// The signal moves halfway to the mean of each samplePeriod, and is 0 after signalLifetime without a sample.
	samplePeriod   = 100 * time.Millisecond
	signalLifetime = time.Second
	// A sample counts as at most samplePeriod, and a mean as one of at least minSampleCount samples, so that the
	// few commits that waited out a failover do not dominate it.
	minSampleCount = 4

	// messageCost is the inverse of an idle node's budget for one kind of message, 4,000 per second, which take
	// about a sixth of a core. At full load a message costs maxCostFactor times as much.
	messageCost   = 250 * time.Microsecond
	maxCostFactor = 32
)

// Stage is a part of the write path whose queueing delay a Controller observes.
type Stage int

const (
	// CommitStage lasts from proposing an entry to applying it, on the leader. It includes the followers' queues.
	CommitStage Stage = iota
	// LogStage lasts from appending to the log until the Raft worker handles the fsync, on every replica.
	LogStage
	// ApplyStage lasts from an entry's commit until the Raft worker handles its result, on every replica.
	ApplyStage
	stageCount
)

type stageSamples struct {
	sum   time.Duration
	count int
}

func (s stageSamples) getMean() time.Duration {
	return s.sum / time.Duration(max(s.count, minSampleCount))
}

// Controller holds a node's queueing delay: how much longer the write path takes than at its recent best.
// A shortage of CPU or disk raises it on any hardware, whether or not the node leads a shard. Distance and
// slow hardware do not, because each path subtracts its own wait.Baseline.
//
// The zero value and nil report an idle node. It is safe for concurrent use, and reading takes no lock.
type Controller struct {
	delay, updatedAtUnixMs atomic.Int64
	// busyShardRate is the median replica's writes per second while the cluster is busy, and otherwise 0; see RateSampler.
	busyShardRate atomic.Int64
	// streamRate is the mean writes per second of the streams that sent any, or 0 without one.
	streamRate atomic.Int64
	streams    streamCounters

	mutex   sync.Mutex // Guards samples, and serializes the updates of the fields above.
	samples [stageCount]stageSamples
}

// Observe records the queueing delay of one pass through stage.
func (c *Controller) Observe(now time.Time, stage Stage, queueingDelay time.Duration) {
	if c == nil {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.getAge(now) > signalLifetime {
		clear(c.samples[:])
	}
	c.samples[stage].sum += min(queueingDelay, samplePeriod)
	c.samples[stage].count++
	if c.getAge(now) < samplePeriod {
		return
	}
	mean := max(c.samples[CommitStage].getMean(), c.samples[LogStage].getMean()+c.samples[ApplyStage].getMean())
	c.delay.Store(int64(c.GetQueueingDelay(now)+mean) / 2)
	c.updatedAtUnixMs.Store(now.UnixMilli())
	clear(c.samples[:])
}

// getAge is absolute, so that a step of the wall clock cannot freeze the signal.
func (c *Controller) getAge(now time.Time) time.Duration {
	return (time.Duration(now.UnixMilli()-c.updatedAtUnixMs.Load()) * time.Millisecond).Abs()
}

// GetQueueingDelay returns the overload signal.
func (c *Controller) GetQueueingDelay(now time.Time) time.Duration {
	if c == nil || c.getAge(now) > signalLifetime {
		return 0
	}
	return time.Duration(c.delay.Load())
}

// getPressure maps the signal to 0 for an idle node, up to 1 for a fully loaded one.
func (c *Controller) getPressure(now time.Time) float64 {
	return min(max(float64(c.GetQueueingDelay(now)-targetDelay)/float64(fullDelay-targetDelay), 0), 1)
}

// Cadence bounds the interval of something that has a high fixed cost, such as a log entry or a frame.
type Cadence struct {
	// Busy is the longest interval up to a queueing delay of stretchDelay, and Overloaded that at any delay.
	Busy, Overloaded time.Duration
}

// FrameCadence is that of whatever a consumer receives periodically. Overloaded is within its heartbeat interval.
var FrameCadence = Cadence{Busy: 100 * time.Millisecond, Overloaded: 230 * time.Millisecond}

// ManyMessages makes GetInterval return the longest interval that the load allows.
const ManyMessages = math.MaxInt32

// GetInterval returns the time between two rounds of messageCount messages: what the budget requires, within
// cadence. Longer intervals free CPU and disk, so the feedback is negative.
// In a busy cluster the budget counts as spent.
func (c *Controller) GetInterval(now time.Time, cadence Cadence, messageCount int) time.Duration {
	if c.getBusyShardRate() > 0 {
		messageCount = ManyMessages
	}
	return c.getBudgetInterval(now, cadence, messageCount)
}

// windowCadence is that of log entries.
var windowCadence = Cadence{Busy: 20 * time.Millisecond, Overloaded: 80 * time.Millisecond}

// These many writes outweigh the fixed cost of their entry, and of their client's message and its answer. Waiting for
// more would only add latency.
const fullEntryWriteCount, fullMessageWriteCount = 64, 16

// GetBatchWindow is GetInterval for log entries.
func (c *Controller) GetBatchWindow(now time.Time, messageCount int) time.Duration {
	window := c.getBudgetInterval(now, windowCadence, messageCount)
	if rate := c.getBusyShardRate(); rate > 0 {
		fillTime := fullEntryWriteCount * time.Second / time.Duration(rate)
		if streamRate := c.streamRate.Load(); streamRate > 0 {
			fillTime = max(fillTime, fullMessageWriteCount*time.Second/time.Duration(streamRate))
		}
		return max(window, min(fillTime, windowCadence.Busy))
	}
	return window
}

func (c *Controller) getBusyShardRate() int64 {
	if c == nil {
		return 0
	}
	return c.busyShardRate.Load()
}

func (c *Controller) getBudgetInterval(now time.Time, cadence Cadence, messageCount int) time.Duration {
	cost := float64(messageCount) * float64(messageCost) * (1 + c.getPressure(now)*(maxCostFactor-1))
	stretch := max(float64(c.GetQueueingDelay(now))/float64(stretchDelay), 1)
	return min(time.Duration(min(cost, float64(cadence.Busy)*stretch)), cadence.Overloaded)
}

// getBulkShare returns the share of its idle-time cores that bulk work may use. It halves with each further
// targetDelay. Unlike an additive controller it has no state, and it does not fall to its minimum under a steady
// delay that the writes cause themselves.
func (c *Controller) getBulkShare(now time.Time) float64 {
	return math.Exp2(min(1-float64(c.GetQueueingDelay(now))/float64(targetDelay), 0))
}
