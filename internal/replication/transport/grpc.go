package transport

import (
	"cmp"
	"context"
	"log/slog"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/peerpb"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/rpc"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

const protocolVersion = wire.LatestFormatVersion

// Config configures NewGRPC. NodeID, ClusterID and Resolve are required.
type Config struct {
	NodeID NodeID
	// ClusterID must be equal at both ends of a connection.
	ClusterID string
	// Resolve returns a node's host:port. It is called for each connection attempt, and periodically: a connection to a former address is replaced.
	Resolve func(NodeID) (address string, ok bool)
	// DialOptions, such as credentials, follow rpc.NewDialOptions.
	DialOptions []grpc.DialOption
	// Dial opens a connection. The default is TCP.
	Dial rpc.Dialer
	// DialLimiter spaces the redials of all links. The default is one of the transport's own.
	DialLimiter *rpc.DialLimiter
	Logger      *slog.Logger

	// IdleTimeout closes a connection that carries nothing. The default is 1 minute.
	IdleTimeout time.Duration
	// SnapshotStallTimeout fails a snapshot that makes no progress. The default is 15 s.
	SnapshotStallTimeout time.Duration
}

// Stats holds counters since NewGRPC, and one gauge.
type Stats struct {
	SentMessages      uint64
	SentBatches       uint64
	SentBytes         uint64
	DroppedMessages   uint64 // refused by Send, or discarded from a queue
	ReceivedMessages  uint64
	SentSnapshotBytes uint64
	OpenedStreams     uint64
	StalledStreams    uint64 // acknowledgement timeouts, including false alarms
	ActiveLinks       int    // gauge: connected or dialling
}

type counters struct {
	sentMessages, sentBatches, sentBytes, droppedMessages              atomic.Uint64
	receivedMessages, sentSnapshotBytes, openedStreams, stalledStreams atomic.Uint64
	activeLinks                                                        atomic.Int64
}

// GRPC is the Transport between real nodes.
type GRPC struct {
	config       Config
	processID    uint64
	streamNumber atomic.Uint64
	counters     counters
	// These are the functions of package rpc, except in tests without a kernel.
	getUnacknowledgedTime func(net.Conn) time.Duration
	isDelivering          func(net.Conn) bool

	// lifetime is cancelled by Close.
	lifetime context.Context
	cancel   context.CancelFunc
	// tasks counts everything that may call the handler.
	tasks sync.WaitGroup

	// mutex guards handler and peers, and orders additions to tasks before Close.
	mutex   sync.RWMutex
	handler Handler
	peers   map[NodeID]*peer
}

var _ Transport = (*GRPC)(nil)

// peer is created on first contact. While unused it has no goroutine or buffer.
type peer struct {
	links   [classCount]link
	inbound [classCount]inboundOrder
}

// NewGRPC returns a transport. It refuses incoming traffic until Start.
func NewGRPC(config Config) *GRPC {
	config.Logger = cmp.Or(config.Logger, slog.Default())
	config.IdleTimeout = cmp.Or(config.IdleTimeout, time.Minute)
	config.SnapshotStallTimeout = cmp.Or(config.SnapshotStallTimeout, 15*time.Second)
	config.DialLimiter = cmp.Or(config.DialLimiter, &rpc.DialLimiter{})
	if config.Dial == nil {
		config.Dial = rpc.NewDialer(nil)
	}
	t := &GRPC{config: config, processID: rand.Uint64(), peers: map[NodeID]*peer{}, getUnacknowledgedTime: rpc.GetUnacknowledgedTime, isDelivering: rpc.IsDelivering}
	t.lifetime, t.cancel = context.WithCancel(context.Background())
	return t
}

// Register adds the Transport service to a server that uses rpc.NewServerOptions.
func (t *GRPC) Register(server grpc.ServiceRegistrar) {
	peerpb.RegisterTransportServer(server, &service{transport: t})
}

// Start implements Transport.
func (t *GRPC) Start(handler Handler) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.handler = handler
}

// Close ends all streams in both directions, discards queued messages, and waits
// for running Handler methods. It must not be called from one.
func (t *GRPC) Close() {
	t.mutex.Lock()
	t.cancel()
	t.mutex.Unlock()
	t.tasks.Wait()
}

// beginTask reports whether the transport is started and not closed. If so,
// t.handler is readable, and the caller must call t.tasks.Done.
func (t *GRPC) beginTask() bool {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	if t.handler == nil || t.lifetime.Err() != nil {
		return false
	}
	t.tasks.Add(1)
	return true
}

// deriveContext returns a context that ends with parent or with the transport.
func (t *GRPC) deriveContext(parent context.Context) (context.Context, context.CancelCauseFunc) {
	return wait.BindContext(parent, t.lifetime, func() error { return ErrClosed })
}

func (t *GRPC) getPeer(id NodeID) *peer {
	t.mutex.RLock()
	existing := t.peers[id]
	t.mutex.RUnlock()
	if existing != nil {
		return existing
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.peers[id] == nil {
		created := &peer{}
		for class := range classCount {
			created.links[class] = link{transport: t, peerID: id, class: class, redialSignal: make(chan struct{}, 1), suspectSignal: make(chan struct{}, 1)}
		}
		t.peers[id] = created
	}
	return t.peers[id]
}

// Send implements Transport.
func (t *GRPC) Send(to NodeID, class Class, message []byte) bool {
	queued := t.getPeer(to).links[class].sendMessage(message)
	if !queued {
		t.counters.droppedMessages.Add(1)
	}
	return queued
}

func (t *GRPC) buildHello(to NodeID) *peerpb.TransportHello {
	return &peerpb.TransportHello{ProtocolVersion: protocolVersion, ClusterId: t.config.ClusterID, FromNodeId: t.config.NodeID, ToNodeId: to}
}

// Stats returns the current counters.
func (t *GRPC) Stats() Stats {
	return Stats{
		SentMessages:      t.counters.sentMessages.Load(),
		SentBatches:       t.counters.sentBatches.Load(),
		SentBytes:         t.counters.sentBytes.Load(),
		DroppedMessages:   t.counters.droppedMessages.Load(),
		ReceivedMessages:  t.counters.receivedMessages.Load(),
		SentSnapshotBytes: t.counters.sentSnapshotBytes.Load(),
		OpenedStreams:     t.counters.openedStreams.Load(),
		StalledStreams:    t.counters.stalledStreams.Load(),
		ActiveLinks:       int(t.counters.activeLinks.Load()),
	}
}
