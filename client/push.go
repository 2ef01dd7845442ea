package client

import (
	"context"
	"sync"
	"time"

	"google.golang.org/grpc"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/rpc"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

const (
	// pushTimeoutTicks is how long a subscription may stay behind a doorbell: 400 to 500 ms, which exceeds a
	// node's longest tick and wire.MaxEmptyPushDelay.
	pushTimeoutTicks = 4
	// maxPushRequestCount and maxPushRequestBytes keep a message below a node's limits.
	maxPushRequestCount = 256
	maxPushRequestBytes = messageBytes
)

// pushHub shares one PushChanges stream per node among the followers of a Client.
//
// A stream has no heartbeats, since the doorbells tell what it owes: a subscription ends if it stays behind
// them, or if they stop. After any end the follower reads pages, so nothing here retries.
type pushHub struct {
	cluster *cluster

	// mutex follows follower.mutex and doorbellHub.mutex, and is not held during a call of receive. It guards
	// the streams and subscriptions too.
	mutex   sync.Mutex
	streams map[uint32]*pushStream
	// failedAt holds when each node's last stream failed, as that of a node without PushChanges does at once.
	failedAt map[uint32]time.Duration
}

type pushStream struct {
	nodeID        uint32
	cancel        context.CancelFunc
	wake          chan struct{}
	subscriptions map[uint64]*pushSubscription
	// unsentRequests and unsentIDs wait for the sender.
	unsentRequests []*rootdiffv1.PushSubscription
	unsentIDs      []uint64
	idleTickCount  int
}

type pushSubscription struct {
	id     uint64
	shard  uint32
	stream *pushStream
	// receive gets consecutive pushes, and then at most one end. It must not block or retain the changes. Only
	// the end can overlap with another call.
	receive func(*pushSubscription, wire.Push)
	// isFallback is true on a replica that substitutes for the shard's primary one.
	isFallback bool
	prefixes   [][]byte

	// root is the target of the last push. awaited is a doorbell that it has been behind for lateTickCount ticks.
	root          wire.Root
	awaited       wire.Position
	lateTickCount int
	// ageTickCount counts from the last push, or on a fallback replica from the start.
	ageTickCount int
	// checkedAt is the time of the start or of the last tick. It stops advancing once it has expired, as in a pause of the
	// process, since the pushes that were buffered meanwhile may lead to roots that have expired and that no hold covers.
	checkedAt time.Time
}

// subscribe asks nodeID for the diffs of a shard after from. It returns nil if that node has recently failed.
func (h *pushHub) subscribe(nodeID uint32, isFallback bool, reader *diffReader, receive func(*pushSubscription, wire.Push)) *pushSubscription {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	stream := h.getStream(nodeID)
	if stream == nil {
		return nil
	}
	s := &pushSubscription{id: h.cluster.lastRequestID.Add(1), shard: reader.shard, stream: stream, receive: receive, isFallback: isFallback,
		prefixes: reader.selection.prefixes, root: reader.from, checkedAt: time.Now()}
	stream.subscriptions[s.id] = s
	stream.unsentRequests = append(stream.unsentRequests, &rootdiffv1.PushSubscription{Id: s.id, Shard: s.shard, From: reader.from.ToProto(),
		Prefixes: reader.selection.prefixes, KeysOnly: reader.selection.keysOnly, OldValues: reader.selection.oldValues,
		SlotNameHash: reader.slot.NameHash, SlotNumber: reader.slot.Number})
	wait.Notify(stream.wake)
	return s
}

// unsubscribe ends s without a call of receive, although one may be under way.
func (h *pushHub) unsubscribe(s *pushSubscription) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	s.cancelLocked()
}

func (s *pushSubscription) cancelLocked() {
	if stream := s.stream; stream.subscriptions[s.id] != nil {
		delete(stream.subscriptions, s.id)
		stream.unsentIDs = append(stream.unsentIDs, s.id)
		wait.Notify(stream.wake)
	}
}

func (h *pushHub) getStream(nodeID uint32) *pushStream {
	if stream := h.streams[nodeID]; stream != nil {
		return stream
	}
	failedAt, hasFailed := h.failedAt[nodeID]
	address, isKnown := h.cluster.routing.Load().findAddress(nodeID)
	if !isKnown || hasFailed && getMonotonicTime()-failedAt < fallbackLifetime {
		return nil
	}
	connection, err := h.cluster.client.getConnection(address)
	if err != nil {
		return nil
	}
	if h.streams == nil {
		h.streams, h.failedAt = map[uint32]*pushStream{}, map[uint32]time.Duration{}
	}
	ctx, cancel := context.WithCancel(h.cluster.lifetime)
	stream := &pushStream{nodeID: nodeID, cancel: cancel, wake: make(chan struct{}, 1), subscriptions: map[uint64]*pushSubscription{}}
	h.streams[nodeID] = stream
	go h.runStream(ctx, stream, connection)
	return stream
}

// runStream ends the subscriptions of stream once it fails. The pages that replace them report the reason.
func (h *pushHub) runStream(ctx context.Context, stream *pushStream, connection *grpc.ClientConn) {
	call, err := rootdiffv1.NewPushClient(connection).PushChanges(ctx)
	if err == nil {
		go h.sendRequests(ctx, stream, call)
	}
	var message rpc.Borrowed
	for err == nil {
		err = call.RecvMsg(&message)
		if err == nil {
			err = h.deliverPushes(stream, message.Data)
		}
		message.Release()
	}
	stream.cancel()
	h.mutex.Lock()
	ended := stream.subscriptions
	stream.subscriptions = nil
	if h.streams[stream.nodeID] == stream {
		delete(h.streams, stream.nodeID)
		h.failedAt[stream.nodeID] = getMonotonicTime()
	}
	h.mutex.Unlock()
	for _, s := range ended {
		s.receive(s, wire.Push{IsEnd: true})
	}
}

// sendRequests returns after a failed send, which the receiver sees too.
func (h *pushHub) sendRequests(ctx context.Context, stream *pushStream, call grpc.ClientStream) {
	for {
		select {
		case <-stream.wake:
		case <-ctx.Done():
			return
		}
		h.mutex.Lock()
		requests, cancelledIDs := stream.unsentRequests, stream.unsentIDs
		stream.unsentRequests, stream.unsentIDs = nil, nil
		h.mutex.Unlock()
		for len(requests) > 0 || len(cancelledIDs) > 0 {
			message, byteCount := new(rootdiffv1.PushRequests), 0
			for len(requests) > 0 && byteCount < maxPushRequestBytes && len(message.Subscriptions) < maxPushRequestCount {
				byteCount += requests[0].SizeVT()
				message.Subscriptions, requests = append(message.Subscriptions, requests[0]), requests[1:]
			}
			if len(requests) == 0 {
				message.CancelledIds, cancelledIDs = cancelledIDs, nil
			}
			if call.SendMsg(message) != nil {
				return
			}
		}
	}
}

func (h *pushHub) deliverPushes(stream *pushStream, encoded []byte) error {
	var message rootdiffv1.Pushes
	if err := message.UnmarshalVTUnsafe(encoded); err != nil {
		return err
	}
	receivedAt := time.Now()
	for decoder := wire.NewDecoder(message.Pushes); decoder.Len() > 0; {
		push := decoder.ReadPush()
		if err := decoder.Err(); err != nil {
			return err
		}
		s, err := h.recordPush(stream, &push, receivedAt)
		if err != nil {
			return err
		}
		if s != nil {
			s.receive(s, push)
		}
	}
	return nil
}

// recordPush returns the subscription of push, or nil if that was cancelled. It replaces a push of unknown age with an end.
func (h *pushHub) recordPush(stream *pushStream, push *wire.Push, receivedAt time.Time) (*pushSubscription, error) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	s := stream.subscriptions[push.SubscriptionID]
	switch {
	case s == nil:
	case push.IsEnd:
		delete(stream.subscriptions, s.id)
	case push.FromGeneration != s.root.Generation || push.To.Compare(s.root.Position) <= 0:
		return nil, wire.ErrMalformed
	case isConfirmationExpired(s.checkedAt, receivedAt):
		s.cancelLocked()
		*push = wire.Push{IsEnd: true}
	default:
		s.root = push.To
		if !s.isFallback {
			s.ageTickCount = 0
		}
	}
	return s, nil
}

// handleTick ends the subscriptions that are late, stale or unused, and reports whether there are streams.
func (h *pushHub) handleTick(isLate bool) bool {
	var ended, timedOut, probed []*pushSubscription
	doorbells := &h.cluster.hub
	doorbells.mutex.RLock()
	h.mutex.Lock()
	now := time.Now()
	for nodeID, stream := range h.streams {
		earlierCount := len(probed)
		for _, s := range stream.subscriptions {
			if !isConfirmationExpired(s.checkedAt, now) {
				s.checkedAt = now
			}
			isTimedOut, isExpired := s.countTick(doorbells.roots[s.shard].Position, isLate)
			if isTimedOut {
				timedOut = append(timedOut, s)
			}
			isSuspect := isTimedOut || !doorbells.confirmed.hasShard(s.shard)
			if isSuspect && len(probed) == earlierCount {
				probed = append(probed, s)
			}
			if isSuspect || isExpired {
				s.cancelLocked()
				ended = append(ended, s)
			}
		}
		stream.idleTickCount++
		if len(stream.subscriptions) > 0 {
			stream.idleTickCount = 0
		} else if stream.idleTickCount >= idleStreamTicks {
			stream.cancel()
			delete(h.streams, nodeID)
		}
	}
	hasStreams := len(h.streams) > 0
	h.mutex.Unlock()
	doorbells.mutex.RUnlock()
	for _, s := range probed {
		h.probeNode(s)
	}
	for _, s := range timedOut {
		h.cluster.avoidPageReplica(s.shard, s.stream.nodeID)
	}
	for _, s := range ended {
		s.receive(s, wire.Push{IsEnd: true})
	}
	return hasStreams
}

// probeNode requests an empty diff from the node of s, which has ended, so that the page stream detects a
// partition while it lasts. The connection would otherwise stay open with unacknowledged bytes, and TCP's
// retransmission backoff would stall the first pages after healing.
func (h *pushHub) probeNode(s *pushSubscription) {
	node := h.cluster.getNode(s.stream.nodeID)
	if node == nil {
		return
	}
	stream, err := node.getExchange(pageLane)
	if err != nil {
		return
	}
	ctx, cancel := context.WithCancel(h.cluster.lifetime)
	cancel() // The call is not retried.
	call := h.cluster.newRead(ctx, s.shard, pagesField)
	call.setRequest(&rootdiffv1.PageRead{Id: call.id, Shard: s.shard, From: s.root.ToProto(), To: s.root.ToProto(), Prefixes: s.prefixes})
	_ = stream.enqueue(nil, call) // A stream that has failed needs no probe.
}

// countTick compares s with the latest doorbell. After a late tick, pushes may be waiting for a goroutine that
// has not run yet, so such a tick decides only at twice the limit.
func (s *pushSubscription) countTick(latest wire.Position, isLate bool) (isTimedOut, isExpired bool) {
	s.ageTickCount++
	s.lateTickCount++
	if s.root.Compare(s.awaited) >= 0 {
		s.awaited, s.lateTickCount = latest, 0
	}
	isTimedOut = s.lateTickCount >= 2*pushTimeoutTicks || s.lateTickCount >= pushTimeoutTicks && !isLate
	return isTimedOut, s.ageTickCount >= idlePrimaryStreamTicks || s.isFallback && s.ageTickCount >= int(fallbackLifetime/monitorInterval)
}

// avoidPageReplica makes the next pages of shard come from the replica after nodeID.
func (c *cluster) avoidPageReplica(shard, nodeID uint32) {
	replicas := c.routing.Load().getReplicas(shard)
	if len(replicas) > 0 {
		c.setFallbackReplica(fallbackKey{shard, pageLane}, replicas[c.getIndexAfter(shard, nodeID)%len(replicas)])
	}
}
