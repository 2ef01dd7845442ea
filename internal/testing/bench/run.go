package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/keyspace"
	"github.com/fourwinds-freight/rootdiff/internal/testing/bench/dataset"
)

// run is one execution of a workload. The workload's goroutine owns the fields that are neither
// immutable nor synchronized.
type run struct {
	// options has the workload's defaults filled in.
	options  Options
	store    Store
	info     StoreInfo
	data     *dataset.Dataset
	recorder *recorder
	// abort ends the run as failed.
	abort context.CancelCauseFunc

	population population
	// activeShards have keys. ownedShards are those that this worker writes to.
	activeShards, ownedShards []uint32
	writers                   []*writer
	writerProcess             *writerProcess // May be nil.
	consumers                 []*consumer
	measurement               Measurement

	violations, failedWrites problemLog
	// uncertainShards marks the shards with a failed write, whose state the writers cannot know.
	uncertainShards                   []atomic.Bool
	disconnectCount, resubscribeCount atomic.Uint64
	doorbellCount, writeBackCount     atomic.Uint64
	peakRSSBytes                      atomic.Int64
	stage                             atomic.Pointer[string]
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
	o.Rate = cmp.Or(o.Rate, definition.rate*o.Scale)
	o.Duration = cmp.Or(o.Duration, definition.duration)
	o.RecordCount = cmp.Or(o.RecordCount, scaleCount(definition.recordCount, o.Scale))
	o.ConsumerCount = cmp.Or(o.ConsumerCount, scaleCount(definition.consumerCount, o.Scale))
	return definition, nil
}

func newRun(options Options, store Store) *run {
	return &run{options: options, store: store, info: store.GetInfo(), population: newPopulation(options.ConsumerCount)}
}

func runOnce(parent context.Context, definition *workload, options Options, driver Driver) (result *Result, err error) {
	spec := definition.getCluster(&options)
	spec.NodeCount, spec.ShardCount = cmp.Or(options.NodeCount, spec.NodeCount), cmp.Or(options.ShardCount, spec.ShardCount)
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
	r := newRun(options, store)
	r.measurement.Details = map[string]float64{}
	if store.GetCluster() != nil {
		r.recordSeconds("ready_seconds", start)
	}
	ctx, abort := context.WithCancelCause(parent)
	defer abort(nil)
	r.abort = abort
	defer r.closeWriters()
	if err := r.prepareWriters(definition); err != nil {
		return nil, err
	}
	if definition.hasWriterProcess && len(options.WriterArgv) > 0 {
		if r.writerProcess, err = r.startWriterProcess(ctx); err != nil {
			return nil, err
		}
		defer func() { _ = r.writerProcess.command.Wait() }() // abort has killed it.
	}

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

// isOwnedShard reports whether this worker writes to shard. A worker owns whole partitions of the
// consumer fleets, so that it can time and check its fleet members against its own writes.
func (r *run) isOwnedShard(shard uint32) bool {
	return int(shard)%r.population.fleetSize%r.options.WorkerCount == r.options.WorkerIndex
}

func (r *run) prepareWriters(definition *workload) error {
	options, shardCount := &r.options, uint32(r.info.ShardCount)
	if limit := min(r.population.fleetSize, r.info.ShardCount); options.WorkerCount > limit {
		return newOptionError("--worker-count is %d, expected at most %d, the number of partitions of a consumer fleet", options.WorkerCount, limit)
	}
	config := dataset.Config{
		Seed: options.Seed, RunID: options.RunID, ShardCount: shardCount, DepotCount: r.population.displayCount,
		BinaryKeys: options.BinaryKeys, Incompressible: options.Incompressible || definition.incompressible, ValueBytes: options.ValueBytes,
	}
	if definition.usesOneShard && shardCount > 1 {
		config.Tag = "{hot}"
	}
	r.data = dataset.New(config)
	r.recorder = newRecorder(r.info.ShardCount, config.DepotCount)
	r.uncertainShards = make([]atomic.Bool, shardCount)

	writerByShard := make([]int, shardCount)
	for shard := range shardCount {
		writerByShard[shard] = -1
		if config.Tag != "" && shard != keyspace.LocateKey([]byte(config.Tag), shardCount) {
			continue
		}
		r.activeShards = append(r.activeShards, shard)
		if r.isOwnedShard(shard) {
			writerByShard[shard] = len(r.ownedShards) % options.WriterCount
			r.ownedShards = append(r.ownedShards, shard)
		}
	}
	isSpread := options.SpreadWriters || definition.usesOneShard
	traffic := dataset.Traffic{RecordCount: options.RecordCount, Exponent: dataset.ZipfExponent, Mix: definition.mix, GetOwner: func(number, shard uint32) int {
		if isSpread && writerByShard[shard] >= 0 {
			return int(number) % options.WriterCount
		}
		return writerByShard[shard]
	}}
	if options.UniformKeys || definition.uniformKeys {
		traffic.Exponent = 0
	}
	if options.DeleteHeavy {
		traffic.Mix = deleteHeavyMix
	}
	for _, generator := range r.data.NewGenerators(traffic, options.WriterCount) {
		if generator.Share == 0 {
			continue
		}
		connection, err := r.store.Connect(ConnectOptions{})
		if err != nil {
			return err
		}
		r.writers = append(r.writers, &writer{run: r, generator: generator, connection: connection})
	}
	return nil
}

func (r *run) closeWriters() {
	for _, w := range r.writers {
		_ = w.connection.Close()
	}
}

func (r *run) completeMeasurement(definition *workload, runErr error) {
	m := &r.measurement
	m.Setup = Setup{
		Workload: definition.name, Store: r.info.Name, Scale: r.options.Scale, Seed: r.options.Seed, OfferedRate: r.options.Rate,
		RecordCount: r.options.RecordCount, NodeCount: r.info.NodeCount, ShardCount: r.info.ShardCount, CacheBytes: r.info.CacheBytes,
		Incompressible: r.data.Incompressible, WorkerCount: r.options.WorkerCount, RunID: r.options.RunID,
	}
	m.WorkerIndexes = []int{r.options.WorkerIndex}
	m.ConsumerCount, m.PeakRSSBytes, m.DoorbellCount = len(r.consumers), r.peakRSSBytes.Load(), r.doorbellCount.Load()
	m.DisconnectCount, m.ResubscribeCount = r.disconnectCount.Load(), r.resubscribeCount.Load()
	m.ViolationCount, m.Violations = r.violations.count.Load(), r.violations.listExamples()
	m.FailedWriteCount = r.failedWrites.count.Load()
	for _, err := range []error{runErr, r.failedWrites.toError("failed writes")} {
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
