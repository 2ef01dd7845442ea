// Package bench runs the benchmark workloads against a store and checks every answer.
//
// Writers send an open-loop schedule (schedule.go) from a process of their own (writer_process.go).
// Consumers keep copies as fingerprints (follower.go)
// and check doorbells (watcher.go). Both only queue timestamps; one goroutine matches them up by
// position (recorder.go). A workload (workload_*.go) is a sequence of phases, and result.go turns
// the phases' measurements into a Result.
package bench

import (
	"context"
	"net"
	"time"

	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/security/certificate"
)

// Driver starts or connects to the store under test.
type Driver func(ctx context.Context, spec ClusterSpec) (Store, error)

// ClusterSpec is the cluster that a workload needs. A driver may shard its store differently.
type ClusterSpec struct {
	NodeCount, ShardCount int
	// ZoneCount, if positive, puts node i in zone i modulo ZoneCount.
	ZoneCount int
	// RepairGrace, if positive, is how long a node may be down before its replicas are rebuilt elsewhere.
	RepairGrace time.Duration
	// Retention, if positive, replaces the configured period for which history is kept.
	Retention time.Duration
	// MaxRSSBytes, if positive, is a memory limit that the workload defines for each node.
	MaxRSSBytes int64
	// NeedsIsolation is true if the workload calls Cluster.Isolate or Degrader.LosePackets.
	NeedsIsolation bool
	// SlowDiskNodes are those that Degrader.SetSyncDelay applies to.
	SlowDiskNodes []int
	// Endpoints, if set, is StoreInfo.Endpoints of a store that another process controls. The driver
	// starts nothing, and only GetInfo, Connect and Close are called.
	Endpoints []string
	// ClientCertificate is StoreInfo.ClientCertificate of that store.
	ClientCertificate certificate.Files
}

// Store is the system under test. A key's shard must be that of keyspace.LocateKey.
type Store interface {
	GetInfo() StoreInfo
	// Connect returns a client that shares nothing with any other.
	Connect(ConnectOptions) (Connection, error)
	ReadUsage(ctx context.Context) (Usage, error)
	// ReadCounters returns cumulative counters, summed over the nodes, by their name in a Result.
	ReadCounters(ctx context.Context) (map[string]float64, error)
	// CaptureProfiles saves CPU profiles of the nodes in directory. It takes duration.
	CaptureProfiles(ctx context.Context, directory string, duration time.Duration) error
	// GetCluster returns nil if the driver does not control the store's processes.
	GetCluster() Cluster
	// Err reports nodes that crashed or were killed for exceeding their memory limit.
	Err() error
	Close() error
}

// StoreInfo describes a Store.
type StoreInfo struct {
	// Retention is how long a consumer may fall behind, or 0 if that is unknown.
	Retention                           time.Duration
	Name                                string
	NodeCount, ShardCount, ReplicaCount int
	Endpoints                           []string
	// ClientCertificate is set if the driver has started a store that needs one.
	ClientCertificate certificate.Files
	// CacheBytes is each node's cache budget.
	CacheBytes int64
	// HasDoorbells is false if Connection.Watch must not be called.
	HasDoorbells bool
	HasTLS       bool
	// HasHTTP is false if ConnectOptions.UsesHTTP must not be set.
	HasHTTP bool
	// HasNetDiffs is true if a batch is in key order and holds only keys whose value differs, and
	// WriteResult.Changed is exact. Otherwise a batch may be a list of events.
	HasNetDiffs bool
}

// ConnectOptions configures a Connection.
type ConnectOptions struct {
	// Group makes Follow join this consumer group, and ignore its Shards. It needs a GroupStore.
	Group string
	// UsesHTTP asks for a connection that has only Follow and Close, and uses the HTTP API.
	UsesHTTP bool
	// Dial, if set, must open all of the connection's sockets.
	Dial func(ctx context.Context, address string) (net.Conn, error)
	// PrefersZone makes the connection read from one zone. Such connections take the zones in turn.
	PrefersZone bool
	// OnStreamEnd, if set, is called when a subscription's stream ends. byServer is false if the
	// client ended it, for example because it had fallen silent.
	OnStreamEnd func(byServer bool)
}

// Connection is the part of client.Client that the workloads use. Another store's driver sets
// Position.Generation to a number that grows with each change of a shard, and Batch.Done whenever
// the consumer has every change up to Batch.Position, at the end of a snapshot too.
type Connection interface {
	PutAsync(ctx context.Context, key, value []byte, done func(client.WriteResult, error), options ...client.WriteOption) error
	DeleteAsync(ctx context.Context, key []byte, done func(client.WriteResult, error), options ...client.WriteOption) error
	// SwapAsync is PutAsync on the condition that key has previousValue.
	SwapAsync(ctx context.Context, key, previousValue, value []byte, done func(client.WriteResult, error)) error
	// BatchAsync is called with unconditional puts only.
	BatchAsync(ctx context.Context, operations []client.Operation, done func(client.WriteResult, error), options ...client.WriteOption) error
	Get(ctx context.Context, key []byte) (client.Record, error)
	Flush(ctx context.Context) error
	Watch(ctx context.Context, options client.WatchOptions, handler func(context.Context, []client.Doorbell) error) error
	Follow(ctx context.Context, options client.FollowOptions, handler func(context.Context, *client.Batch) error) error
	Close() error
}

// Usage is the resource consumption of a store's nodes.
type Usage struct {
	// CPUTime is cumulative, over all nodes.
	CPUTime time.Duration
	// MaxRSSBytes is the current resident memory of the largest node.
	MaxRSSBytes int64
	// RestartCount is the cumulative number of node restarts that reset a part of CPUTime.
	RestartCount int64
}

// NodeMetricsReader is a Store whose nodes add figures to the timeline.
type NodeMetricsReader interface {
	// ReadNodeMetrics returns, by address, those of the nodes that answer before ctx ends. A large cluster may be sampled.
	ReadNodeMetrics(ctx context.Context) map[string]NodeMetrics
}

// NodeMetrics is the state of one node.
type NodeMetrics struct {
	StartTimeSeconds, QueueingDelaySeconds, CatchUpCoreLimit float64
	// These are cumulative since StartTimeSeconds.
	LogSyncSeconds, LogSyncCount, WrittenBytes, RefusedWriteCount, ElectionCount float64
}

// Cluster controls a store's processes. Nodes are named by index.
type Cluster interface {
	Kill(node int)
	Restart(node int) error
	Pause(node int) error
	Resume(node int) error
	Isolate(node int) error
	Heal() error
	// WaitUntilReady waits until every shard has a leader.
	WaitUntilReady(ctx context.Context) error
	// WaitUntilReplicated waits until every shard has all of its replicas on running nodes, and they are current.
	WaitUntilReplicated(ctx context.Context) error
	// ListDataDirectories returns the directories whose files a cold start evicts from the page cache.
	ListDataDirectories() []string
}

// RootReader is the part of client.Client that real-size needs of a Connection.
type RootReader interface {
	ListShards(ctx context.Context, shards ...uint32) ([]client.ShardRoot, error)
	Diff(ctx context.Context, options client.DiffOptions, handler func(client.Page) error) error
}

// Administrator is what real-size needs of a Store for expiry and faults.
type Administrator interface {
	SetRetention(ctx context.Context, retention time.Duration) error
	// CountIncompleteShards returns the number of shards that lack a current replica.
	CountIncompleteShards(ctx context.Context) (int, error)
}

// Degrader is what failover needs of a Cluster for a slow disk and for packet loss. Without it, those faults are left out.
type Degrader interface {
	SetSyncDelay(delay time.Duration)
	CanLosePackets() bool
	// LosePackets lasts until Cluster.Heal.
	LosePackets(node, lossPercent int) error
}

// GroupStore is a Store that may have consumer groups.
type GroupStore interface{ HasGroups() bool }
