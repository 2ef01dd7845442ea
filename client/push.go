package client

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/rpc"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

const (
	// maxHeartbeatDelay is how long a stream's next message may be overdue.
	maxHeartbeatDelay = 4 * monitorInterval
	// maxPushDelay is how far a node or a link that still delivers bytes may keep a stream behind.
	maxPushDelay = 5 * time.Second
	// A subscription ends after about maxSubscriptionIdleTime without a push, so that an idle cluster sends no heartbeats. One on a
	// fallback replica ends after that time in any case. A stream ends maxStreamIdleTime after its last subscription.
	maxSubscriptionIdleTime = idlePrimaryStreamTicks * monitorInterval
	maxStreamIdleTime       = idleStreamTicks * monitorInterval
	// maxPushRequestCount and maxPushRequestBytes keep a message below a node's limits.
	maxPushRequestCount = 256
	maxPushRequestBytes = messageBytes
)

var errLatePushes = apierror.New(apierror.SlowSubscriber, "pushes arrived too long after their confirmation")

// pushHub shares one PushChanges stream per node among the followers of a Client.
//
// A stream's heartbeats take the place of its shards' doorbells. A stream that is late or has failed ends its
// subscriptions, whose followers then use doorbells again, so nothing here retries. A delay of this process ends no stream unless
// the retention period requires it: the joins would add to the delay, and time out in turn.
type pushHub struct {
	cluster *cluster

	// mutex follows follower.mutex and doorbellHub.mutex, and is not held during a call of a pushReceiver. It guards
	// the streams too.
	mutex   sync.Mutex
	streams map[uint32]*pushStream
	// failedAt holds when each node's last stream failed, and probedAt when its unanswered probe was sent.
	failedAt, probedAt map[uint32]time.Duration
	// stalledAt is the last tick that was late, or at which no stream was on time. resumedAt is the last one that ended a pause of this process.
	stalledAt, resumedAt time.Time
	// checkAt is the first tick at which a stream can be late, or 0 without streams. The others touch no stream.
	checkAt atomic.Int64
	// retention is that of the last heartbeat, or 0. The topology is not refreshed when it changes.
	retention    atomic.Int64
	processDelay processDelay
}

type pushStream struct {
	nodeID        uint32
	address       string
	cancel        context.CancelFunc
	subscriptions map[uint64]*pushSubscription

	// call is nil until the stream is open. unsent waits for it, and for the goroutine that runs while isSending.
	call      grpc.ClientStream
	unsent    []*rootdiffv1.PushRequests
	isSending bool
	// unsentBytes is the size of the last of unsent.
	unsentBytes int

	// decoder saves deliverMessage an allocation.
	decoder wire.Decoder
	clock   relayClock
	// The last message was built at builtAt and arrived at receivedAt, and the next is due after heartbeatInterval. With it, the
	// pushed shards were current at confirmedAt. The first subscription of an unused stream sets all three times.
	builtAt, receivedAt, confirmedAt time.Time
	heartbeatInterval, retention     time.Duration
	// hasUnknownDelay is true from a late first message, which clock takes to be fresh, until the backlog has been read. No message
	// advances confirmedAt meanwhile.
	hasUnknownDelay bool
	// silentTickCount counts the consecutive ticks at which a message was overdue, and the socket had received nothing since the previous tick.
	silentTickCount int
	// probe is a request for an empty diff of one of the node's shards, without an ID.
	probe *rootdiffv1.PageRead
}

// pushReceiver is a follower. Its methods do not block.
type pushReceiver interface {
	// receivePushes reads the pushes of s that come next in decoder, of which there is at least one. It must not retain their bytes.
	// The consumer has lacked their changes since behindSince.
	receivePushes(s *pushSubscription, decoder *wire.Decoder, behindSince time.Duration) error
	// refreshCursors follows a reduction of the retention period.
	refreshCursors()
	// endSubscription follows the removal of s from its stream. kind is as if the node had ended each shard.
	endSubscription(s *pushSubscription, kind wire.PushKind, isNodeFault bool)
}

// pushSubscription is the shards that one follower gets from one node.
type pushSubscription struct {
	pushRoute
	id       uint64
	stream   *pushStream
	receiver pushReceiver
	// expiresAt is guarded by the hub's mutex.
	expiresAt time.Time

	// The receiver owns the remaining fields. isConfirmed is set by updateConfirmations.
	shardCount  int
	isConfirmed bool
}

// pushRoute tells a follower's subscriptions apart.
type pushRoute struct {
	nodeID uint32
	// isFallback is true on a replica that substitutes for the shard's primary one.
	isFallback bool
	slot       SlotID
}

// selectRoute returns the first replica of shard that is up, and whose stream has not failed recently. If all have, it returns the
// one that failed first.
func (h *pushHub) selectRoute(shard uint32, slot SlotID) (route pushRoute, found bool) {
	c := h.cluster
	routing, fallbackID := c.routing.Load(), c.getFallbackReplica(fallbackKey{shard, pageLane})
	replicas, primaryIndex := routing.getReplicas(shard), routing.getPushReplicaIndex(shard)
	startIndex, longestTime := primaryIndex, time.Duration(0)
	if fallbackID != 0 {
		startIndex = c.getIndexAfter(shard, fallbackID) + len(replicas) - 1
	}
	for offset := 0; offset < len(replicas) && longestTime < fallbackLifetime; offset++ {
		nodeID := replicas[(startIndex+offset)%len(replicas)]
		if node := c.getNode(nodeID); node == nil || node.probeIfDown() {
			continue
		}
		elapsed := h.getTimeSinceFailure(nodeID)
		if nodeID == fallbackID { // The shard has tried the others since.
			elapsed = fallbackLifetime
		}
		if elapsed > longestTime {
			route, longestTime = pushRoute{nodeID, nodeID != replicas[primaryIndex], slot}, elapsed
		}
	}
	return route, longestTime > 0
}

func (h *pushHub) getTimeSinceFailure(nodeID uint32) time.Duration {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if failedAt, hasFailed := h.failedAt[nodeID]; hasFailed {
		return getMonotonicTime() - failedAt + 1
	}
	return fallbackLifetime
}

// isOverdue reports whether a node owes a heartbeat or the answer to a recent probe. Its stream is then likely to end before a join succeeds.
func (h *pushHub) isOverdue(nodeID uint32) bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if probedAt, isProbed := h.probedAt[nodeID]; isProbed && getMonotonicTime()-probedAt < probeTimeout {
		return true
	}
	stream := h.streams[nodeID]
	return stream != nil && len(stream.subscriptions) > 0 && time.Since(stream.receivedAt) > stream.heartbeatInterval+maxHeartbeatDelay
}

// subscribe returns a subscription without shards, or nil if the node has no address. reader is that of its first shard.
func (h *pushHub) subscribe(route pushRoute, reader *diffReader, progressInterval time.Duration, receiver pushReceiver) *pushSubscription {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	stream, selection := h.getStream(route.nodeID), reader.selection
	if stream == nil {
		return nil
	}
	now := time.Now()
	if len(stream.subscriptions) == 0 {
		stream.builtAt, stream.receivedAt, stream.confirmedAt, stream.silentTickCount = now, now, now, 0
		h.checkAt.Store(1)
		stream.probe = &rootdiffv1.PageRead{Shard: reader.shard, From: reader.from.ToProto(), Prefixes: selection.prefixes}
	}
	s := &pushSubscription{pushRoute: route, id: h.cluster.lastRequestID.Add(1), stream: stream, receiver: receiver,
		expiresAt: now.Add(wait.AddJitter(maxSubscriptionIdleTime))}
	stream.subscriptions[s.id] = s
	request := &rootdiffv1.PushSubscription{Id: s.id, ProgressIntervalMs: uint32(progressInterval.Milliseconds()), Prefixes: selection.prefixes,
		KeysOnly: selection.keysOnly, OldValues: selection.oldValues, SlotNameHash: route.slot.NameHash, SlotNumber: route.slot.Number}
	message := h.getUnsentMessage(stream, request.SizeVT())
	message.Subscriptions = append(message.Subscriptions, request)
	return s
}

// sendShardRequest does nothing if s has been removed from its stream. Its receiver then gets endSubscription.
func (h *pushHub) sendShardRequest(s *pushSubscription, request *wire.PushShardRequest) {
	const maxShardRequestBytes = 96
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if s.stream.subscriptions[s.id] != nil {
		message := h.getUnsentMessage(s.stream, maxShardRequestBytes)
		message.ShardRequests = wire.AppendPushShardRequest(message.ShardRequests, request)
	}
}

// unsubscribe ends s without a call of its receiver, although one may be under way.
func (h *pushHub) unsubscribe(s *pushSubscription) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.cancelSubscription(s)
}

// cancelSubscription requires the mutex, as do getUnsentMessage, startSender, getStream and removeStream.
func (h *pushHub) cancelSubscription(s *pushSubscription) {
	const maxIDBytes = 10
	if s.stream.subscriptions[s.id] != nil {
		delete(s.stream.subscriptions, s.id)
		message := h.getUnsentMessage(s.stream, maxIDBytes)
		message.CancelledIds = append(message.CancelledIds, s.id)
	}
}

// getUnsentMessage returns the message to which the caller adds byteCount bytes.
func (h *pushHub) getUnsentMessage(stream *pushStream, byteCount int) *rootdiffv1.PushRequests {
	if count := len(stream.unsent); count == 0 || stream.unsentBytes >= maxPushRequestBytes || len(stream.unsent[count-1].Subscriptions) >= maxPushRequestCount {
		stream.unsent, stream.unsentBytes = append(stream.unsent, new(rootdiffv1.PushRequests)), 0
	}
	stream.unsentBytes += byteCount
	h.startSender(stream)
	return stream.unsent[len(stream.unsent)-1]
}

func (h *pushHub) startSender(stream *pushStream) {
	if stream.call != nil && !stream.isSending && len(stream.unsent) > 0 {
		stream.isSending = true
		go h.sendRequests(stream)
	}
}

// sendRequests ignores a failed send, which the receiver sees too.
func (h *pushHub) sendRequests(stream *pushStream) {
	for {
		h.mutex.Lock()
		messages := stream.unsent
		stream.unsent, stream.isSending = nil, len(messages) > 0
		h.mutex.Unlock()
		if len(messages) == 0 {
			return
		}
		for _, message := range messages {
			_ = stream.call.SendMsg(message)
		}
	}
}

func (h *pushHub) getStream(nodeID uint32) *pushStream {
	if stream := h.streams[nodeID]; stream != nil {
		return stream
	}
	address, isKnown := h.cluster.routing.Load().findAddress(nodeID)
	if !isKnown {
		return nil
	}
	connection, err := h.cluster.client.getConnection(address)
	if err != nil {
		return nil
	}
	if h.streams == nil {
		h.streams, h.failedAt, h.probedAt = map[uint32]*pushStream{}, map[uint32]time.Duration{}, map[uint32]time.Duration{}
	}
	ctx, cancel := context.WithCancel(rpc.WithNodeID(h.cluster.lifetime, nodeID))
	stream := &pushStream{nodeID: nodeID, address: address, cancel: cancel, subscriptions: map[uint64]*pushSubscription{}, heartbeatInterval: wire.MinPushHeartbeatInterval,
		retention: h.getRetention()}
	h.streams[nodeID] = stream
	go h.runStream(ctx, stream, connection)
	return stream
}

// removeStream returns the subscriptions of a stream that has failed or is late. Unless isNodeFault, they may join the same node again.
func (h *pushHub) removeStream(stream *pushStream, isNodeFault bool) map[uint64]*pushSubscription {
	stream.cancel()
	ended := stream.subscriptions
	stream.subscriptions = nil
	if h.streams[stream.nodeID] == stream {
		delete(h.streams, stream.nodeID)
		if isNodeFault {
			h.failedAt[stream.nodeID] = getMonotonicTime()
		}
	}
	return ended
}

// runStream ends the subscriptions of stream once it fails. If the cause persists, the pages that replace them report it.
func (h *pushHub) runStream(ctx context.Context, stream *pushStream, connection *grpc.ClientConn) {
	call, err := rootdiffv1.NewPushClient(connection).PushChanges(ctx)
	if err == nil {
		h.mutex.Lock()
		stream.call = call
		h.startSender(stream)
		h.mutex.Unlock()
		err = rpc.ReceiveEach(call, func(message []byte) error { return h.deliverMessage(stream, message) })
	}
	isNodeFault := apierror.Convert(err).Code == apierror.Unavailable
	h.mutex.Lock()
	ended := h.removeStream(stream, isNodeFault)
	h.mutex.Unlock()
	for _, s := range ended {
		s.receiver.endSubscription(s, getStreamEndKind(err), isNodeFault)
	}
}

// getStreamEndKind lets the shards join again only if that would not repeat err. A stream that its node has ended as slow had
// megabytes unsent, which a join would send again.
func getStreamEndKind(err error) wire.PushKind {
	if apierror.Convert(err).Code == apierror.Unavailable || err == error(errLatePushes) { //nolint:errorlint // errors.Is compares only the codes.
		return wire.PushUnavailable
	}
	return wire.PushRefused
}

func (h *pushHub) getRetention() time.Duration {
	retention := h.cluster.routing.Load().retention
	return min(cmp.Or(time.Duration(h.retention.Load()), retention), retention)
}

// isTooOld reports whether a root that was current at confirmedAt may have less than the retention period left, as after a pause of the
// process. A stream that is merely late lists its shards as stale, and is kept: ending it would add to an overload.
func (h *pushHub) isTooOld(confirmedAt, now time.Time) bool {
	return getConfirmationAge(confirmedAt, now) > wire.GetMaxPushAge(h.getRetention())
}

// wasSuspendedSince reports whether the monotonic clock has stopped, which relayClock would take for a message without delay.
func wasSuspendedSince(builtAt, now time.Time) bool {
	return getConfirmationAge(builtAt, now)-now.Sub(builtAt) > maxPushDelay
}

// isBacklogged reports whether further messages may have waited behind the one that arrives now, and was built builtAfter the previous one.
func (h *pushHub) isBacklogged(stream *pushStream, builtAfter time.Duration, now time.Time) bool {
	return now.Sub(stream.receivedAt) < builtAfter/2 || h.hasUnreadBytes(stream)
}

func (h *pushHub) hasUnreadBytes(stream *pushStream) bool {
	return rpc.HasUnreadBytes(h.cluster.client.pool.GetSocket(stream.address))
}

func (h *pushHub) deliverMessage(stream *pushStream, encoded []byte) error {
	var message rootdiffv1.Pushes
	if err := message.UnmarshalVTUnsafe(encoded); err != nil {
		return err
	}
	decoder := &stream.decoder
	*decoder = wire.NewDecoder(message.Pushes)
	defer func() { *decoder = wire.Decoder{} }()
	heartbeat, now, previousClock := decoder.ReadPushHeartbeat(), time.Now(), stream.clock.reading
	stream.clock.recordFrame(heartbeat.Clock, now)
	confirmedAt := stream.clock.builtAt.Add(-heartbeat.ConfirmationAge)
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if len(stream.subscriptions) > 0 &&
		(h.isTooOld(stream.builtAt, now) || wasSuspendedSince(stream.builtAt, now) || h.isTooOld(stream.clock.builtAt.Add(-heartbeat.PushAge), now)) {
		return errLatePushes
	}
	if previousClock == 0 {
		stream.hasUnknownDelay = now.Sub(stream.builtAt) > maxPushDelay
	} else if stream.hasUnknownDelay {
		stream.hasUnknownDelay = h.isBacklogged(stream, heartbeat.Clock-previousClock, now)
	}
	if stream.hasUnknownDelay {
		confirmedAt = stream.confirmedAt
	}
	behindSince := stream.clock.builtAt
	if isConfirmationExpired(stream.confirmedAt, now) { // The shards stay stale until the handler has the changes of the gap.
		behindSince = stream.confirmedAt
	}
	if heartbeat.Retention != stream.retention && heartbeat.Retention > 0 {
		h.adoptRetention(stream, heartbeat.Retention)
	}
	for decoder.Len() > 0 {
		s := stream.subscriptions[peekSubscriptionID(*decoder)]
		if s == nil {
			decoder.ReadPush(new(wire.Push))
			continue
		}
		if !s.isFallback {
			s.expiresAt = now.Add(maxSubscriptionIdleTime)
		}
		h.mutex.Unlock()
		err := s.receiver.receivePushes(s, decoder, behindSince.Sub(processStart))
		h.mutex.Lock()
		if err != nil {
			return err
		}
	}
	if decoder.Err() == nil {
		stream.builtAt, stream.receivedAt, stream.confirmedAt, stream.heartbeatInterval = stream.clock.builtAt, now, confirmedAt, heartbeat.Interval
		stream.silentTickCount = 0
	}
	return decoder.Err()
}

// adoptRetention requires the mutex, and releases it for the receivers.
func (h *pushHub) adoptRetention(stream *pushStream, retention time.Duration) {
	h.retention.Store(int64(retention))
	isLowered, subscriptions := retention < stream.retention, slices.Collect(maps.Values(stream.subscriptions))
	stream.retention = retention
	h.mutex.Unlock()
	defer h.mutex.Lock()
	for index := 0; index < len(subscriptions) && isLowered; index++ {
		subscriptions[index].receiver.refreshCursors()
	}
}

func peekSubscriptionID(decoder wire.Decoder) uint64 { return decoder.ReadUvarint() }

func (h *pushHub) getConfirmedTime(s *pushSubscription) time.Time {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return s.stream.confirmedAt
}

// updateConfirmations sets isConfirmed of each of subscriptions, whose receiver is the caller.
func (h *pushHub) updateConfirmations(subscriptions map[pushRoute]*pushSubscription) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	now := time.Now()
	for _, s := range subscriptions {
		s.isConfirmed = !isConfirmationExpired(s.stream.confirmedAt, now)
	}
}

// countSilentTick updates silentTickCount. The ticks of a process that is short of CPU are all late, but its streams can read between them.
func (h *pushHub) countSilentTick(stream *pushStream, tickDelay time.Duration, now time.Time) {
	if now.Sub(stream.receivedAt) <= stream.heartbeatInterval || h.hasUnreadBytes(stream) ||
		rpc.HasReceivedWithin(h.cluster.client.pool.GetSocket(stream.address), monitorInterval+tickDelay) {
		stream.silentTickCount = 0
	} else {
		stream.silentTickCount++
	}
}

// isSilent reports whether a message is overdue because of the node or the network. If this process is the cause, or all nodes have
// stalled, another node would do no better. A pause of this process counts as one tick at most, and the other excuses end with the stream's confirmation.
func (h *pushHub) isSilent(stream *pushStream, now time.Time) bool {
	runningTime := max(now.Sub(h.resumedAt), time.Duration(stream.silentTickCount)*monitorInterval)
	delay := min(now.Sub(stream.receivedAt)-stream.heartbeatInterval, runningTime)
	if delay <= maxHeartbeatDelay || now.Sub(h.stalledAt) <= maxHeartbeatDelay && !isConfirmationExpired(stream.receivedAt, now) {
		return false
	}
	socket := h.cluster.client.pool.GetSocket(stream.address)
	return !rpc.HasUnreadBytes(socket) && delay > rpc.GetMinTimeout(socket) && !h.isReceiving(stream)
}

// isReceiving reports whether bytes keep arriving from the node of stream. On a slow link a
// message takes longer than maxHeartbeatDelay, and heartbeats queue behind it. exchange.handleTick has the same exception.
func (h *pushHub) isReceiving(stream *pushStream) bool {
	socket := h.cluster.client.pool.GetSocket(stream.address)
	return rpc.HasReceivedWithin(socket, max(maxHeartbeatDelay, rpc.GetMinTimeout(socket)))
}

// isDelayedByLink reports whether stream is receiving, and this process has kept up with it since its last message was built.
func (h *pushHub) isDelayedByLink(stream *pushStream) bool {
	return h.resumedAt.Before(stream.builtAt) && h.isReceiving(stream) && !h.hasUnreadBytes(stream)
}

// isLate reports whether stream is too old, or has been behind for maxPushDelay in which this process has kept up with it.
func (h *pushHub) isLate(stream *pushStream, now time.Time) bool {
	return h.isTooOld(stream.builtAt, now) || wasSuspendedSince(stream.builtAt, now) ||
		min(now.Sub(stream.builtAt), now.Sub(h.resumedAt)) > maxPushDelay && !h.hasUnreadBytes(stream)
}

// areAllStreamsOverdue is false unless several have subscriptions.
func (h *pushHub) areAllStreamsOverdue(now time.Time) bool {
	overdueCount := 0
	for _, stream := range h.streams {
		if len(stream.subscriptions) == 0 {
			continue
		}
		if now.Sub(stream.receivedAt) <= stream.heartbeatInterval {
			return false
		}
		overdueCount++
	}
	return overdueCount > 1
}

// handleTick ends the streams and subscriptions that are late or unused, and reports whether there are streams.
func (h *pushHub) handleTick(tickDelay time.Duration) bool {
	h.processDelay.recordTick(tickDelay)
	if checkAt := time.Duration(h.checkAt.Load()); checkAt == 0 || getMonotonicTime() < checkAt {
		return checkAt != 0
	}
	var actions []func()
	h.mutex.Lock()
	now, nextDelay := time.Now(), maxStreamIdleTime
	if tickDelay > maxHeartbeatDelay {
		h.resumedAt = now
	} else if tickDelay > maxTickDelay || h.areAllStreamsOverdue(now) {
		h.stalledAt = now
	}
	for nodeID, stream := range h.streams {
		if len(stream.subscriptions) == 0 {
			if now.Sub(stream.receivedAt) >= maxStreamIdleTime {
				stream.cancel()
				delete(h.streams, nodeID)
			}
			continue
		}
		h.countSilentTick(stream, tickDelay, now)
		if isSilent := h.isSilent(stream, now); isSilent || h.isLate(stream, now) {
			kind := wire.PushUnavailable
			if isSilent {
				h.probedAt[nodeID] = getMonotonicTime()
				actions = append(actions, func() { h.probeNode(nodeID, stream.probe) })
			} else if h.isDelayedByLink(stream) { // Another join would be as late, whereas a page has no age limit.
				kind = wire.PushRefused
			}
			for _, s := range h.removeStream(stream, isSilent) {
				actions = append(actions, func() { s.receiver.endSubscription(s, kind, isSilent) })
			}
		}
		for _, s := range stream.subscriptions {
			if now.After(s.expiresAt) {
				h.cancelSubscription(s)
				actions = append(actions, func() { s.receiver.endSubscription(s, wire.PushUnavailable, false) })
			}
		}
		nextDelay = min(nextDelay, stream.builtAt.Sub(now)+stream.heartbeatInterval+maxHeartbeatDelay)
	}
	hasStreams := len(h.streams) > 0
	if h.checkAt.Store(0); hasStreams {
		h.checkAt.Store(int64(max(getMonotonicTime()+nextDelay, 1)))
	}
	h.mutex.Unlock()
	for _, action := range actions {
		action()
	}
	return hasStreams
}

// probeNode requests an empty diff from a node whose stream was late, so that the page stream detects a
// partition while it lasts. The connection would otherwise stay open with unacknowledged bytes, and TCP's
// retransmission backoff would stall the first pages after healing.
func (h *pushHub) probeNode(nodeID uint32, probe *rootdiffv1.PageRead) {
	node := h.cluster.getNode(nodeID)
	if node == nil {
		return
	}
	stream, err := node.getExchange(pageLane)
	if err != nil {
		return
	}
	ctx, cancel := context.WithCancel(h.cluster.lifetime)
	cancel() // The call is not retried.
	call := h.cluster.newRead(ctx, probe.Shard, pagesField)
	probe.Id, probe.To = call.id, probe.From
	call.onDone = func() {
		h.mutex.Lock()
		defer h.mutex.Unlock()
		delete(h.probedAt, nodeID)
	}
	call.setRequest(probe)
	_ = stream.enqueue(nil, call) // A stream that has failed needs no probe.
}

// avoidPageReplica makes the next pages and pushes of shard come from the replica after nodeID. It never prefers nodeID itself, which
// may have lost the shard.
func (c *cluster) avoidPageReplica(shard, nodeID uint32) {
	replicas := c.routing.Load().getReplicas(shard)
	if len(replicas) > 1 {
		c.setFallbackReplica(fallbackKey{shard, pageLane}, replicas[c.getIndexAfter(shard, nodeID)%len(replicas)])
	}
}
