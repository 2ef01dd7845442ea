package bench

import (
	"context"
	"time"

	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
)

const (
	// sinkCommitTime is what a sink needs for each batch, as a database does for a transaction.
	sinkCommitTime = 5 * time.Millisecond
	// sinkUtilization is the share of a sink's time that its changes take. The commits take the rest, so a sink is always
	// busy, and keeps up only if the store gives it fewer and larger diffs.
	sinkUtilization = 0.5
	// maxSinkShardCount is a partition at scale 1. A round of commits on more shards would approach the 1 s bound by itself.
	maxSinkShardCount = 16
)

// addSinks adds this worker's share of one sink consumer for each partition of a fleet. Each follows as many of the
// partition's shards as --sink-rate allows. If one shard exceeds that, the sink is taken to be faster.
func (r *run) addSinks() {
	if !r.definition.hasSinks || r.options.SinkRate == 0 {
		return
	}
	shardRate := r.options.Rate / float64(len(r.activeShards))
	sinkRate := max(r.options.SinkRate, shardRate/sinkUtilization)
	shardCount, table := max(int(sinkRate*sinkUtilization/shardRate), 1), &fingerprintTable{stride: 1}
	for member := r.options.WorkerIndex; member < r.population.fleetSize; member += r.options.WorkerCount {
		if shards := r.listPartition(member, r.population.fleetSize); len(shards) > 0 {
			r.addConsumer(consumerSpec{class: classSink, table: table, shards: shards[:min(shardCount, len(shards), maxSinkShardCount)]}).follower.sinkRate = sinkRate
		}
	}
}

// waitForSink takes the time that the follower's sink needs for batch. The first snapshot is not measured, and takes none.
func (f *follower) waitForSink(ctx context.Context, batch *client.Batch) {
	if f.sinkRate <= 0 || len(batch.Changes) == 0 {
		return
	}
	if state := f.copies[batch.Shard]; state != nil && state.isComplete {
		wait.Sleep(ctx, sinkCommitTime+time.Duration(float64(len(batch.Changes))/f.sinkRate*float64(time.Second)))
	}
}
