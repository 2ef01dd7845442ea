package bench

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
	"github.com/fourwinds-freight/rootdiff/internal/testing/bench/dataset"
)

const (
	peakWorkloadName  = "peak"
	steadyPhaseName   = "steady"
	indexerFleetCount = 4
	// workerGracePeriod is how long a worker waits for the other workers' last writes.
	workerGracePeriod = 3 * time.Second
)

var peakWorkload = workload{
	name: peakWorkloadName, description: "300,000 writes/s on 512 shards, followed by 3,000 consumers",
	rate: peakRate, recordCount: peakRecordCount, consumerCount: peakConsumerCount, duration: time.Minute, trafficShape: peakTraffic, hasGroups: true, hasSinks: true,
	getCluster: getPeakCluster,
	execute: func(r *run, ctx context.Context) error {
		if r.options.OverloadRate > 0 {
			return r.runPeakTraffic(ctx, func() error { return r.runOverloadPhases(ctx) })
		}
		return r.runPeakTraffic(ctx, func() error { return r.runSteadyPhase(ctx) })
	},
	listTargets: func(result *Result) []Target {
		return append(listOverloadTargets(result),
			newLatencyCeiling("write p99", result.WriteP99Ms, 50),
			newLatencyCeiling("doorbell p99.9", result.DoorbellP999Ms, 200),
			newLatencyCeiling("slowest doorbell", result.DoorbellMaxMs, syncBoundMs),
			newLatencyCeiling("apply p99", result.ApplyP99Ms, 250),
			newCoreTarget(result),
			newMemoryTarget(result),
		)
	},
}

// newCoreTarget has a limit for rates up to 90,000 writes/s, another for rates up to peakRate, and none beyond.
func newCoreTarget(result *Result) Target {
	cores, limit := result.findPhase(steadyPhaseName).ServerCores, 8.0
	if result.OfferedRate <= 90_000 {
		limit = 5
	} else if result.TLS {
		limit = 9.5
	}
	return newCeiling("nodes' CPU", cores, limit, "cores", cores > 0 && result.OfferedRate <= peakRate)
}

var quietWorkload = workload{
	name: "quiet", description: "latency at 100 writes/s, then CPU use with none",
	rate: 100, recordCount: 5_000_000, consumerCount: 10, duration: defaultDuration, trafficShape: partitionedTraffic,
	getCluster: getPeakCluster,
	execute:    (*run).runQuiet,
	listTargets: func(result *Result) []Target {
		return []Target{
			newLatencyCeiling("write p99", result.WriteP99Ms, 5),
			newLatencyCeiling("doorbell p99", result.DoorbellP99Ms, 10),
			result.newDetailCeiling("idle_server_cores", 0.5),
		}
	},
}

// population is the number of consumers of each class in peak's traffic.
type population struct{ displayCount, fleetSize, customsCount, stalledCount int }

// newPopulation returns the classes in peak's proportions, with at least one consumer in each, and
// one member of each fleet for each worker.
func newPopulation(consumerCount, workerCount int) population {
	factor := float64(consumerCount) / peakConsumerCount
	p := population{fleetSize: max(scaleCount(32, factor), workerCount), customsCount: scaleCount(10, factor), stalledCount: scaleCount(30, factor)}
	p.displayCount = max(consumerCount-(indexerFleetCount+1)*p.fleetSize-p.customsCount-p.stalledCount, 1)
	return p
}

// addFleet adds this worker's share of the first memberCount members of a fleet of fleetSize
// consumers, which divide the shards between them.
func (r *run) addFleet(class consumerClass, memberCount, fleetSize int) (members []*consumer) {
	table := &fingerprintTable{stride: 1}
	for member := r.options.WorkerIndex; member < memberCount; member += r.options.WorkerCount {
		members = append(members, r.addConsumer(consumerSpec{class: class, watches: true, table: table, shards: r.listPartition(member, fleetSize)}))
	}
	return members
}

func (r *run) listPartition(member, fleetSize int) []uint32 {
	return slices.DeleteFunc(slices.Clone(r.activeShards), func(shard uint32) bool { return int(shard)%fleetSize != member })
}

// formGroup makes a fleet a consumer group with shared cursors, if the run uses groups. Several workers do
// not, since each can check only its own shards.
func (r *run) formGroup(members []*consumer) {
	store, ok := r.store.(GroupStore)
	if !ok || !store.HasGroups() || !r.definition.hasGroups || r.options.PartitionedFleets || r.options.WorkerCount > 1 {
		return
	}
	name, copies := fmt.Sprintf("bench-%d-%d", r.options.RunID, len(r.consumers)), map[uint32]*shardCopy{}
	for _, member := range members {
		if member.follower != nil {
			maps.Copy(copies, member.follower.copies)
			member.consumerGroup, member.follower.isGroupMember, member.follower.copies = name, true, copies
		}
	}
}

// addPeakConsumers adds this worker's share of the population.
func (r *run) addPeakConsumers() (healthy, stalled []*consumer) {
	p, firstIndex := r.population, len(r.consumers)
	displayTable := &fingerprintTable{stride: dataset.FirstDepotGroup.GetStride()}
	for depot := range p.displayCount {
		group := dataset.FirstDepotGroup + dataset.Group(depot)
		spec := consumerSpec{class: classDisplay, watches: true, table: displayTable, group: group, shards: []uint32{r.data.LocateDepot(group)}}
		if r.info.HasHTTP && float64(depot) < r.options.HTTPShare*float64(p.displayCount) {
			spec.class, spec.watches = classHTTPDisplay, false
		}
		owner := r.getOwner(spec.shards[0])
		if r.options.SpreadDisplays {
			spec.shards, owner = r.activeShards, depot%r.options.WorkerCount
		}
		if owner == r.options.WorkerIndex {
			r.addConsumer(spec)
		}
	}
	for range indexerFleetCount {
		r.formGroup(r.addFleet(classIndexer, p.fleetSize, p.fleetSize))
	}
	r.formGroup(r.addFleet(classBilling, p.fleetSize, p.fleetSize))
	for index := range p.customsCount {
		spec := consumerSpec{class: classCustoms, watches: index%r.options.WorkerCount == r.options.WorkerIndex, group: dataset.CustomsGroup, shards: r.activeShards}
		if r.definition.isRealSize {
			// Only a shard's worker can check its diffs, so each worker runs its part of each consumer.
			spec.shards = r.ownedShards
			r.addConsumer(spec)
		} else if spec.watches {
			spec.table = &fingerprintTable{stride: dataset.CustomsGroup.GetStride()}
			r.addConsumer(spec)
		}
	}
	r.addSinks()
	healthy = slices.Clip(r.consumers[firstIndex:])
	return healthy, r.addFleet(classStalled, p.stalledCount, p.fleetSize)
}

// listHealthyConsumers leaves out the consumers that are offline or stalled.
func (r *run) listHealthyConsumers() []*consumer {
	return slices.DeleteFunc(slices.Clone(r.consumers), func(c *consumer) bool { return c.class == classStalled || c.disconnect == nil })
}

// runPeakTraffic writes the records, starts peak's consumers, warms up, runs the phases, and checks
// every copy. The stalled consumers are frozen from the warm-up until the phases have ended.
func (r *run) runPeakTraffic(ctx context.Context, runPhases func() error) error {
	if err := r.writeRecords(); err != nil {
		return err
	}
	if err := r.waitForWorkers(ctx); err != nil {
		return err
	}
	healthy, _ := r.addPeakConsumers()
	if err := r.startConsumers(ctx, r.consumers); err != nil {
		return err
	}
	if err := r.waitForStartTime(ctx); err != nil {
		return err
	}
	endStalls := r.stallConsumers(ctx, r.consumers)
	defer endStalls()
	if err := r.warmUp(ctx); err != nil {
		return err
	}
	if err := runPhases(); err != nil {
		return err
	}
	if err := r.drainWrites(ctx, healthy); err != nil {
		return err
	}
	endStalls()
	if r.options.WorkerCount > 1 {
		if err := errors.Join(r.waitForWorkers(ctx), wait.SleepOrError(ctx, workerGracePeriod)); err != nil {
			return err
		}
	}
	return r.verifyCopies(ctx, r.consumers)
}

// stallConsumers freezes those of consumers that are of classStalled, until endStalls.
func (r *run) stallConsumers(ctx context.Context, consumers []*consumer) (endStalls func()) {
	ctx, cancel := context.WithCancel(ctx)
	if r.info.Retention > 0 {
		// A longer stall would rightly end with resnapshot.
		time.AfterFunc(r.info.Retention/2, cancel)
	}
	var stalls sync.WaitGroup
	for _, c := range consumers {
		if c.gate != nil {
			stalls.Go(func() { c.gate.stallUntil(ctx) })
		}
	}
	return func() {
		cancel()
		stalls.Wait()
	}
}

func (r *run) waitForStartTime(ctx context.Context) error {
	if r.options.StartTime.IsZero() {
		return r.waitForWorkers(ctx)
	}
	remaining := time.Until(r.options.StartTime)
	if remaining < 0 {
		return fmt.Errorf("the records and consumers were ready %s after --start-time", -remaining.Round(time.Millisecond))
	}
	r.setStage("waiting for the start time")
	return wait.SleepOrError(ctx, remaining)
}

func (r *run) runSteadyPhase(ctx context.Context) error {
	return r.recordCounters(ctx, "", func() error {
		return r.runTimedPhase(ctx, phaseSpec{Name: steadyPhaseName, IsSteady: true, IsMain: true}, r.options.Duration)
	})
}

func (r *run) runQuiet(ctx context.Context) error {
	if err := r.writeRecords(); err != nil {
		return err
	}
	if err := r.startConsumers(ctx, r.addFleet(classIndexer, r.options.ConsumerCount, r.options.ConsumerCount)); err != nil {
		return err
	}
	if err := r.warmUp(ctx); err != nil {
		return err
	}
	if err := r.runSteadyPhase(ctx); err != nil {
		return err
	}
	if err := r.verifyCopies(ctx, r.consumers); err != nil {
		return err
	}
	return r.measureIdleUsage(ctx)
}

// measureIdleUsage records the nodes' CPU and memory use while nothing is written.
func (r *run) measureIdleUsage(ctx context.Context) error {
	r.setStage("idle")
	before, start := r.readUsage(ctx), time.Now()
	if err := wait.SleepOrError(ctx, min(r.options.Duration/3, 10*time.Second)); err != nil {
		return err
	}
	if after := r.readUsage(ctx); canSubtractCPUTime(after, before) {
		r.measurement.Details["idle_server_cores"] = (after.CPUTime - before.CPUTime).Seconds() / time.Since(start).Seconds()
		r.measurement.Details["idle_node_rss_mb"] = float64(after.MaxRSSBytes) / 1e6
	}
	return nil
}
