package server

import (
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/fourwinds-freight/rootdiff/internal/node/health"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/peerpb"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/rpc"
	"github.com/fourwinds-freight/rootdiff/internal/replication/historysync"
	"github.com/fourwinds-freight/rootdiff/internal/replication/shard"
)

// Up to 20 repairs and snapshots hold two spans each, so together they take about a tenth of the memory limit.
const (
	spanMemoryDivisor = 400
	maxSpanBytes      = 64 << 20
)

// historyService implements the History service.
type historyService struct {
	peerpb.UnimplementedHistoryServer
	node *node
}

func (s historyService) Read(stream peerpb.History_ReadServer) error {
	return historysync.Serve(stream, func(query *peerpb.HistoryQuery) (*historysync.LocalSource, error) {
		if query.FormerMemberId != 0 {
			s.node.shards.RecordFormerMember(query.Shard, query.FormerMemberId)
		}
		return s.node.shards.OpenSource(query.Shard)
	}, s.node.isDiskLow)
}

func (n *node) listDesiredNodes(shardIndex uint32) []uint32 {
	shards := n.agent.GetTopology().GetShards()
	if int(shardIndex) >= len(shards) {
		return nil
	}
	return shards[shardIndex].GetNodeIds()
}

// hungDiskTimeout is the duration of one file operation from which the node's transfers release their sources.
const hungDiskTimeout = 10 * time.Second

// isDiskBlocked reports whether a transfer to this node may wait for its disk indefinitely.
func (n *node) isDiskBlocked() bool { return n.isDiskExhausted() || n.isDiskHung() }

func (n *node) isDiskHung() bool { return n.getLongestDiskWait() >= hungDiskTimeout }

// getLongestDiskWait returns the age of the oldest file operation that has not returned.
func (n *node) getLongestDiskWait() time.Duration {
	now := time.Now()
	return max(n.health.GetLongestWait(health.Writes, now), n.health.GetLongestWait(health.Files, now))
}

// startRepairs must precede the first opening of a replica. The caller must call stop before it closes the host.
func (n *node) startRepairs() (stop func()) {
	var receivedBytes atomic.Uint64
	peers := &historysync.Peers{
		IsDiskExhausted: n.isDiskBlocked, ClusterID: n.identity.ClusterID[:], Pool: rpc.NewPool(n.dialOptions...), ResolveAddress: n.agent.ResolveAddress,
		IsRemote:     n.agent.IsRemote,
		ObserveBytes: func(byteCount int) { receivedBytes.Add(uint64(byteCount)) },
	}
	n.addCleanup(peers.Pool.Close)
	n.metrics.registry.MustRegister(prometheus.CollectorFunc(func(output chan<- prometheus.Metric) {
		n.collectRepairs(output)
		emitCounter(output, "history_received_bytes", receivedBytes.Load(), "Bytes of state and history fetched from other replicas.")
	}))
	return n.shards.StartRepairs(shard.RepairConfig{
		NodeID: n.identity.NodeID, NewPeerSource: peers.NewSource, ListDesiredNodes: n.listDesiredNodes, BytesPerSecond: n.config.RepairBytesPerSecond,
		SpanBytes: int(min(n.config.MemoryLimitBytes/spanMemoryDivisor, maxSpanBytes)), Yield: n.scheduler.Yield, IsDiskLow: n.isDiskLowNow, Logger: n.logger,
		IsSoleCopy: n.agent.GetReplicaCount() == 1, IsSkippedGeneration: n.agent.IsSkippedGeneration, IsRemoteStandby: n.agent.IsRemoteStandby,
	})
}

func (n *node) collectRepairs(output chan<- prometheus.Metric) {
	stores, incompleteCount := n.history.Stats(), 0
	for _, replica := range n.shards.ListReplicas() {
		if replica.GetStatus().HistoryProblem != "" {
			incompleteCount++
		}
	}
	emitGauge(output, "incomplete_replicas", incompleteCount, "Replicas that serve while a part of their history is damaged or absent.")
	emitCounter(output, "damaged_stores", stores.DamageCount, "Replicas in whose files a read or the scrub found damage.")
	emitCounter(output, "repaired_replicas", n.shards.GetRepairCount(), "Replicas whose history was completed from the other replicas.")
	emitCounter(output, "scrubbed_bytes", stores.ScrubbedBytes, "Bytes that the scrub has verified.")
	emitGauge(output, "scrub_age_seconds", time.Since(stores.ScrubbedAsOf).Seconds(), "Time since the start of the last complete pass of the scrub.")
	emitGauge(output, "scrub_period_seconds", n.config.ScrubPeriod.Seconds(), "The value of --scrub-period.")
}
