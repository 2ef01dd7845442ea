package push

import (
	"bytes"
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/keyspace"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/rpc"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/internal/security/auth"
	"github.com/fourwinds-freight/rootdiff/internal/storage/history"
)

const (
	// maxSubscriptionBytes bounds the subscriptions of a stream. Each counts with its prefixes, and with the following sizes.
	maxSubscriptionBytes      = 64 << 20
	subscriptionOverheadBytes = 256
	prefixOverheadBytes       = 112
	memberBytes               = 64
	// reservationStepBytes makes a stream reserve the memory for several members at once.
	reservationStepBytes = 16 * memberBytes
)

var errClosed = apierror.New(apierror.Unavailable, "the node is stopping")

// subscription is a filter of a subscriber.
type subscription struct {
	// id is the consumer's, and number is unique on the node.
	id, number uint64
	subscriber *subscriber
	prefixes   [][]byte // Normalized.
	detail     history.Detail
	slot       wire.SlotID
	// indexVersion is the first version of the index that has prefixes.
	indexVersion     uint64
	progressInterval time.Duration
	isClosed         atomic.Bool

	// The subscriber's requestMutex guards the remaining fields. feeds has every feed that the subscription has joined, and
	// shards is a bit set of their shards.
	feeds         []*feed
	shards        []uint64
	sizeBytes     int
	progressDueAt time.Time
}

// ServeStream serves one PushChanges stream with the principal of its context. The caller must end the stream when it returns.
func (s *Service) ServeStream(stream grpc.ServerStream, shardCount uint32) error {
	ctx, disconnect := wait.BindContext(stream.Context(), s.ctx, func() error { return errClosed })
	defer disconnect(nil)
	added := &subscriber{service: s, disconnect: disconnect, openedAt: time.Now(), minCompressedBytes: getMinCompressedBytes(ctx),
		subscriptions: map[uint64]*subscription{}}
	added.sender = rpc.NewSender(stream, func() { added.sendMessage(0) })
	added.account = s.config.Budget.OpenAccount(ctx, nil)
	defer added.account.Close()
	s.addSubscriber(added)
	defer s.removeSubscriber(added)
	principal := auth.GetPrincipal(ctx)
	go func() {
		disconnect(rpc.ReceiveEach(stream, func(message []byte) error {
			var requests rootdiffv1.PushRequests
			if err := rpc.DecodeRequest(message, &requests); err != nil {
				return err
			}
			for _, request := range requests.Subscriptions {
				if err := cmp.Or(wire.ValidatePrefixes(request.Prefixes), principal.CheckFilter(auth.Read, request.Prefixes)); err != nil {
					return err
				}
			}
			return s.applyRequests(added, &requests, shardCount)
		}))
	}()
	<-ctx.Done()
	return context.Cause(ctx)
}

func (s *Service) addSubscriber(added *subscriber) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	added.index, s.subscribers = len(s.subscribers), append(s.subscribers, added)
}

func (s *Service) removeSubscriber(removed *subscriber) {
	removed.requestMutex.Lock()
	for _, closed := range removed.subscriptions {
		s.closeSubscription(closed)
	}
	removed.subscriptions = nil
	removed.requestMutex.Unlock()
	removed.discardQueue()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	lastIndex := len(s.subscribers) - 1
	last := s.subscribers[lastIndex]
	s.subscribers[removed.index], last.index = last, removed.index
	s.subscribers = slices.Delete(s.subscribers, lastIndex, lastIndex+1)
	wait.Notify(s.wake)
}

func (s *Service) applyRequests(owner *subscriber, requests *rootdiffv1.PushRequests, shardCount uint32) error {
	owner.requestMutex.Lock()
	defer owner.requestMutex.Unlock()
	if owner.subscriptions == nil {
		return errClosed
	}
	defer wait.Notify(s.wake)
	now := time.Now()
	for _, request := range requests.Subscriptions {
		if owner.subscriptions[request.Id] != nil {
			return apierror.New(apierror.InvalidArgument, "subscription ID %d is in use", request.Id)
		}
		s.openSubscription(owner, request, shardCount, now)
	}
	for decoder := wire.NewDecoder(requests.ShardRequests); decoder.Len() > 0; {
		request := decoder.ReadPushShardRequest()
		if err := cmp.Or(decoder.Err(), wire.ValidateShard(request.Shard, shardCount)); err != nil {
			return err
		}
		s.applyShardRequest(owner, &request, now)
	}
	for _, id := range requests.CancelledIds {
		if cancelled := owner.subscriptions[id]; cancelled != nil {
			s.closeSubscription(cancelled)
		}
	}
	return nil
}

// reserveBytes reports whether the stream and the node have byteCount more bytes for s. It requires the subscriber's requestMutex, as do
// the remaining functions.
func (s *subscription) reserveBytes(byteCount int) bool {
	owner := s.subscriber
	totalBytes := owner.subscriptionBytes + byteCount
	if totalBytes > owner.reservedBytes {
		addedBytes := max(totalBytes-owner.reservedBytes, reservationStepBytes)
		if totalBytes > maxSubscriptionBytes || owner.account.ReserveResident(addedBytes) != nil {
			return false
		}
		owner.reservedBytes += addedBytes
	}
	owner.subscriptionBytes, s.sizeBytes = totalBytes, s.sizeBytes+byteCount
	return true
}

// openSubscription does nothing without the memory. The subscription's shards are then refused.
func (s *Service) openSubscription(owner *subscriber, request *rootdiffv1.PushSubscription, shardCount uint32, now time.Time) {
	added := &subscription{id: request.Id, subscriber: owner, shards: make([]uint64, (shardCount+63)/64), prefixes: keyspace.NormalizePrefixes(request.Prefixes),
		detail: history.DetailValue, slot: wire.SlotID{NameHash: request.SlotNameHash, Number: request.SlotNumber},
		progressInterval: min(max(time.Duration(request.ProgressIntervalMs)*time.Millisecond, wire.MinProgressInterval), wire.MaxProgressInterval)}
	added.progressDueAt = now.Add(rand.N(added.progressInterval - sweepInterval)) // The next sweep sends it.
	if request.KeysOnly {
		added.detail = history.DetailKey
	} else if request.OldValues {
		added.detail = history.DetailOldValue
	}
	if !added.reserveBytes(subscriptionOverheadBytes + 8*len(added.shards) + len(added.prefixes)*prefixOverheadBytes + keyspace.SumPrefixBytes(added.prefixes)) {
		return
	}
	for index, prefix := range added.prefixes {
		added.prefixes[index] = bytes.Clone(prefix) // It aliases the message.
	}
	owner.subscriptions[added.id] = added
	owner.subscriptionCount.Add(1)
	owner.progressDueAt.Store(1)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.subscriptionCount, s.lastSubscriptionNumber = s.subscriptionCount+1, s.lastSubscriptionNumber+1
	if added.number = s.lastSubscriptionNumber; len(added.prefixes) > 0 {
		added.indexVersion, s.unindexed = s.indexVersion+1, append(s.unindexed, added)
	}
}

func (s *Service) applyShardRequest(owner *subscriber, request *wire.PushShardRequest, now time.Time) {
	target, isStart, bit := owner.subscriptions[request.SubscriptionID], request.StartNumber != 0, uint64(1)<<(request.Shard%64)
	isNew := target != nil && target.shards[request.Shard/64]&bit == 0
	if target == nil || isNew && (!isStart || !target.reserveBytes(memberBytes)) {
		if isStart {
			owner.queueEnd(request.PushAddress, wire.PushRefused)
		}
		return
	}
	f := s.getFeed(request.Shard)
	if isNew {
		target.shards[request.Shard/64] |= bit
		target.feeds = append(target.feeds, f)
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.removeSubscription(target)
	if isStart && f.repeatsRefusedPush(request.From.Generation, now) {
		owner.queueEnd(request.PushAddress, wire.PushRefused)
	} else if isStart {
		if len(f.joiners) == 0 {
			f.joinedAt = now
		}
		f.joiners[target] = &joiner{*request, target, now}
		s.activateFeed(f)
		s.counters.joinCount.Add(1)
	}
}

func (s *Service) closeSubscription(closed *subscription) {
	for _, f := range closed.feeds {
		f.mutex.Lock()
		f.removeSubscription(closed)
		f.mutex.Unlock()
	}
	closed.isClosed.Store(true)
	closed.feeds = nil
	delete(closed.subscriber.subscriptions, closed.id)
	closed.subscriber.subscriptionBytes -= closed.sizeBytes
	if closed.subscriber.subscriptionCount.Add(-1) == 0 {
		closed.subscriber.progressDueAt.Store(0)
		closed.subscriber.releaseUnusedQueue()
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.subscriptionCount--
	s.hasClosedPrefixes = s.hasClosedPrefixes || len(closed.prefixes) > 0
}
