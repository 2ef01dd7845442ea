package bench

import (
	"context"
	"time"

	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
)

const (
	catchUpWritesPerRecord = 10
	historyBurstCount      = 50
	historyDuration        = 20 * time.Second
	// RetainedBytesCounter is the entry of Store.ReadCounters with the bytes that all replicas keep on disk.
	RetainedBytesCounter = "retained_bytes"
	// catchUpDetail is the detail that becomes Result.CatchUpSeconds.
	catchUpDetail = "catch_up_seconds"
	// minCatchUpPhase keeps the live writes going after a short catch-up, so that their p99 has samples.
	minCatchUpPhase = time.Second
)

var catchUpWorkload = workload{
	name: "catch-up", description: "1 consumer, then 300 from different roots, return after up to 2 million writes to 200,000 keys",
	rate: 2000, recordCount: 200_000, consumerCount: 300, duration: historyDuration,
	trafficShape: trafficShape{keyDistribution: "uniform", writerCount: 8},
	getCluster:   getPeakCluster,
	execute:      (*run).runCatchUp,
	listTargets: func(result *Result) []Target {
		return []Target{
			result.newDetailCeiling("single_catch_up_seconds", 0.1),
			result.newDetailCeiling(catchUpDetail, 5),
			newLatencyCeiling("write p99", result.WriteP99Ms, 40),
			result.newDetailCeiling("long_history_time_ratio", 1.2),
		}
	},
}

// dropOutAtDifferentRoots sends writeCount writes in one burst for each of consumers, which are offline. Before
// each burst, that consumer gets a clone of the state of scout, which follows the writes.
func (r *run) dropOutAtDifferentRoots(ctx context.Context, scout *consumer, consumers []*consumer, writeCount int) error {
	defer disconnectConsumers([]*consumer{scout})
	return r.sendBursts(ctx, writeCount, len(consumers), func(burst int) error {
		if err := r.synchronizeConsumers(ctx, []*consumer{scout}); err != nil {
			return err
		}
		consumers[burst].follower.copyStateFrom(scout.follower)
		return nil
	})
}

// sendBursts spreads writeCount writes over at least half of Duration, because one short burst would span
// no checkpoint and leave the consumers only recent changes in memory to read.
func (r *run) sendBursts(ctx context.Context, writeCount, burstCount int, beforeBurst func(burst int) error) error {
	start := time.Now()
	for burst := range burstCount {
		if err := wait.SleepOrError(ctx, r.options.Duration/2*time.Duration(burst)/time.Duration(burstCount)-time.Since(start)); err != nil {
			return err
		}
		if err := beforeBurst(burst); err != nil {
			return err
		}
		if err := r.writeBacklog(writeCount*(burst+1)/burstCount - writeCount*burst/burstCount); err != nil {
			return err
		}
	}
	return nil
}

// writeHistory sends writeCount writes that every consumer misses, and records the store's counters under prefix.
func (r *run) writeHistory(ctx context.Context, prefix string, writeCount int) error {
	return r.recordCounters(ctx, prefix, func() error {
		return r.sendBursts(ctx, writeCount, historyBurstCount, func(int) error { return nil })
	})
}

// measureCatchUp connects the consumers under live writes, and records as prefix+catchUpDetail the
// time until the slowest has every write acknowledged before then. It checks their copies and
// takes them offline again.
func (r *run) measureCatchUp(ctx context.Context, spec phaseSpec, prefix string, consumers []*consumer) error {
	if err := r.recordCounters(ctx, prefix, func() error {
		return r.runPhase(ctx, spec, func() error {
			start, generations := time.Now(), r.recorder.getLastGenerations()
			if err := connectConsumers(ctx, consumers); err != nil {
				return err
			}
			if err := r.waitForConsumers(ctx, consumers, generations, findLaggingCopy); err != nil {
				return err
			}
			r.recordSeconds(prefix+catchUpDetail, start)
			return wait.SleepOrError(ctx, minCatchUpPhase-time.Since(start))
		})
	}); err != nil {
		return err
	}
	defer disconnectConsumers(consumers)
	return r.verifyCopies(ctx, consumers)
}

func (r *run) runCatchUp(ctx context.Context) error {
	if err := r.writeRecords(); err != nil {
		return err
	}
	for range 2 + r.options.ConsumerCount {
		r.addConsumer(consumerSpec{class: classIndexer, table: &fingerprintTable{stride: 1}, shards: r.activeShards}).stopMeasuring()
	}
	scout, single, group := r.consumers[0], r.consumers[1:2], r.consumers[2:]
	start := time.Now()
	if err := r.startConsumers(ctx, []*consumer{scout}); err != nil {
		return err
	}
	r.recordSeconds("snapshot_seconds", start)
	single[0].follower.copyStateFrom(scout.follower)
	// Even the last to drop out misses five writes per key, so that nearly every key has changed for each.
	writeCount := catchUpWritesPerRecord * r.options.RecordCount
	if err := r.dropOutAtDifferentRoots(ctx, scout, group, writeCount/2); err != nil {
		return err
	}
	if err := r.writeHistory(ctx, "backlog_", writeCount/2); err != nil {
		return err
	}
	if err := r.measureCatchUp(ctx, phaseSpec{Name: "one consumer"}, "single_", single); err != nil {
		return err
	}
	if err := r.measureCatchUp(ctx, phaseSpec{Name: "all consumers", IsMain: true}, "", group); err != nil || r.options.HistoryMultiple == 0 {
		return err
	}
	if err := r.writeHistory(ctx, "long_history_backlog_", r.options.HistoryMultiple*writeCount); err != nil {
		return err
	}
	if err := r.measureCatchUp(ctx, phaseSpec{Name: "long history"}, "long_history_", single); err != nil {
		return err
	}
	details := r.measurement.Details
	details["long_history_time_ratio"] = details["long_history_"+catchUpDetail] / details["single_"+catchUpDetail]
	return nil
}
