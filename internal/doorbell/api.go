// Package doorbell delivers each shard's latest root to subscribers.
package doorbell

import (
	"log/slog"
	"time"

	"google.golang.org/grpc"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/rpc"
	"github.com/fourwinds-freight/rootdiff/internal/wire"
)

// Slots holds the latest root of each local replica.
type Slots struct{}

// NewSlots returns empty slots. wire.MaxShardCount is a valid shardCount before the topology is known.
func NewSlots(shardCount uint32) *Slots { return &Slots{} }

// Publish overwrites a shard's slot. Call it also when a replica opens.
func (s *Slots) Publish(shard uint32, root wire.Root, minimumDepth uint8) {}

// Clear empties a shard's slot.
func (s *Slots) Clear(shard uint32) {}

// ReplicaStatus describes a local replica.
type ReplicaStatus struct {
	IsLeader    bool
	Leader      uint32
	ConfirmedAt time.Time
}

// Config configures a Relay.
type Config struct {
	NodeID           uint32
	Slots            *Slots
	GetTopology      func() *rootdiffv1.Topology
	GetReplicaStatus func(shard uint32) (status ReplicaStatus, hosted bool)
	Pool             *rpc.Pool
	Logger           *slog.Logger
}

// Stats is a snapshot of a Relay's counters.
type Stats struct {
	SubscriberCount, StaleShardCount, InboundFeedCount, OutboundFeedCount int
	FramesSent, FramesEncoded, BytesSent, SlowSubscriberDisconnects       uint64
	TickInterval                                                          time.Duration
}

// Relay serves watch streams and feeds.
type Relay struct{}

// NewRelay returns an idle Relay.
func NewRelay(config Config) *Relay { return &Relay{} }

// ServeWatch serves one subscriber.
func (r *Relay) ServeWatch(request *rootdiffv1.WatchFramesRequest, stream grpc.ServerStream) error {
	return nil
}

// RegisterPeerService registers the feed service.
func (r *Relay) RegisterPeerService(server grpc.ServiceRegistrar) {}

// Close ends every stream.
func (r *Relay) Close() {}

// Stats returns the counters.
func (r *Relay) Stats() Stats { return Stats{} }
