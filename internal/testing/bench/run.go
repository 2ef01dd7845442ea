package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/rpc"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
)

// run is one execution of a workload. The workload's goroutine owns the fields that are neither
// immutable nor synchronized.
type run struct {
	plan
	store    Store
	recorder *recorder
	// abort ends the run as failed.
	abort context.CancelCauseFunc

	// rate is that of the next phase, in writes per second.
	rate float64
	// control is the connection of the workload itself, and barrierNumber is that of the last waitForWorkers.
	control       Connection
	barrierNumber int
	// diffDigests has real-size's diffs since the last checkDiffs.
	diffDigests       queue[DiffDigest]
	deliveredKeyCount atomic.Uint64
	// writers is the client of the writerPool, and writerTotals has the cumulative fields of its last report.
	writers      *rpc.Client
	writerTotals atomic.Pointer[WriterReport]
	consumers    []*consumer
	measurement  Measurement

	violations, failedWrites          problemLog
	disconnectCount, resubscribeCount atomic.Uint64
	doorbellCount, writeBackCount     atomic.Uint64
	// isOverloaded is set while the store may refuse the consumers' receipts.
	isOverloaded atomic.Bool
	peakRSSBytes atomic.Int64
	stage        atomic.Pointer[string]
}

// Run executes a workload against the store that driver provides. A run that started but went wrong
// is a Result that has not passed, not an error.
func Run(ctx context.Context, options Options, driver Driver) (*Result, error) {
	definition, err := options.resolveDefaults()
	if err != nil {
		return nil, err
	}
	if options.FindCapacity {
		return findCapacity(options, func(options Options) (*Result, error) { return runOnce(ctx, definition, options, driver) })
	}
	return runOnce(ctx, definition, options, driver)
}

// resolveDefaults validates the options and fills in the workload's defaults.
func (o *Options) resolveDefaults() (*workload, error) {
	definition, err := findWorkload(o.Workload)
	if err != nil {
		return nil, err
	}
	if err := o.validate(); err != nil {
		return nil, err
	}
	if !definition.isRealSize {
		o.scaleDefaults(definition, o.Scale)
	}
	if o.Sustained {
		o.Duration = cmp.Or(o.Duration, sustainedDuration)
	}
	o.Duration = cmp.Or(o.Duration, definition.duration)
	o.HasUniformBacklog = definition.isRealSize && o.KeyDistribution == ""
	o.WriterCount = cmp.Or(o.WriterCount, definition.writerCount)
	o.KeyDistribution = cmp.Or(o.KeyDistribution, definition.keyDistribution)
	if o.HTTPShare < 0 {
		o.HTTPShare = definition.httpShare
	}
	return definition, nil
}

func (o *Options) scaleDefaults(definition *workload, factor float64) {
	o.Rate = cmp.Or(o.Rate, definition.rate*factor)
	o.RecordCount = cmp.Or(o.RecordCount, scaleCount(definition.recordCount, factor))
	o.ConsumerCount = cmp.Or(o.ConsumerCount, scaleCount(definition.consumerCount, factor))
}

func runOnce(parent context.Context, definition *workload, options Options, driver Driver) (result *Result, err error) {
	spec := definition.getCluster(&options)
	spec.NodeCount, spec.ShardCount = cmp.Or(options.NodeCount, spec.NodeCount), cmp.Or(options.ShardCount, spec.ShardCount)
	spec.ZoneCount = cmp.Or(options.ZoneCount, spec.ZoneCount)
	if options.Sustained {
		spec.Retention = options.Duration / sustainedRetentionCount
	}
	printProgress(&options, "starting the store")
	start := time.Now()
	store, err := driver(parent, spec)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, store.Close()) }()
	if definition.needsCluster && store.GetCluster() == nil {
		return nil, newOptionError("%s stops and starts nodes, so it cannot run against an existing cluster", definition.name)
	}
	if retention := store.GetInfo().Retention; options.Sustained && retention > spec.Retention {
		return nil, newOptionError("--sustained needs a retention of at most %s, so that history expires; the cluster's is %s", spec.Retention, retention)
	}
	if workerCount := options.countWorkerProcesses(store); workerCount > 0 {
		return runWorkerProcesses(parent, options, store, workerCount)
	}
	if definition.isRealSize {
		options.scaleDefaults(definition, options.Scale*float64(store.GetInfo().ShardCount)/fullShardCount)
	}
	runPlan, err := newPlan(definition, options, store.GetInfo())
	if err != nil {
		return nil, err
	}
	r := &run{plan: runPlan, store: store, rate: options.Rate}
	r.recorder = newRecorder(r.getTimelineIndexer(), r.fetchWriterReport)
	r.writerTotals.Store(&WriterReport{})
	r.measurement.Details = map[string]float64{}
	if store.GetCluster() != nil {
		r.recordSeconds("ready_seconds", start)
	}
	ctx, abort := context.WithCancelCause(parent)
	defer abort(nil)
	r.abort = abort
	waitForWriters, err := r.startWriters(ctx)
	if err != nil {
		return nil, err
	}
	defer waitForWriters()
	if r.control, err = store.Connect(ConnectOptions{}); err != nil {
		abort(err)
		return nil, err
	}
	defer r.control.Close()

	var monitors sync.WaitGroup
	monitors.Go(func() { repeatUntilDone(ctx, collectInterval, r.recorder.collect) })
	reportProgress := r.newProgressReporter(ctx)
	monitors.Go(func() { repeatUntilDone(ctx, r.getProgressInterval(), reportProgress) })
	if options.RunTimeout > 0 {
		monitors.Go(func() {
			if wait.Sleep(ctx, options.RunTimeout-time.Since(start)) {
				abort(fmt.Errorf("--run-timeout %s expired in stage %q", options.RunTimeout, *r.stage.Load()))
			}
		})
	}
	runErr := definition.execute(r, ctx)
	r.recorder.collect()
	if runErr != nil && options.WorkerCount > 1 {
		r.announceFailure(parent)
	}
	runErr = cmp.Or(store.Err(), context.Cause(ctx), runErr)
	abort(nil)
	monitors.Wait()
	r.recorder.finish()
	disconnectConsumers(r.consumers)
	if parent.Err() != nil {
		return nil, parent.Err()
	}
	r.completeMeasurement(definition, runErr)
	return summarizeMeasurement(&r.measurement)
}

func (r *run) completeMeasurement(definition *workload, runErr error) {
	m := &r.measurement
	m.Setup = Setup{
		Workload: definition.name, Store: r.info.Name, Scale: r.options.Scale, Seed: r.options.Seed, OfferedRate: r.options.Rate,
		RecordCount: r.options.RecordCount, NodeCount: r.info.NodeCount, ShardCount: r.info.ShardCount, CacheBytes: r.info.CacheBytes,
		Incompressible: r.data.Incompressible, WorkerCount: r.options.WorkerCount, RunID: r.options.RunID,
		Sustained: r.options.Sustained, SpreadDisplays: r.options.SpreadDisplays, TLS: r.info.HasTLS,
	}
	m.WorkerIndexes = []int{r.options.WorkerIndex}
	m.ConsumerCount, m.PeakRSSBytes, m.DoorbellCount = len(r.consumers), r.peakRSSBytes.Load(), r.doorbellCount.Load()
	m.DisconnectCount, m.ResubscribeCount = r.disconnectCount.Load(), r.resubscribeCount.Load()
	r.violations.addProblems(r.writerTotals.Load().Violations)
	r.failedWrites.addProblems(r.writerTotals.Load().FailedWrites)
	m.Details[writeBackDetail], m.Details[reorderedDetail] = float64(r.writeBackCount.Load()), float64(r.writerTotals.Load().ReorderedCount)
	if r.definition.isRealSize {
		m.Details[slowestLoadingWriteDetail] = r.writerTotals.Load().SlowestBulkWindow.Seconds()
	}
	m.ViolationCount, m.Violations = r.violations.count.Load(), r.violations.listExamples()
	m.FailedWriteCount = r.failedWrites.count.Load()
	for _, err := range []error{runErr, r.failedWrites.toError("failed requests")} {
		if err != nil {
			m.Failures = append(m.Failures, err.Error())
		}
	}
	for _, phase := range m.Phases {
		phase.addLatencies(r.recorder.phases[phase.index])
	}
}

func repeatUntilDone(ctx context.Context, interval time.Duration, action func()) {
	for wait.Sleep(ctx, interval) {
		action()
	}
}

// waitForCluster calls one of the cluster's wait methods with the convergence timeout.
func (r *run) waitForCluster(ctx context.Context, wait func(Cluster, context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, r.options.ConvergenceTimeout)
	defer cancel()
	if err := wait(r.store.GetCluster(), ctx); err != nil {
		return fmt.Errorf("the cluster did not recover: %w", err)
	}
	return nil
}

// recordSeconds stores the time since start in the result's details.
func (r *run) recordSeconds(name string, start time.Time) {
	r.measurement.Details[name] = time.Since(start).Seconds()
}
