package push

import (
	"bytes"
	"cmp"
	"context"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
	"github.com/fourwinds-freight/rootdiff/internal/node/admission"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/keyspace"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/rpc"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/internal/security/auth"
)

const (
	// maxQueuedBytes bounds the changes of one message.
	maxQueuedBytes = 4 << 20
	// maxSubscriptionBytes bounds the subscriptions of a stream, each counted with subscriptionOverheadBytes.
	maxSubscriptionBytes      = 8 << 20
	subscriptionOverheadBytes = 256
	sliceHeaderBytes          = 24
)

var (
	errClosed         = apierror.New(apierror.Unavailable, "the node is stopping")
	errSlowSubscriber = apierror.New(apierror.SlowSubscriber, "pushes were not sent within %s; read pages instead", maxSendDelay)
	pushesField       = rpc.GetFieldNumber(&rootdiffv1.Pushes{}, "pushes")
)

// pushQueue holds the packed pushes of one message.
type pushQueue struct {
	data []byte
	// startedAt is when its first push was added.
	startedAt time.Time
}

// bufferPool holds the data of queues that gRPC has written.
var bufferPool = sync.Pool{New: func() any { return new([]byte) }}

// subscriber is one PushChanges stream.
type subscriber struct {
	wake       chan struct{}
	disconnect context.CancelCauseFunc
	// account is charged the subscriptions and the messages that are being sent.
	account *admission.Account
	// queuedBytes is the capacity of queue.
	queuedBytes atomic.Int64

	// Service.mutex guards the remaining fields. subscriptions is nil once the stream has ended.
	subscriptions map[uint64]*subscription
	// reservedBytes is the highest subscriptionBytes so far.
	subscriptionBytes, reservedBytes int
	queue                            pushQueue
	// awaitedCount is the number of its subscriptions whose read began in the current tick and has not ended.
	awaitedCount int
}

// reserveSubscription reports whether the stream and the node have memory for a subscription of byteCount bytes.
func (s *subscriber) reserveSubscription(byteCount int) bool {
	totalBytes := s.subscriptionBytes + byteCount
	if totalBytes > maxSubscriptionBytes || totalBytes > s.reservedBytes && s.account.ReserveResident(totalBytes-s.reservedBytes) != nil {
		return false
	}
	s.subscriptionBytes, s.reservedBytes = totalBytes, max(s.reservedBytes, totalBytes)
	return true
}

// queuePush appends push, whose changes are the concatenation of parts. It ends a stream whose sender is blocked.
func (s *subscriber) queuePush(push *wire.Push, parts [][]byte, changeBytes int, now time.Time) {
	queue := &s.queue
	if len(queue.data) == 0 {
		queue.data, queue.startedAt = *bufferPool.Get().(*[]byte), now
	} else if now.Sub(queue.startedAt) > maxSendDelay || len(queue.data) > 2*maxQueuedBytes {
		s.disconnect(errSlowSubscriber)
	}
	queue.data = wire.AppendPushHeader(queue.data, push, changeBytes)
	for _, part := range parts {
		queue.data = append(queue.data, part...)
	}
	s.queuedBytes.Store(int64(cap(queue.data)))
}

func (s *subscriber) queueEnd(id uint64, now time.Time) {
	s.queuePush(&wire.Push{SubscriptionID: id, IsEnd: true}, nil, 0, now)
}

// flushPushes wakes the sender, unless more pushes of the current tick will follow.
func (s *subscriber) flushPushes() {
	if s.awaitedCount == 0 && len(s.queue.data) > 0 {
		wait.Notify(s.wake)
	}
}

// ServeStream serves one PushChanges stream with the principal of its context. The caller must end the stream
// when it returns, which interrupts a blocked send.
func (s *Service) ServeStream(stream grpc.ServerStream, shardCount uint32) error {
	ctx, disconnect := wait.BindContext(stream.Context(), s.ctx, func() error { return errClosed })
	defer disconnect(nil)
	subscriber := &subscriber{wake: make(chan struct{}, 1), disconnect: disconnect, subscriptions: map[uint64]*subscription{}}
	subscriber.account = s.config.Budget.OpenAccount(ctx, func() int { return int(subscriber.queuedBytes.Load()) })
	defer subscriber.account.Close()
	defer s.removeSubscriber(subscriber)
	go func() { disconnect(s.receiveRequests(stream, subscriber, shardCount)) }()
	go func() { disconnect(s.sendPushes(ctx, stream, subscriber)) }()
	<-ctx.Done()
	return context.Cause(ctx)
}

func (s *Service) sendPushes(ctx context.Context, stream grpc.ServerStream, subscriber *subscriber) error {
	for done := ctx.Done(); ; {
		select {
		case <-subscriber.wake:
		case <-done:
			return nil
		}
		s.mutex.Lock()
		queue := subscriber.queue
		subscriber.queue = pushQueue{}
		subscriber.queuedBytes.Store(0)
		s.stats.MessageCount += uint64(min(len(queue.data), 1))
		s.stats.BytesSent += uint64(len(queue.data))
		s.mutex.Unlock()
		if len(queue.data) == 0 {
			continue
		}
		if time.Since(queue.startedAt) > maxSendDelay {
			return errSlowSubscriber
		}
		message, buffer := rpc.RawParts{rpc.AppendFieldHeader(nil, pushesField, len(queue.data)), queue.data}, queue.data[:0]
		if err := stream.SendMsg(subscriber.account.TrackMessage(message, func() { bufferPool.Put(&buffer) })); err != nil {
			return err
		}
	}
}

func (s *Service) receiveRequests(stream grpc.ServerStream, subscriber *subscriber, shardCount uint32) error {
	principal := auth.GetPrincipal(stream.Context())
	for {
		var requests rootdiffv1.PushRequests
		if err := stream.RecvMsg(&requests); err != nil {
			return err
		}
		for _, request := range requests.Subscriptions {
			from, err := wire.ParseRoot(request.From)
			err = cmp.Or(err, wire.ValidateShard(request.Shard, shardCount), wire.ValidatePrefixes(request.Prefixes), principal.CheckFilter(auth.Read, request.Prefixes))
			if err == nil {
				err = s.addSubscription(subscriber, request, from)
			}
			if err != nil {
				return err
			}
		}
		s.cancelSubscriptions(subscriber, requests.CancelledIds)
	}
}

func (s *Service) addSubscription(subscriber *subscriber, request *rootdiffv1.PushSubscription, from wire.Root) error {
	added := &subscription{id: request.Id, subscriber: subscriber, prefixes: keyspace.NormalizePrefixes(request.Prefixes),
		slot: wire.SlotID{NameHash: request.SlotNameHash, Number: request.SlotNumber}, sizeBytes: subscriptionOverheadBytes, sent: from, read: from}
	for index, prefix := range added.prefixes {
		added.prefixes[index] = bytes.Clone(prefix) // It would keep the whole message in memory.
		added.sizeBytes += sliceHeaderBytes + len(prefix)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if subscriber.subscriptions == nil {
		return errClosed
	}
	if subscriber.subscriptions[added.id] != nil {
		return apierror.New(apierror.InvalidArgument, "subscription ID %d is in use", added.id)
	}
	latest := s.config.Slots.GetLatest(request.Shard)
	if latest == nil || !subscriber.reserveSubscription(added.sizeBytes) {
		s.stats.EndedCount++
		subscriber.queueEnd(added.id, time.Now())
		subscriber.flushPushes()
		return nil
	}
	key := feedKey{shard: request.Shard, keysOnly: request.KeysOnly, oldValues: request.OldValues && !request.KeysOnly}
	added.feed = s.feeds[key]
	if added.feed == nil {
		added.feed = &feed{feedKey: key}
		s.feeds[key] = added.feed
		s.feedCounts[key.shard]++
		s.config.Slots.SetListening(key.shard, s.wake, true)
	}
	added.index, added.feed.subscriptions = len(added.feed.subscriptions), append(added.feed.subscriptions, added)
	subscriber.subscriptions[added.id] = added
	s.stats.SubscriptionCount++
	wait.Notify(s.wake)
	return nil
}

func (s *Service) cancelSubscriptions(subscriber *subscriber, ids []uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, id := range ids {
		if cancelled := subscriber.subscriptions[id]; cancelled != nil {
			s.removeSubscription(cancelled)
		}
	}
}

func (s *Service) removeSubscriber(subscriber *subscriber) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, removed := range subscriber.subscriptions {
		s.removeSubscription(removed)
	}
	subscriber.subscriptions = nil
}

// removeSubscription requires s.mutex.
func (s *Service) removeSubscription(removed *subscription) {
	f, lastIndex := removed.feed, len(removed.feed.subscriptions)-1
	last := f.subscriptions[lastIndex]
	f.subscriptions[removed.index], last.index = last, removed.index
	f.subscriptions[lastIndex], f.subscriptions = nil, f.subscriptions[:lastIndex]
	removed.isRemoved = true
	delete(removed.subscriber.subscriptions, removed.id)
	removed.subscriber.subscriptionBytes -= removed.sizeBytes
	s.stats.SubscriptionCount--
	if lastIndex > 0 {
		return
	}
	delete(s.feeds, f.feedKey)
	s.feedCounts[f.shard]--
	if s.feedCounts[f.shard] == 0 {
		delete(s.feedCounts, f.shard)
		s.config.Slots.SetListening(f.shard, s.wake, false)
	}
}
