package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
	"github.com/fourwinds-freight/rootdiff/internal/testing/bench/dataset"
)

const (
	// evictionTime is how long an operator has to evict the nodes' files from the page cache.
	evictionTime = 4 * time.Second
	// shardsPerRoot is the number of shards of each consumer in the step different-roots.
	shardsPerRoot = 2
)

// addReturningConsumer adds an unmeasured consumer whose copy is at roots. With nil roots it has none.
func (s *realSizeRun) addReturningConsumer(spec consumerSpec, roots shardRoots) *consumer {
	added := s.addConsumer(spec)
	added.stopMeasuring()
	added.follower.startFrom(roots)
	return added
}

// timeCatchUp connects consumers under live writes, and records the time until the slowest has every write
// acknowledged before then. The phase lasts until every worker's consumers have caught up.
func (s *realSizeRun) timeCatchUp(ctx context.Context, spec phaseSpec, consumers []*consumer, isFinal bool) error {
	if isFinal {
		defer disconnectConsumers(consumers)
	}
	return s.runPhase(ctx, spec, func() error {
		generations, keyCount := s.recorder.getLastGenerations(), s.deliveredKeyCount.Load()
		start := time.Now()
		if err := connectConsumers(ctx, consumers); err != nil {
			return err
		}
		// After a timeout the figures are lower bounds, without which Merge would report the time of the other workers.
		err := s.waitForConsumers(ctx, consumers, generations, findLaggingCopy)
		s.recordSeconds(formatDetailName(spec.Name, "seconds"), start)
		s.measurement.Details[formatDetailName(spec.Name, keyCountFigure)] = float64(s.deliveredKeyCount.Load() - keyCount)
		if err != nil {
			return err
		}
		printProgress(&s.options, "%s took %.2f s", spec.Name, time.Since(start).Seconds())
		if err := s.waitForWorkers(ctx); err != nil {
			return err
		}
		return wait.SleepOrError(ctx, min(minCatchUpPhase, s.options.Duration)-time.Since(start))
	})
}

func (s *realSizeRun) selectShard() uint32 {
	s.nextShardIndex++
	return s.ownedShards[(s.nextShardIndex-1)%len(s.ownedShards)]
}

// timeOneShard times one consumer of one shard, which the first worker runs.
func (s *realSizeRun) timeOneShard(ctx context.Context, name string, class consumerClass, roots shardRoots) error {
	var consumers []*consumer
	if s.options.WorkerIndex == 0 {
		consumers = append(consumers, s.addReturningConsumer(consumerSpec{class: class, shards: []uint32{s.selectShard()}}, roots))
	}
	return s.timeCatchUp(ctx, phaseSpec{Name: name}, consumers, true)
}

func (s *realSizeRun) measureOutage(ctx context.Context, name string, hours int) error {
	return s.timeOneShard(ctx, name, classIndexer, s.rootsByAge[hours])
}

func (s *realSizeRun) measureOneShard(ctx context.Context, name string) error {
	return s.measureOutage(ctx, name, 1)
}

func (s *realSizeRun) measureOldValues(ctx context.Context, name string) error {
	return s.timeOneShard(ctx, name, classBilling, s.rootsByAge[1])
}

func (s *realSizeRun) measureSnapshot(ctx context.Context, name string) error {
	return s.timeOneShard(ctx, name, classIndexer, nil)
}

// evictPageCaches drops the nodes' files from the page cache. The nodes keep running, with their own caches.
func (s *realSizeRun) evictPageCaches(ctx context.Context, step string) error {
	if s.store.GetCluster() == nil {
		if _, err := s.waitForOperator(ctx, step); err != nil {
			return err
		}
		return wait.SleepOrError(ctx, evictionTime)
	}
	for _, directory := range s.store.GetCluster().ListDataDirectories() {
		if err := evictFromPageCache(directory); err != nil {
			return fmt.Errorf("evicting %s from the page cache: %w", directory, err)
		}
	}
	return nil
}

func (s *realSizeRun) measureColdShard(ctx context.Context, name string) error {
	if err := s.evictPageCaches(ctx, name); err != nil {
		return err
	}
	return s.measureOutage(ctx, name, 1)
}

// measureColdDisplay times one diff on a connected client, since a connection takes about as long.
func (s *realSizeRun) measureColdDisplay(ctx context.Context, name string) error {
	if err := s.evictPageCaches(ctx, name); err != nil || s.options.WorkerIndex != 0 {
		return err
	}
	shard := s.selectShard()
	f := s.addReturningConsumer(consumerSpec{class: classDisplay, group: dataset.GateGroup, shards: []uint32{shard}}, s.rootsByAge[1]).follower
	if _, err := s.reader.ListShards(ctx, shard); err != nil {
		return err
	}
	options := client.DiffOptions{Shard: shard, From: f.copies[shard].cursor, Prefixes: [][]byte{s.data.GetPrefix(dataset.GateGroup)}}
	start := time.Now()
	err := s.reader.Diff(ctx, options, func(page client.Page) error {
		return f.applyBatch(&client.Batch{
			Shard: shard, Changes: page.Changes, PreviousCursor: f.copies[shard].cursor, Cursor: page.Cursor, Done: page.Done, Position: page.Position,
		})
	})
	s.recordSeconds(formatDetailName(name, "seconds"), start)
	return err
}

// timeFleet times this worker's members of a fleet of indexers that divide all shards.
func (s *realSizeRun) timeFleet(ctx context.Context, name string, roots shardRoots) error {
	members := s.addFleet(classIndexer, s.population.fleetSize, s.population.fleetSize)
	for _, member := range members {
		member.stopMeasuring()
		member.follower.startFrom(roots)
	}
	return s.timeCatchUp(ctx, phaseSpec{Name: name}, members, true)
}

func (s *realSizeRun) measureFleetHour(ctx context.Context, name string) error {
	return s.timeFleet(ctx, name, s.rootsByAge[1])
}

func (s *realSizeRun) measureFleetSnapshot(ctx context.Context, name string) error {
	return s.timeFleet(ctx, name, nil)
}

// measureDifferentRoots has 20 consumers for 32 shards or more, and proportionally fewer for fewer shards.
func (s *realSizeRun) measureDifferentRoots(ctx context.Context, name string) error {
	var consumers []*consumer
	consumerCount := min(rootCount, max(2, rootCount*s.info.ShardCount/32))
	for index := s.options.WorkerIndex; index < consumerCount; index += s.options.WorkerCount {
		var shards []uint32
		for range shardsPerRoot {
			shards = append(shards, s.selectShard())
		}
		consumers = append(consumers, s.addReturningConsumer(consumerSpec{class: classIndexer, shards: slices.Compact(shards)}, s.closeRoots[index]))
	}
	return s.timeCatchUp(ctx, phaseSpec{Name: name}, consumers, true)
}

// addConsumersAt adds peak's consumers, offline, with the index-th one at getRoots(index).
func (s *realSizeRun) addConsumersAt(getRoots func(index int) shardRoots) {
	healthy, stalled := s.addPeakConsumers()
	s.peakConsumers = slices.Concat(healthy, stalled)
	for index, c := range s.peakConsumers {
		c.follower.startFrom(getRoots(index))
	}
}

// startPeakTraffic connects peak's consumers, unless an earlier step has, and raises the rate to --peak-rate. Every
// worker passes the same barriers, although one whose previous step has failed connects its consumers anew.
func (s *realSizeRun) startPeakTraffic(ctx context.Context) error {
	if s.peakConsumers == nil {
		roots, err := s.listRoots(ctx)
		if err != nil {
			return err
		}
		s.addConsumersAt(func(int) shardRoots { return roots })
		if err := s.startConsumers(ctx, s.peakConsumers); err != nil {
			return err
		}
	}
	if err := s.waitForWorkers(ctx); err != nil {
		return err
	}
	if !s.isAtPeak {
		s.isAtPeak, s.rate, s.endStalls = true, cmp.Or(s.options.PeakRate, s.rate), s.stallConsumers(ctx, s.peakConsumers)
		if err := s.warmUp(ctx); err != nil {
			return err
		}
	}
	return s.waitForWorkers(ctx)
}

// stopPeakTraffic disconnects peak's consumers, if any, once they are current.
func (s *realSizeRun) stopPeakTraffic(ctx context.Context) error {
	if s.peakConsumers == nil {
		return nil
	}
	s.endStalls()
	s.setStage("disconnecting %d consumers", len(s.peakConsumers))
	err := s.synchronizeConsumers(ctx, s.peakConsumers)
	s.dropPeakConsumers()
	return errors.Join(err, s.warmUp(ctx))
}

// dropPeakConsumers undoes startPeakTraffic at once.
func (s *realSizeRun) dropPeakConsumers() {
	s.endStalls()
	// The writes that have arrived keep their latencies.
	s.recorder.collect()
	for _, c := range s.peakConsumers {
		c.stopMeasuring()
	}
	disconnectConsumers(s.peakConsumers)
	s.peakConsumers, s.isAtPeak, s.rate = nil, false, s.options.Rate
}

func (s *realSizeRun) measureSteadyState(ctx context.Context, _ string) error {
	if err := s.startPeakTraffic(ctx); err != nil {
		return err
	}
	return s.runSteadyPhase(ctx)
}

// measureCapacity offers each of --capacity-rates in turn. Phases that exceed the bounds do not fail the run.
func (s *realSizeRun) measureCapacity(ctx context.Context, name string) error {
	for _, rate := range s.options.CapacityRates {
		if err := s.startPeakTraffic(ctx); err != nil {
			return err
		}
		s.rate = rate
		if err := s.runTimedPhase(ctx, phaseSpec{Name: fmt.Sprintf("%s %.0f", name, rate), IsTrial: true}, s.options.Duration); err != nil {
			return err
		}
		if err := s.drainWrites(ctx, s.listHealthyConsumers()); err != nil {
			return err
		}
	}
	return nil
}
