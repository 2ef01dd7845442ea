package bench

import (
	"cmp"
	"context"
	"errors"
	"os"
	"path/filepath"
	"runtime/pprof"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
	"github.com/fourwinds-freight/rootdiff/internal/testing/bench/histogram"
)

// profileDuration is how much of the main phase, from its start, the CPU profiles cover.
const profileDuration = 10 * time.Second

// phaseSpec describes a period of scheduled load.
type phaseSpec struct {
	Name string `json:"name"`
	// IsSteady is true if no fault or catch-up is under way.
	IsSteady bool `json:"is_steady"`
	// HasFault is true if nodes are down, so that a full client buffer may hold up the generator.
	HasFault bool `json:"has_fault"`
	// IsTrial is true if the phase tests whether a rate is within the sync-capacity bounds, and may fail that test.
	IsTrial bool `json:"is_trial,omitempty"`
	// OverloadRate, if positive, replaces the run's rate. The requests then have a deadline, and may fail.
	OverloadRate float64 `json:"overload_rate,omitempty"`
	// IsMain marks the phase that gives the result's top-level figures.
	IsMain bool `json:"is_main"`
}

// phaseMeasurement holds a phase's mergeable measurements. A write belongs to the phase that scheduled it.
type phaseMeasurement struct {
	phaseSpec
	// Seconds runs until the phase's last acknowledgement.
	Seconds             float64                         `json:"seconds"`
	Write               histogram.Histogram             `json:"write"`
	Read                histogram.Histogram             `json:"read"`
	Refusal             histogram.Histogram             `json:"refusal"`
	UnknownCount        uint64                          `json:"unknown_count"`
	GeneratorLag        histogram.Histogram             `json:"generator_lag"`
	ByClass             [classCount]histogram.Histogram `json:"by_class"`
	WorstShard          int                             `json:"worst_shard"`
	WorstShardP99Ms     float64                         `json:"worst_shard_p99_ms"`
	SlowestDoorbellUs   int64                           `json:"slowest_doorbell_us"`
	LongestGapUs        int64                           `json:"longest_gap_us"`
	UnsentCount         uint64                          `json:"unsent_count"`
	ServerCPUSeconds    float64                         `json:"server_cpu_seconds"`
	GeneratorCPUSeconds float64                         `json:"generator_cpu_seconds"`
	Intervals           []Interval                      `json:"timeline"`

	index   phaseIndex
	startUs int64
}

func (p *phaseMeasurement) addLatencies(latencies *phaseLatencies) {
	p.Write, p.ByClass, p.LongestGapUs = latencies.write, latencies.byClass, latencies.longestGapUs
	p.Read, p.Refusal, p.UnknownCount = latencies.read, latencies.refusal, latencies.unknownCount
	p.SlowestDoorbellUs = latencies.slowestDoorbellUs
	p.Seconds = max(p.Seconds, float64(latencies.lastAcknowledgementUs-p.startUs)/1e6)
	for shard := range latencies.applyByShard {
		if p99Ms := latencies.applyByShard[shard].GetQuantileMs(0.99); p99Ms > p.WorstShardP99Ms {
			p.WorstShard, p.WorstShardP99Ms = shard, p99Ms
		}
	}
}

// merge adds the same phase of another worker. All workers observe the same servers.
func (p *phaseMeasurement) merge(other *phaseMeasurement) {
	p.Write.Merge(&other.Write)
	p.Read.Merge(&other.Read)
	p.Refusal.Merge(&other.Refusal)
	p.UnknownCount += other.UnknownCount
	p.GeneratorLag.Merge(&other.GeneratorLag)
	for class := range p.ByClass {
		p.ByClass[class].Merge(&other.ByClass[class])
	}
	if other.WorstShardP99Ms > p.WorstShardP99Ms {
		p.WorstShard, p.WorstShardP99Ms = other.WorstShard, other.WorstShardP99Ms
	}
	p.Seconds, p.LongestGapUs = max(p.Seconds, other.Seconds), max(p.LongestGapUs, other.LongestGapUs)
	p.SlowestDoorbellUs = max(p.SlowestDoorbellUs, other.SlowestDoorbellUs)
	p.ServerCPUSeconds = max(p.ServerCPUSeconds, other.ServerCPUSeconds)
	p.UnsentCount += other.UnsentCount
	p.GeneratorCPUSeconds += other.GeneratorCPUSeconds
	for index := range min(len(p.Intervals), len(other.Intervals)) {
		p.Intervals[index].merge(&other.Intervals[index])
	}
}

func readProcessCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for an invalid argument.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// runPhase measures the scheduled load for as long as action takes. The load then continues unmeasured.
func (r *run) runPhase(ctx context.Context, spec phaseSpec, action func() error) error {
	r.setStage("%s", spec.Name)
	phase := &phaseMeasurement{phaseSpec: spec, index: r.recorder.addPhase()}
	r.measurement.Phases = append(r.measurement.Phases, phase)
	var profiler errgroup.Group
	if directory := r.options.ProfileDirectory; directory != "" && r.definition.isRealSize {
		if spec.Name != livePhaseName && !spec.HasFault {
			profiler.Go(func() error { return r.captureProfiles(ctx, filepath.Join(directory, spec.Name)) })
		}
	} else if directory != "" && spec.OverloadRate > 0 {
		profiler.Go(func() error { return r.captureProfiles(ctx, filepath.Join(directory, spec.Name)) })
	} else if directory != "" && spec.IsMain {
		profiler.Go(func() error { return r.captureProfiles(ctx, directory) })
	}
	startUs, err := r.switchLoad(LoadRequest{phase.index, cmp.Or(spec.OverloadRate, r.rate), spec.OverloadRate > 0, r.options.OverloadTimeout})
	if err != nil {
		return errors.Join(err, profiler.Wait())
	}
	// Reading 1,000 nodes takes a second, by which this worker's phase would outlast the others'.
	usage := make(chan Usage, 1)
	go func() { usage <- r.readUsage(ctx) }()
	generatorTime := r.readGeneratorCPUTime()
	intervalContext, endIntervals := context.WithCancel(ctx)
	profiler.Go(func() error {
		phase.Intervals = r.recordIntervals(intervalContext)
		return nil
	})
	err = action()
	endIntervals()
	phase.startUs, phase.Seconds = startUs, float64(r.recorder.getTimeUs()-startUs)/1e6
	_, switchErr := r.switchLoad(LoadRequest{Rate: r.rate})
	startUsage := <-usage
	phase.ServerCPUSeconds = subtractCPUTime(r.readUsage(ctx), startUsage).Seconds()
	phase.GeneratorCPUSeconds = (r.readGeneratorCPUTime() - generatorTime).Seconds()
	return errors.Join(cmp.Or(err, switchErr), profiler.Wait())
}

// runTimedPhase sends the scheduled load for duration.
func (r *run) runTimedPhase(ctx context.Context, spec phaseSpec, duration time.Duration) error {
	return r.runPhase(ctx, spec, func() error { return wait.SleepOrError(ctx, duration) })
}

// warmUp sends unmeasured load.
func (r *run) warmUp(ctx context.Context) error {
	r.setStage("warming up")
	if _, err := r.switchLoad(LoadRequest{Rate: r.rate}); err != nil {
		return err
	}
	return wait.SleepOrError(ctx, r.options.WarmUp)
}

func (r *run) captureProfiles(ctx context.Context, directory string) error {
	duration := min(profileDuration, r.options.Duration)
	if err := os.MkdirAll(directory, 0o750); err != nil {
		return err
	}
	var profilers errgroup.Group
	profilers.Go(func() error {
		return saveOwnProfile(ctx, ProfileRequest{filepath.Join(directory, "generator.pprof"), duration})
	})
	if len(r.options.ChildArgv) > 0 {
		profilers.Go(func() error {
			_, err := callWriters[bool](r, "SaveProfile", ProfileRequest{filepath.Join(directory, "writers.pprof"), duration})
			return err
		})
	}
	if r.options.WorkerIndex == 0 { // A node serves one profile at a time.
		profilers.Go(func() error { return r.store.CaptureProfiles(ctx, directory, duration) })
	}
	return profilers.Wait()
}

// ProfileRequest asks for a CPU profile of the next Duration.
type ProfileRequest struct {
	Path     string
	Duration time.Duration
}

// SaveProfile profiles the writers' process. It may run concurrently with the other methods.
func (p *writerPool) SaveProfile(request ProfileRequest, _ *bool) error {
	return saveOwnProfile(p.ctx, request)
}

func saveOwnProfile(ctx context.Context, request ProfileRequest) error {
	file, err := os.Create(request.Path)
	if err != nil {
		return err
	}
	defer file.Close()
	if err := pprof.StartCPUProfile(file); err != nil {
		return err
	}
	defer pprof.StopCPUProfile()
	return wait.SleepOrError(ctx, request.Duration)
}

// RestartCounter is the entry of Store.ReadCounters with the number of node restarts that reset the others.
const RestartCounter = "node_restarts"

// recordCounters stores in the result's details how far each of the store's counters moves during action.
func (r *run) recordCounters(ctx context.Context, prefix string, action func() error) error {
	before, beforeErr := r.store.ReadCounters(ctx)
	if err := action(); err != nil {
		return err
	}
	after, afterErr := r.store.ReadCounters(ctx)
	err := errors.Join(beforeErr, afterErr)
	if err == nil && after[RestartCounter] != before[RestartCounter] {
		err = errors.New("a node restarted")
	}
	delete(after, RestartCounter)
	if err != nil {
		printProgress(&r.options, "the nodes' counters are left out: %v", err)
		return nil
	}
	for name, value := range after {
		r.measurement.Details[prefix+name] = value - before[name]
	}
	return nil
}
