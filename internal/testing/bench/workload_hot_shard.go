package bench

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
)

const (
	// ceilingWriteSeconds sizes the unscheduled burst that finds one shard's ceiling, in seconds at the workload's rate.
	ceilingWriteSeconds = 25
	baselinePhaseName   = "no subscribers"
)

var hotShardWorkload = workload{
	name: "hot-shard", description: "40,000 writes/s on one shard with 3,000 subscribers, some stalling or writing back",
	rate: 40_000, recordCount: 200_000, consumerCount: peakConsumerCount, duration: defaultDuration, trafficShape: singleKeyTraffic, usesOneShard: true,
	getCluster: getPeakCluster,
	execute:    (*run).runHotShard,
	listTargets: func(result *Result) []Target {
		baselineMs := result.findPhase(baselinePhaseName).Write.P99Ms
		return []Target{
			newLatencyCeiling("write p99, against that without subscribers", result.WriteP99Ms, max(1.2*baselineMs, baselineMs+2)),
			newLatencyCeiling("doorbell p99.9", result.DoorbellP999Ms, 250),
			newFloor("one shard's ceiling", result.Details["ceiling_writes_per_second"], 200_000, "writes/s"),
		}
	},
}

func (r *run) runHotShard(ctx context.Context) error {
	if err := r.writeRecords(); err != nil {
		return err
	}
	if err := r.warmUp(ctx); err != nil {
		return err
	}
	// The tail comes from flushes and checkpoints, so both phases must be long enough to span the same number.
	if err := r.runTimedPhase(ctx, phaseSpec{Name: baselinePhaseName, IsSteady: true}, r.options.Duration); err != nil {
		return err
	}
	if err := r.drainWrites(ctx, nil); err != nil {
		return err
	}
	factor := float64(r.options.ConsumerCount) / peakConsumerCount
	for range scaleCount(100, factor) {
		r.addConsumer(consumerSpec{class: classStalled, watches: true})
	}
	stalling := slices.Clip(r.consumers)
	for range scaleCount(10, factor) {
		r.addConsumer(consumerSpec{class: classWriteBack, watches: true, table: &fingerprintTable{stride: 1}, shards: r.activeShards})
	}
	for len(r.consumers) < r.options.ConsumerCount {
		r.addConsumer(consumerSpec{class: classDoorbell, watches: true})
	}
	if err := r.startConsumers(ctx, r.consumers); err != nil {
		return err
	}
	if err := r.runPhase(ctx, phaseSpec{Name: "subscribers", IsSteady: true, IsMain: true}, func() error {
		r.stallAtRandom(ctx, stalling)
		return context.Cause(ctx)
	}); err != nil {
		return err
	}
	if err := r.verifyCopies(ctx, r.consumers); err != nil {
		return err
	}
	disconnectConsumers(r.consumers)

	start, count := time.Now(), int(r.options.Rate*ceilingWriteSeconds)
	if err := r.writeBacklog(count); err != nil {
		return err
	}
	r.measurement.Details["ceiling_writes_per_second"] = float64(count) / time.Since(start).Seconds()
	return nil
}

// stallAtRandom stalls each consumer repeatedly, for 2 to 30 s at a time, until the run's duration has passed.
func (r *run) stallAtRandom(ctx context.Context, consumers []*consumer) {
	ctx, cancel := context.WithTimeout(ctx, r.options.Duration)
	defer cancel()
	var stalls sync.WaitGroup
	for index, c := range consumers {
		random := rand.New(rand.NewPCG(r.options.Seed, uint64(index)))
		stalls.Go(func() {
			for wait.Sleep(ctx, time.Duration(random.Float64()*float64(time.Second))) {
				stallContext, endStall := context.WithTimeout(ctx, time.Duration((2+28*random.Float64())*float64(time.Second)))
				c.gate.stallUntil(stallContext)
				endStall()
			}
		})
	}
	stalls.Wait()
}
