package server

import (
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/fourwinds-freight/rootdiff/internal/node/admission"
	"github.com/fourwinds-freight/rootdiff/internal/node/traffic"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

// metrics is a node's Prometheus registry. No metric has a label per shard or key, and those for tokens and consumers are bounded.
type metrics struct {
	registry       *prometheus.Registry
	commitDuration prometheus.Histogram
	writeCount     prometheus.Counter
	traffic        *traffic.Meter
}

func newMetrics() *metrics {
	m := &metrics{
		registry: prometheus.NewRegistry(), traffic: traffic.NewMeter(),
		commitDuration: prometheus.NewHistogram(prometheus.HistogramOpts{
			Name: "rootdiff_commit_duration_seconds", Help: "Time from proposing an entry to applying it.",
			Buckets: prometheus.ExponentialBuckets(0.0005, 2, 14),
		}),
		writeCount: prometheus.NewCounter(prometheus.CounterOpts{Name: "rootdiff_writes_total", Help: "Transactions committed as the leader."}),
	}
	m.registry.MustRegister(m.commitDuration, m.writeCount, m.traffic, collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	return m
}

func (m *metrics) observeCommit(latency time.Duration, transactionCount int) {
	m.commitDuration.Observe(latency.Seconds())
	m.writeCount.Add(float64(transactionCount))
}

func (m *metrics) newHandler() http.Handler {
	return promhttp.HandlerFor(m.registry, promhttp.HandlerOpts{})
}

func (m *metrics) registerComponents(n *node) {
	m.registry.MustRegister(prometheus.CollectorFunc(func(output chan<- prometheus.Metric) {
		n.collectReplication(output)
		n.collectStorage(output)
		n.collectConsumers(output)
		n.collectExpiry(output)
		n.collectCluster(output)
	}))
}

type number interface {
	int | int64 | uint64 | float64
}

func emitGauge[T number](output chan<- prometheus.Metric, name string, value T, help string) {
	output <- prometheus.MustNewConstMetric(prometheus.NewDesc("rootdiff_"+name, help, nil, nil), prometheus.GaugeValue, float64(value))
}

func emitCounter[T number](output chan<- prometheus.Metric, name string, value T, help string) {
	output <- prometheus.MustNewConstMetric(prometheus.NewDesc("rootdiff_"+name+"_total", help, nil, nil), prometheus.CounterValue, float64(value))
}

func (n *node) collectReplication(output chan<- prometheus.Metric) {
	host, peers := n.host.Stats(), n.transport.Stats()
	replicaCount, workingCount := n.countReplicas()
	emitGauge(output, "replicas", len(n.listShardGroups()), "Shard replicas on this node.")
	emitGauge(output, "replicas_without_quorum", replicaCount-workingCount, "Shard replicas that are not serving or know no leader.")
	emitGauge(output, "leaders", host.LeaderCount, "Raft groups that this node leads.")
	emitGauge(output, "stalled_replicas", host.StalledCount, "Replicas that are recovering or being rebuilt.")
	unhealthyCount := 0
	if n.health.GetProblem() != "" {
		unhealthyCount = 1
	}
	emitGauge(output, "unhealthy", unhealthyCount, "1 while this node is much slower than its peers, and gives its work away.")
	emitGauge(output, "queueing_delay_seconds", n.admission.GetQueueingDelay(time.Now()).Seconds(), "The overload signal: write path latency above its recent minimum.")
	emitGauge(output, "bulk_core_limit", n.scheduler.GetCoreLimit(admission.Bulk), "Cores that long diffs and snapshots may use.")
	emitGauge(output, "batch_window_seconds", host.BatchWindow.Seconds(), "Time for which writes are collected into one entry.")
	emitGauge(output, "pending_write_bytes", n.shards.GetPendingBytes(), "Size of the writes that are queued or proposed.")
	emitCounter(output, "refused_writes", n.shards.GetRefusedWriteCount(), "Attempts of transactions that an overloaded shard refused.")
	emitCounter(output, "bulk_write_turns", n.agent.GetBulkTurnCount(), "Batches of a token at full speed that were paced for the sake of other tokens.")
	emitCounter(output, "proposals", host.ProposalCount, "Log entries proposed.")
	emitCounter(output, "slow_path_proposals", host.SlowProposalCount, "Log entries proposed outside the fast path, as while a follower catches up.")
	emitCounter(output, "log_truncated_entries", host.TruncatedEntryCount, "Entries of shards that have left the log. A replica that lacks one needs a snapshot.")
	emitCounter(output, "elections", host.ElectionCount, "Elections started.")
	emitCounter(output, "snapshots_sent", host.SnapshotsSent, "Replica snapshots sent.")
	emitCounter(output, "snapshots_received", host.SnapshotsReceived, "Replica snapshots received.")
	emitCounter(output, "damaged_replicas", host.DamagedReplicaCount, "Replicas discarded for damaged files.")
	emitCounter(output, "diverged_replicas", host.DivergedReplicaCount, "Replicas discarded for a root that differed from the majority's.")
	emitCounter(output, "time_set_backs", n.shards.GetTimeSetBackCount(), "Applied entries that set a shard's time back.")
	emitCounter(output, "peer_sent_bytes", peers.SentBytes, "Bytes of Raft messages sent.")
	emitCounter(output, "peer_sent_batches", peers.SentBatches, "Batches of Raft messages sent.")
	emitCounter(output, "peer_dropped_messages", peers.DroppedMessages, "Raft messages dropped before sending.")
	emitCounter(output, "peer_stalled_streams", peers.StalledStreams, "Peer connections replaced after silence.")
}

func (n *node) collectStorage(output chan<- prometheus.Metric) {
	log, stores, usage := n.log.Stats(), n.history.Stats(), n.diskUsage.Load()
	var diskBytes int64
	for _, replica := range n.shards.ListReplicas() {
		diskBytes += replica.GetStore().Stats().DiskBytes
	}
	emitGauge(output, "disk_free_bytes", usage.AvailBytes, "Free space of the data directory's filesystem.")
	emitGauge(output, "disk_reserve_bytes", getReserveBytes(usage), "Free space below which writes are refused.")
	emitGauge(output, "disk_preallocated_bytes", n.reserve.getHeldBytes(), "Size of the file that keeps space for the log and for expiry.")
	emitGauge(output, "erasure_overdue_seconds", n.eraser.getOverdueTime().Seconds(), "Time by which the erasure of deleted values is late.")
	emitGauge(output, "log_bytes", log.RetainedBytes, "Length of the write-ahead log.")
	emitCounter(output, "log_syncs", log.SyncCount, "Syncs of the write-ahead log.")
	emitCounter(output, "log_sync_seconds", time.Duration(log.SyncNanoseconds).Seconds(), "Time spent writing and syncing the write-ahead log.")
	emitCounter(output, "log_written_bytes", log.WrittenBytes, "Bytes written to the write-ahead log.")
	emitGauge(output, "history_disk_bytes", diskBytes, "Size of the segment files.")
	emitGauge(output, "history_memory_bytes", stores.MemoryBytes, "Memory of live trees and unflushed history.")
	emitGauge(output, "cache_limit_bytes", n.config.CacheBytes, "The value of --cache-size in effect.")
	emitGauge(output, "history_cache_bytes", stores.CacheBytes, "Memory of the history cache.")
	emitCounter(output, "history_cache_hits", stores.CacheHits, "Hits of the history cache.")
	emitCounter(output, "history_cache_misses", stores.CacheMisses, "Misses of the history cache.")
	emitCounter(output, "history_written_bytes", stores.BytesWritten, "Bytes written to segment files.")
	emitCounter(output, "history_read_bytes", stores.BytesRead, "Bytes read from segment files.")
	emitCounter(output, "history_flushes", stores.FlushCount, "Flushes of a shard's history.")
	emitCounter(output, "history_checkpoints", stores.CheckpointCount, "Checkpoints of a shard's tree.")
	emitCounter(output, "history_compactions", stores.CompactionCount, "Compactions of merged or expired segments.")
	emitCounter(output, "history_merges", stores.MergeCount, "Merges of history into key-sorted runs, and expiries of runs.")
}

func (n *node) collectConsumers(output chan<- prometheus.Metric) {
	relay, diffs, budget := n.relay.Stats(), n.catchup.Stats(), n.budget.Stats()
	emitGauge(output, "subscribers", relay.SubscriberCount, "Watch streams on this relay.")
	emitGauge(output, "stale_shards", relay.StaleShardCount, "Watched shards without a recent quorum confirmation.")
	emitGauge(output, "doorbell_tick_seconds", relay.TickInterval.Seconds(), "Interval between doorbell frames.")
	emitCounter(output, "doorbell_frames", relay.FramesSent, "Doorbell frames sent.")
	emitCounter(output, "slow_subscriber_disconnects", relay.SlowSubscriberDisconnects, "Subscribers disconnected for not reading.")
	pushes := n.pushes.Stats()
	emitGauge(output, "push_subscriptions", pushes.MemberCount, "Pairs of a consumer and a shard whose diffs are sent without a request.")
	emitCounter(output, "pushes", pushes.PushCount, "Diffs sent without a request.")
	emitCounter(output, "push_reads", pushes.ReadCount, "Diffs read for them.")
	emitCounter(output, "push_messages", pushes.MessageCount, "Messages that carried them.")
	emitCounter(output, "push_sent_bytes", pushes.BytesSent, "Bytes of those messages.")
	emitCounter(output, "push_joins", pushes.JoinCount, "Requests to start a subscription.")
	emitCounter(output, "push_subscriptions_ended", pushes.EndedCount, "Subscriptions that this node refused or ended. Their consumers join another replica or request pages.")
	emitGauge(output, "client_memory_bytes", budget.UsedBytes, "Memory held for clients.")
	emitGauge(output, "client_memory_limit_bytes", budget.LimitBytes, "Limit of the memory held for clients.")
	emitGauge(output, "client_memory_waiting_bytes", budget.WaitingBytes, "Memory for which requests are waiting.")
	emitCounter(output, "client_memory_refusals", budget.RefusalCount, "Requests refused for lack of that memory.")
	emitGauge(output, "stalled_response_bytes", budget.StalledBytes, "Memory held for clients that have stopped reading or sending.")
	emitCounter(output, "stalled_reader_disconnects", budget.EvictionCount, "Connections and uploads ended to free that memory.")
	emitGauge(output, "diff_queued_requests", diffs.QueuedRequestCount, "Page requests that wait for a worker.")
	emitGauge(output, "diff_undelivered_bytes", diffs.UndeliveredBytes, "Size of the pages that are computed and not yet sent.")
	emitCounter(output, "diff_live_pages", diffs.LivePages, "Pages of short, recent diffs.")
	emitCounter(output, "diff_bulk_pages", diffs.BulkPages, "Pages of long diffs and snapshots.")
	emitCounter(output, "diff_shared_pages", diffs.SharedPages, "Pages answered from another request's computation.")
	emitCounter(output, "diff_sent_bytes", diffs.BytesServed, "Bytes of changes served.")
	emitCounter(output, "diff_nodes_read", diffs.NodesRead, "Tree nodes read by diffs.")
	emitCounter(output, "diff_change_entries_read", diffs.ChangeEntriesRead, "Change-set entries read by diffs.")
	emitCounter(output, "diff_resnapshots", diffs.ResnapshotCount, "Diffs refused with resnapshot.")
	emitCounter(output, "diff_read_errors", diffs.ReadErrorCount, "Diffs that failed to read.")
}

func (n *node) collectCluster(output chan<- prometheus.Metric) {
	cluster := n.agent.Stats()
	emitGauge(output, "retention_seconds", float64(n.agent.GetTopology().GetRetentionMs())/1000, "The cluster's retention period.")
	emitGauge(output, "metadata_sync_age_seconds", cluster.SyncAge.Seconds(), "Time since the metadata leader answered this node.")
	emitGauge(output, "standby_lag_seconds", cluster.StandbyLag.Seconds(), "Age of this node's most outdated standby replica. The metadata leader reports that of all nodes.")
	emitGauge(output, "format_version", int(cluster.FormatVersion), "The format version that the cluster uses.")
	emitGauge(output, "supported_format_version", wire.LatestFormatVersion, "The highest format version that this node's program supports.")
	if n.certificates != nil {
		emitGauge(output, "certificate_expiry_timestamp_seconds", n.certificates.GetExpiry().Unix(), "When this node's certificate or its CA expires.")
	}
	if !cluster.HasClusterStats {
		return
	}
	emitGauge(output, "cluster_nodes", cluster.NodeCount, "Nodes in the cluster.")
	emitGauge(output, "cluster_live_nodes", cluster.LiveNodeCount, "Nodes with a recent heartbeat.")
	emitGauge(output, "cluster_leaderless_shards", cluster.LeaderlessShardCount, "Shards without a leader.")
	emitGauge(output, "cluster_under_replicated_shards", cluster.UnderReplicatedShardCount, "Shards with fewer current replicas than configured.")
	emitGauge(output, "cluster_moving_shards", cluster.MovingShardCount, "Shards with a replica move under way.")
	emitGauge(output, "cluster_consumers", cluster.ConsumerCount, "Named consumers.")
	emitGauge(output, "cluster_blocked_groups", cluster.BlockedGroupCount, "Consumer groups in which shards wait for a member that may still apply a batch.")
	emitGauge(output, "cluster_offline_consumers", cluster.OfflineConsumerCount, "Named consumers that stopped reporting.")
	emitGauge(output, "cluster_max_consumer_lag_seconds", cluster.MaxConsumerLag.Seconds(), "The largest lag of a named consumer.")
	emitGauge(output, "cluster_max_online_consumer_lag_seconds", cluster.MaxOnlineConsumerLag.Seconds(), "The largest lag of a named consumer that still reports.")
	emitGauge(output, "cluster_max_unheld_consumer_lag_seconds", cluster.MaxUnheldConsumerLag.Seconds(), "The largest lag of a named consumer without a hold.")
	emitGauge(output, "cluster_max_hold_usage_ratio", cluster.MaxHoldUsage, "The largest fraction of its hold's limit that a consumer has used.")
	emitGauge(output, "cluster_max_held_bytes", cluster.MaxHeldBytes, "Disk space of the most expensive hold, in one copy of all shards.")
	emitGauge(output, "cluster_unknown_lag_consumers", cluster.UnknownLagConsumerCount, "Named consumers that have not confirmed what they applied.")
	collectNamedConsumers(output, cluster.SummariesByName)
}
