package client

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

const (
	heartbeatTicks = 3
	// startTicks is how long a new subscription may wait for its first confirmations. Until then it gets no
	// heartbeat that would list a shard.
	startTicks = 10
)

// doorbellHub shares one relayFeed among all subscriptions of a Client. It keeps the highest root per
// shard, and each subscription only marks which shards it has yet to read, so a slow subscriber costs
// no memory and delays nobody.
type doorbellHub struct {
	cluster *cluster

	// mutex also guards the subscriptions. Their owners modify them under the read lock.
	mutex         sync.RWMutex
	subscriptions []*subscription
	// feed is nil while there is no subscription.
	feed *relayFeed
	// roots and depths are indexed by shard. known tells the root at position (0, 0) from no root.
	roots  []wire.Root
	depths []uint8
	// confirmed holds the shards that a relay currently confirms. The others are stale.
	known, confirmed shardSet
	// advanced and writtenBack hold the shards that the last frame advanced, and those among them with a depth above 0.
	advanced, writtenBack, buffer shardSet
	tickCount                     int
}

// subscription is read by one goroutine at a time.
type subscription struct {
	hub  *doorbellHub
	wake chan struct{}
	// cancel ends the subscriber with a cause.
	cancel        context.CancelCauseFunc
	hasHeartbeats bool
	// isPassive is true while doorbells must not wake the subscriber.
	isPassive atomic.Bool

	// dirty holds the shards with an undelivered doorbell. The minimum depth of those in writtenBack is in
	// depths, and that of the others is 0.
	shards, dirty, writtenBack shardSet
	depths                     []uint8
	// heldBack holds the shards whose root the hub cached before they were subscribed. It may be arbitrarily
	// old, so it is not delivered while the shard is stale.
	heldBack       shardSet
	startTick      int
	isHeartbeatDue bool
}

// subscribe returns a subscription to shards. An empty list subscribes to nothing but heartbeats.
func (h *doorbellHub) subscribe(shards []uint32, hasHeartbeats bool, cancel context.CancelCauseFunc) *subscription {
	shardCount := h.cluster.shardCount
	newSet := func() shardSet { return newShardSet(shardCount) }
	s := &subscription{hub: h, wake: make(chan struct{}, 1), cancel: cancel, hasHeartbeats: hasHeartbeats,
		shards: newShardSet(shardCount, shards...), dirty: newSet(), writtenBack: newSet(), heldBack: newSet(), depths: make([]uint8, shardCount)}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.feed == nil {
		h.roots, h.depths = make([]wire.Root, shardCount), make([]uint8, shardCount)
		h.known, h.confirmed, h.advanced, h.writtenBack, h.buffer = newSet(), newSet(), newSet(), newSet(), newSet()
		h.feed = newRelayFeed(h, newSet())
	}
	h.subscriptions, s.startTick = append(h.subscriptions, s), h.tickCount
	copy(s.heldBack, s.shards)
	s.heldBack.retainAll(h.known)
	s.releaseHeldRoots()
	s.wakeIfDue()
	if feedShards := h.feed.planner.shards; !feedShards.hasAll(s.shards) {
		// Widening to all shards restarts the stream once, however many subscriptions follow.
		if !feedShards.isEmpty() {
			shards, _ = wire.SelectShards(nil, shardCount)
		}
		feedShards.addAll(newShardSet(shardCount, shards...))
		h.feed.planSources()
	}
	h.cluster.armMonitor()
	return s
}

func (s *subscription) close() {
	h := s.hub
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.subscriptions = slices.DeleteFunc(h.subscriptions, func(other *subscription) bool { return other == s })
	if len(h.subscriptions) == 0 && h.feed != nil {
		h.feed.cancel()
		h.feed = nil
	}
}

// failSubscriptions ends every subscription with a refusal of a relay. The caller holds the write lock.
func (h *doorbellHub) failSubscriptions(err *Error) {
	for _, s := range h.subscriptions {
		s.cancel(err)
		// The next subscribe replaces h.roots and h.confirmed, possibly before the owner of s notices err.
		clear(s.dirty)
		s.isHeartbeatDue = false
	}
	h.feed.cancel()
	h.feed, h.subscriptions = nil, nil
}

// markDirty records the latest doorbells of the subscribed ones among shards. writtenBack must include those of
// shards whose depth is above 0. It works on whole words, because a gateway has thousands of subscriptions.
func (s *subscription) markDirty(shards, writtenBack shardSet) {
	for index, word := range shards {
		word &= s.shards[index]
		if word == 0 {
			continue
		}
		// A shard with an undelivered doorbell of depth 0 keeps that depth.
		deep := word & writtenBack[index] & (s.writtenBack[index] | ^s.dirty[index])
		for bit := range (shardSet{deep}).iterateShards {
			shard := uint32(index*64) + bit
			if !s.dirty.hasShard(shard) || s.hub.depths[shard] < s.depths[shard] {
				s.depths[shard] = s.hub.depths[shard]
			}
		}
		s.writtenBack[index] = s.writtenBack[index]&^word | deep
		s.dirty[index] |= word
		s.heldBack[index] &^= word
	}
}

func (s *subscription) releaseHeldRoots() {
	if h := s.hub; s.heldBack.hasAny(h.confirmed) {
		copy(h.buffer, s.heldBack)
		h.buffer.retainAll(h.confirmed)
		s.markDirty(h.buffer, h.buffer)
	}
}

func (s *subscription) wakeIfDue() {
	if s.isHeartbeatDue || !s.isPassive.Load() && !s.dirty.isEmpty() {
		wait.Notify(s.wake)
	}
}

func (s *subscription) scheduleHeartbeat() {
	h := s.hub
	if s.hasHeartbeats && (h.tickCount-s.startTick >= startTicks || h.confirmed.hasAll(s.shards)) {
		s.isHeartbeatDue = true
	}
}

// applyFrame records the latest frame of stream, and wakes the subscribers that it concerns.
func (h *doorbellHub) applyFrame(feed *relayFeed, source *relaySource, stream *relayStream) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.feed != feed || source.stream != stream {
		return
	}
	source.silence.Reset()
	h.recordDoorbells(source, stream.frame.doorbells)
	clear(source.stale)
	for _, shard := range stream.frame.staleShards {
		if shard < h.cluster.shardCount {
			source.stale.addShard(shard)
		}
	}
	feed.planner.recordFrame(source)
	isStalenessChanged := h.updateConfirmedShards()
	for _, s := range h.subscriptions {
		s.markDirty(h.advanced, h.writtenBack)
		s.releaseHeldRoots()
		if isStalenessChanged {
			s.scheduleHeartbeat()
		}
		s.wakeIfDue()
	}
}

func (h *doorbellHub) recordDoorbells(source *relaySource, doorbells []byte) {
	clear(h.advanced)
	clear(h.writtenBack)
	var doorbell wire.Doorbell
	for ; len(doorbells) >= wire.DoorbellBytes; doorbells = doorbells[wire.DoorbellBytes:] {
		doorbell.Decode(doorbells)
		shard := doorbell.Shard
		if int(shard) >= len(h.roots) {
			continue
		}
		source.delivered.addShard(shard)
		if doorbell.Root.Compare(h.roots[shard].Position) > 0 || !h.known.hasShard(shard) {
			h.roots[shard], h.depths[shard] = doorbell.Root, min(doorbell.Depth, wire.MaxDepth)
			h.advanced.addShard(shard)
			if doorbell.Depth > 0 {
				h.writtenBack.addShard(shard)
			}
		}
	}
	h.known.addAll(h.advanced)
}

// updateConfirmedShards reports whether they changed. The caller holds the write lock.
func (h *doorbellHub) updateConfirmedShards() bool {
	clear(h.buffer)
	for _, source := range h.feed.planner.sources {
		h.buffer.addAll(source.confirmed)
	}
	h.confirmed, h.buffer = h.buffer, h.confirmed
	return !slices.Equal(h.confirmed, h.buffer)
}

// handleTick plans the feed and schedules heartbeats. It reports whether there are subscriptions.
func (h *doorbellHub) handleTick(isLate bool) bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.feed == nil {
		return false
	}
	h.feed.handleTick(isLate)
	h.updateConfirmedShards()
	h.tickCount++
	if h.tickCount%heartbeatTicks == 0 {
		for _, s := range h.subscriptions {
			s.scheduleHeartbeat()
			s.wakeIfDue()
		}
	}
	return true
}

// copyConfirmedShards returns the shards that are not stale.
func (h *doorbellHub) copyConfirmedShards() shardSet {
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	return slices.Clone(h.confirmed)
}

// takeDoorbells calls visit, under the hub's read lock, for each shard that advanced since the last call.
func (s *subscription) takeDoorbells(visit func(shard uint32, depth uint8, root *wire.Root)) {
	s.hub.mutex.RLock()
	defer s.hub.mutex.RUnlock()
	roots := s.hub.roots
	for shard := range s.dirty.iterateShards {
		var depth uint8
		if s.writtenBack.hasShard(shard) {
			depth = s.depths[shard]
		}
		visit(shard, depth, &roots[shard])
	}
	clear(s.dirty)
	clear(s.writtenBack)
}

// takeHeartbeat returns the subscription's stale shards, in the capacity of buffer, if a heartbeat is due.
func (s *subscription) takeHeartbeat(buffer []uint32) (staleShards []uint32, isDue bool) {
	s.hub.mutex.RLock()
	defer s.hub.mutex.RUnlock()
	if !s.isHeartbeatDue {
		return buffer, false
	}
	s.isHeartbeatDue, staleShards = false, buffer[:0]
	for shard := range s.shards.iterateShards {
		if !s.hub.confirmed.hasShard(shard) {
			staleShards = append(staleShards, shard)
		}
	}
	return staleShards, true
}
