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
	name: "catch-up", description: "1 consumer, then 300, return after 2 million writes to 200,000 keys",
	rate: 2000, recordCount: 200_000, consumerCount: 300, duration: historyDuration,
	trafficShape: trafficShape{keyDistribution: "uniform", writerCount: 8},
	getCluster:   getPeakCluster,
	execute:      (*run).runCatchUp,
	listTargets: func(result *Result) []Target {
		return []Target{
			result.newDetailCeiling("single_catch_up_seconds", 0.2),
			result.newDetailCeiling(catchUpDetail, 9),
			newLatencyCeiling("write p99", result.WriteP99Ms, 50),
			result.newDetailCeiling("long_history_time_ratio", 1.2),
		}
	},
}

// prepareOfflineConsumers writes the records and returns count offline consumers of every key whose
// copies are current. One reads a snapshot, and the others start from a clone of its state.
func (r *run) prepareOfflineConsumers(ctx context.Context, count int) ([]*consumer, error) {
	if err := r.writeRecords(); err != nil {
		return nil, err
	}
	for range count {
		r.addConsumer(consumerSpec{class: classIndexer, table: &fingerprintTable{stride: 1}, shards: r.activeShards})
	}
	first := r.consumers[:1]
	start := time.Now()
	if err := r.startConsumers(ctx, first); err != nil {
		return nil, err
	}
	r.recordSeconds("snapshot_seconds", start)
	disconnectConsumers(first)
	for _, c := range r.consumers {
		c.stopMeasuring()
	}
	for _, c := range r.consumers[1:] {
		c.follower.copyStateFrom(first[0].follower)
	}
	return r.consumers, nil
}

// writeHistory sends the count writes that the consumers miss, and records the store's counters under
// prefix. It spreads them over at least Duration, because one short burst would span no checkpoint
// and leave the consumers only recent changes in memory to read.
func (r *run) writeHistory(ctx context.Context, prefix string, count int) error {
	return r.recordCounters(ctx, prefix, func() error {
		start := time.Now()
		for burst := range historyBurstCount {
			if err := wait.SleepOrError(ctx, r.options.Duration*time.Duration(burst)/(historyBurstCount-1)-time.Since(start)); err != nil {
				return err
			}
			if err := r.writeBacklog(count*(burst+1)/historyBurstCount - count*burst/historyBurstCount); err != nil {
				return err
			}
		}
		return nil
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
	consumers, err := r.prepareOfflineConsumers(ctx, 1+r.options.ConsumerCount)
	if err != nil {
		return err
	}
	single, group := consumers[:1], consumers[1:]
	writeCount := catchUpWritesPerRecord * r.options.RecordCount
	if err := r.writeHistory(ctx, "backlog_", writeCount); err != nil {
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
