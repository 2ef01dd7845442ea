package server

import (
	"context"
	"sync"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/fourwinds-freight/rootdiff/internal/node/expiry"
)

// startSweeper follows startDataPath, so that the sweep stops before the replicas close.
func (n *node) startSweeper(ctx context.Context) {
	n.sweeper = expiry.NewSweeper(expiry.Config{
		GetPolicy: n.agent.GetExpiryPolicy, ListReplicas: n.shards.ListReplicas, Yield: n.scheduler.Yield,
		CanWrite: func(shardIndex uint32) bool { return n.checkQuorumSpace(shardIndex, false) == nil },
	})
	ctx, cancel := context.WithCancel(ctx)
	var running sync.WaitGroup
	running.Go(func() { n.sweeper.Run(ctx) })
	n.addCleanup(func() {
		cancel()
		running.Wait()
	})
}

func (n *node) collectExpiry(output chan<- prometheus.Metric) {
	var suspendedCount, invalidCount, passMs uint64
	for _, status := range n.sweeper.ListStatuses() {
		suspendedCount, invalidCount, passMs = suspendedCount+uint64(status.SuspendedShardCount), invalidCount+status.InvalidCount, max(passMs, status.PassMs)
	}
	emitCounter(output, "expired_records", n.sweeper.GetExpiredCount(), "Records that expiry rules have deleted in the shards that this node led.")
	emitGauge(output, "expiry_suspended_shards", suspendedCount, "Pairs of a rule and a led shard that a jump of the time has suspended.")
	emitGauge(output, "expiry_invalid_records", invalidCount, "Records of the led shards whose expiry time is invalid.")
	emitGauge(output, "expiry_pass_seconds", float64(passMs)/1000, "The longest pass over a rule's records in a led shard.")
}
