package doorbell

import (
	"cmp"
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/node/admission"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/peerpb"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/rpc"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

var errClosed = apierror.New(apierror.Unavailable, "the relay is closed")

// ReplicaStatus describes a local replica.
type ReplicaStatus struct {
	IsLeader bool
	// ConfirmedAt is the latest time at which the replica's state is known to have been current, or
	// the zero time.
	ConfirmedAt time.Time
}

// Config configures a Relay.
type Config struct {
	NodeID uint32
	Slots  *Slots
	// GetTopology returns nil until the shard map exists. It must not block.
	GetTopology func() *rootdiffv1.Topology
	// GetRetention must not block.
	GetRetention func() wire.RetentionPolicy
	// GetReplicaStatus returns false unless the node has a serving replica of shard. It must not block.
	GetReplicaStatus func(shard uint32) (status ReplicaStatus, hosted bool)
	// Pool must not be shared, because the relay closes the connection of every feed that ends.
	Pool *rpc.Pool
	// Admission sets the tick. It may be nil.
	Admission *admission.Controller
	Logger    *slog.Logger
}

// Stats is a snapshot of a Relay's gauges and counters.
type Stats struct {
	SubscriberCount, StaleShardCount int
	// InboundFeedCount includes the node's own feed. OutboundFeedCount counts remote relays.
	InboundFeedCount, OutboundFeedCount                             int
	FramesSent, FramesEncoded, BytesSent, SlowSubscriberDisconnects uint64
	TickInterval                                                    time.Duration
}

// Relay serves a node's watch streams, and feeds the node's roots to other relays.
type Relay struct {
	config            Config
	clockOrigin       time.Time
	ctx               context.Context
	cancel            context.CancelFunc
	goroutines        sync.WaitGroup
	wake              signal
	outboundFeedCount atomic.Int64

	// mutex guards the remaining fields. It is never held during I/O, and the commit path never takes it.
	mutex      sync.Mutex
	table      rootTable
	selections map[string]*selection
	cohorts    []*cohort
	// visit numbers the cohort visits. The table does not change during one.
	visit          uint64
	doorbellBuffer []byte
	feeds          map[feedKey]*feed
	// relayIDs are the relays among which the table's entries were last divided.
	relayIDs, shardBuffer []uint32
	keyBuffer             []feedKey
	// sourceCount is the number of nodes whose roots the relay gets, directly or not.
	sourceCount int
	// frameDelay is a moving average of the time from sending a feed's frame to applying it.
	frameDelay time.Duration
	intervals  feedIntervals
	plannedAt  time.Time
	// silenceTick numbers the last rpc.SilenceTick that the feeds have counted.
	silenceTick int64
	stats       Stats
}

// NewRelay returns a Relay, which stays idle until it has a subscriber.
func NewRelay(config Config) *Relay {
	config.Logger = cmp.Or(config.Logger, slog.Default())
	r := &Relay{config: config, clockOrigin: time.Now(), wake: newSignal(), selections: map[string]*selection{}, feeds: map[feedKey]*feed{}}
	r.ctx, r.cancel = context.WithCancel(context.Background())
	r.goroutines.Go(r.runDispatcher)
	return r
}

// RegisterPeerService registers the service from which other relays get this node's roots.
func (r *Relay) RegisterPeerService(server grpc.ServiceRegistrar) {
	peerpb.RegisterRootFeedServer(server, feedServer{relay: r})
}

// Close ends every watch stream and feed.
func (r *Relay) Close() {
	r.cancel()
	r.goroutines.Wait()
}

// Stats returns the current gauges and counters.
func (r *Relay) Stats() Stats {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	stats, now := r.stats, time.Now()
	stats.InboundFeedCount, stats.OutboundFeedCount = len(r.feeds), int(r.outboundFeedCount.Load())
	stats.TickInterval = r.getTickInterval()
	for index := range r.table.entries {
		if r.table.entries[index].isStale(now) {
			stats.StaleShardCount++
		}
	}
	return stats
}
