package bench

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"math"
	"time"

	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
	"github.com/fourwinds-freight/rootdiff/internal/testing/bench/histogram"
)

const (
	// By default a phase of Options.Duration has defaultIntervalCount intervals, of at least minDefaultInterval.
	defaultIntervalCount = 15
	minDefaultInterval   = 2 * time.Second
)

// Interval is one row of a phase's timeline. Its latencies are those of the writes, doorbells and diffs that ended in it.
// The fields from NodeCores on are 0 if they are not measured.
type Interval struct {
	// EndSeconds is the time since the start of the phase.
	EndSeconds      float64 `json:"end_seconds"`
	WritesPerSecond float64 `json:"writes_per_second"`
	WriteP50Ms      float64 `json:"write_p50_ms"`
	WriteP99Ms      float64 `json:"write_p99_ms"`
	DoorbellP99Ms   float64 `json:"doorbell_p99_ms"`
	// ApplyP99Ms is that of the worst class of consumers.
	ApplyP99Ms       float64 `json:"apply_p99_ms"`
	ResubscribeCount uint64  `json:"resubscribe_count"`
	GeneratorCores   float64 `json:"generator_cores"`
	NodeCores        float64 `json:"node_cores"`
	// LogSyncMs is the mean of the slowest node.
	LogSyncMs float64 `json:"log_sync_ms"`
	// DiskMBPerSecond covers the logs and the segment files.
	DiskMBPerSecond   float64 `json:"disk_mb_per_second"`
	RefusedWriteCount float64 `json:"refused_write_count"`
	ElectionCount     float64 `json:"election_count"`
	// QueueingDelayMs and CatchUpCoreLimit are those of the worst node at the end of the interval.
	QueueingDelayMs  float64 `json:"queueing_delay_ms"`
	CatchUpCoreLimit float64 `json:"catch_up_core_limit"`
}

// merge adds the same interval of another worker. Only one of the two has the nodes' figures.
func (i *Interval) merge(other *Interval) {
	own := *i
	if other.NodeCores > i.NodeCores {
		*i, other = *other, &own
	}
	i.WritesPerSecond, i.GeneratorCores = i.WritesPerSecond+other.WritesPerSecond, i.GeneratorCores+other.GeneratorCores
	i.WriteP50Ms, i.WriteP99Ms = max(i.WriteP50Ms, other.WriteP50Ms), max(i.WriteP99Ms, other.WriteP99Ms)
	i.DoorbellP99Ms, i.ApplyP99Ms = max(i.DoorbellP99Ms, other.DoorbellP99Ms), max(i.ApplyP99Ms, other.ApplyP99Ms)
	i.ResubscribeCount += other.ResubscribeCount
}

// runTotals holds the cumulative figures of a run at one time.
type runTotals struct {
	time                                time.Time
	write                               histogram.Histogram
	byClass                             [classCount]histogram.Histogram
	acknowledgedCount, resubscribeCount uint64
	generatorTime                       time.Duration
	usage                               Usage
	nodes                               map[string]NodeMetrics
}

// readTotals leaves out the nodes that do not answer within timeout.
func (r *run) readTotals(ctx context.Context, timeout time.Duration) *runTotals {
	totals := &runTotals{generatorTime: r.readGeneratorCPUTime(), time: time.Now()}
	totals.acknowledgedCount, totals.resubscribeCount = r.recorder.acknowledgedCount.Load(), r.resubscribeCount.Load()
	r.recorder.sumLatencies(totals)
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	totals.usage = r.readUsage(ctx)
	if reader, ok := r.store.(NodeMetricsReader); ok && r.options.WorkerIndex == 0 {
		totals.nodes = reader.ReadNodeMetrics(ctx)
	}
	return totals
}

func (r *recorder) sumLatencies(totals *runTotals) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, phase := range r.phases[1:] {
		totals.write.Merge(&phase.write)
		for class := range phase.byClass {
			totals.byClass[class].Merge(&phase.byClass[class])
		}
	}
}

func newInterval(phaseStart time.Time, before, after *runTotals) Interval {
	seconds, write := after.time.Sub(before.time).Seconds(), after.write.Subtract(&before.write)
	interval := Interval{
		EndSeconds: after.time.Sub(phaseStart).Seconds(), WritesPerSecond: float64(after.acknowledgedCount-before.acknowledgedCount) / seconds,
		WriteP50Ms: write.GetQuantileMs(0.5), WriteP99Ms: write.GetQuantileMs(0.99), ResubscribeCount: after.resubscribeCount - before.resubscribeCount,
		GeneratorCores: (after.generatorTime - before.generatorTime).Seconds() / seconds, NodeCores: subtractCPUTime(after.usage, before.usage).Seconds() / seconds,
	}
	for class := range classCount {
		p99Ms := after.byClass[class].Subtract(&before.byClass[class]).GetQuantileMs(0.99)
		if class == classDoorbell {
			interval.DoorbellP99Ms = p99Ms
		} else {
			interval.ApplyP99Ms = max(interval.ApplyP99Ms, p99Ms)
		}
	}
	for address, node := range after.nodes {
		interval.QueueingDelayMs = max(interval.QueueingDelayMs, 1000*node.QueueingDelaySeconds)
		interval.CatchUpCoreLimit = min(cmp.Or(interval.CatchUpCoreLimit, math.Inf(1)), node.CatchUpCoreLimit)
		if earlier, found := before.nodes[address]; found && earlier.StartTimeSeconds == node.StartTimeSeconds {
			interval.LogSyncMs = max(interval.LogSyncMs, divideOrZero(1000*(node.LogSyncSeconds-earlier.LogSyncSeconds), node.LogSyncCount-earlier.LogSyncCount))
			interval.DiskMBPerSecond += (node.WrittenBytes - earlier.WrittenBytes) / 1e6 / seconds
			interval.RefusedWriteCount += node.RefusedWriteCount - earlier.RefusedWriteCount
			interval.ElectionCount += node.ElectionCount - earlier.ElectionCount
		}
	}
	return interval
}

// recordIntervals returns the timeline of a phase that starts now, and ends with ctx.
func (r *run) recordIntervals(ctx context.Context) (intervals []Interval) {
	period := cmp.Or(r.options.TimelineInterval, max(r.options.Duration/defaultIntervalCount, minDefaultInterval, r.getProgressInterval()))
	start := time.Now()
	readTotals := func() *runTotals { return r.readTotals(context.WithoutCancel(ctx), min(period/2, time.Second)) }
	for before, isRunning := readTotals(), true; isRunning; {
		isRunning = wait.Sleep(ctx, period-time.Since(start)%period)
		if time.Since(before.time) >= period/4 {
			after := readTotals()
			intervals, before = append(intervals, newInterval(start, before, after)), after
		}
	}
	return intervals
}

// writeTimeline starts every line with "|", so that a script can select them.
func writeTimeline(output io.Writer, intervals []Interval) {
	if len(intervals) < 2 {
		return
	}
	fmt.Fprintln(output, "|   s writes/s   p50   p99  bell apply nodes  load  sync queue  MB/s refused elect resub bulk")
	for _, i := range intervals {
		fmt.Fprintf(output, "|%4.0f %8.0f %5.0f %5.0f %5.0f %5.0f %5.1f %5.1f %5.1f %5.0f %5.0f %7.0f %5.0f %5d %4.1f\n",
			i.EndSeconds, i.WritesPerSecond, i.WriteP50Ms, i.WriteP99Ms, i.DoorbellP99Ms, i.ApplyP99Ms, i.NodeCores, i.GeneratorCores,
			i.LogSyncMs, i.QueueingDelayMs, i.DiskMBPerSecond, i.RefusedWriteCount, i.ElectionCount, i.ResubscribeCount, i.CatchUpCoreLimit)
	}
}
