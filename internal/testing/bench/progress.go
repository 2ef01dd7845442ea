package bench

import (
	"context"
	"fmt"
	"time"
)

const (
	// collectInterval is how often the recorder drains its queues.
	collectInterval = 100 * time.Millisecond
	// maxScrapesPerSecond bounds the load that progress reports put on an existing cluster.
	maxScrapesPerSecond = 100
)

// getProgressInterval returns the time between two progress reports, each of which reads every node's usage.
func (r *run) getProgressInterval() time.Duration {
	if r.store.GetCluster() != nil || r.options.WorkerIndex != 0 {
		return time.Second
	}
	return max(time.Second, time.Duration(r.info.NodeCount)*time.Second/maxScrapesPerSecond)
}

func printProgress(options *Options, format string, arguments ...any) {
	if options.Progress != nil {
		fmt.Fprintf(options.Progress, "%s: %s\n", options.Workload, fmt.Sprintf(format, arguments...))
	}
}

// setStage names what the run is doing, for the progress display.
func (r *run) setStage(format string, arguments ...any) {
	r.stage.Store(new(fmt.Sprintf(format, arguments...)))
}

// readUsage returns zero, which the result shows as not measured, where the store cannot tell.
// Of several workers, only the first measures.
func (r *run) readUsage(ctx context.Context) Usage {
	if r.options.WorkerIndex != 0 {
		return Usage{}
	}
	usage, err := r.store.ReadUsage(ctx)
	if err != nil {
		usage.CPUTime = 0 // A sum over only some nodes would understate it.
	}
	for peak := r.peakRSSBytes.Load(); usage.MaxRSSBytes > peak && !r.peakRSSBytes.CompareAndSwap(peak, usage.MaxRSSBytes); {
		peak = r.peakRSSBytes.Load()
	}
	return usage
}

// canSubtractCPUTime reports whether two results of readUsage are measured, with no node restart in between.
func canSubtractCPUTime(after, before Usage) bool {
	return after.CPUTime > 0 && before.CPUTime > 0 && after.RestartCount == before.RestartCount
}

// subtractCPUTime returns the time between two results of readUsage, or 0 if it is not known.
func subtractCPUTime(after, before Usage) time.Duration {
	if !canSubtractCPUTime(after, before) {
		return 0
	}
	return max(after.CPUTime-before.CPUTime, 0)
}

// describeCurrentPhase returns the latest phase's p99 latencies so far.
func (r *recorder) describeCurrentPhase() string {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	phase := r.phases[len(r.phases)-1]
	if phase == nil {
		return ""
	}
	var applyMs float64
	for class := classDoorbell + 1; class < classCount; class++ {
		applyMs = max(applyMs, phase.byClass[class].GetQuantileMs(0.99))
	}
	return fmt.Sprintf("  p99 write %.1f, doorbell %.0f, apply %.0f ms", phase.write.GetQuantileMs(0.99), phase.byClass[classDoorbell].GetQuantileMs(0.99), applyMs)
}

// newProgressReporter returns a function that samples the nodes' memory, prints the rates since its
// last call, and aborts the run if a node has crashed.
func (r *run) newProgressReporter(ctx context.Context) func() {
	r.setStage("starting")
	lastTime, lastCount := time.Now(), uint64(0)
	lastUsage, lastGeneratorTime := r.readUsage(ctx), r.readGeneratorCPUTime()
	return func() {
		if err := r.store.Err(); err != nil {
			r.abort(err)
		}
		usage, generatorTime := r.readUsage(ctx), r.readGeneratorCPUTime()
		now, count := time.Now(), r.recorder.acknowledgedCount.Load()
		seconds := now.Sub(lastTime).Seconds()
		printProgress(&r.options, "%4.0fs %-26s %8.0f writes/s  cores %4.1f + load %4.1f  RSS %4d MiB%s",
			time.Since(r.recorder.origin).Seconds(), *r.stage.Load(), float64(count-lastCount)/seconds,
			subtractCPUTime(usage, lastUsage).Seconds()/seconds, (generatorTime-lastGeneratorTime).Seconds()/seconds,
			usage.MaxRSSBytes>>20, r.recorder.describeCurrentPhase())
		lastTime, lastCount, lastUsage, lastGeneratorTime = now, count, usage, generatorTime
	}
}
