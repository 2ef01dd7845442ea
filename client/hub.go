package client

import (
	"context"
	"slices"
	"sync"
	"time"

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
	rootTable
	// confirmed holds the shards that a relay confirmed at the last frame or tick; see getConfirmedShards.
	confirmed shardSet
	// confirmedAt is when the oldest of the frames behind confirmed was built.
	confirmedAt time.Time
	buffer      shardSet
	tickCount   int
	// narrowingTick is when narrowFeed next runs.
	narrowingTick int
}

// subscription is read by one goroutine at a time.
type subscription struct {
	hub  *doorbellHub
	wake chan struct{}
	// cancel ends the subscriber with a cause.
	cancel        context.CancelCauseFunc
	hasHeartbeats bool

	// dirty holds the shards with an undelivered doorbell. The oldest of those left its relay at dirtySince.
	shards, dirty shardSet
	dirtySince    time.Duration
	// muted holds the shards that setMuted has taken out of shards.
	muted shardSet
	// suspended holds those of shards whose doorbells are dropped until refreshLatestRoot. Only the owner modifies it.
	suspended shardSet
	// heldBack holds the shards whose root the hub cached before they were subscribed, or which has waited for longer than
	// the retention margin. It may be arbitrarily old, so it is not delivered while the shard is stale.
	heldBack shardSet
	// lapsed holds the unmuted shards that had lost their confirmation when a frame arrived, since the last takeLapsedShards.
	lapsed         shardSet
	startTick      int
	isHeartbeatDue bool
	// heartbeatConfirmedAt is the hub's confirmedAt when the last heartbeat was taken.
	heartbeatConfirmedAt time.Time
}

// subscribe returns a subscription to shards. An empty list subscribes to nothing but heartbeats.
func (h *doorbellHub) subscribe(shards []uint32, hasHeartbeats bool, cancel context.CancelCauseFunc) *subscription {
	shardCount := h.cluster.shardCount
	newSet := func() shardSet { return newShardSet(shardCount) }
	s := &subscription{hub: h, wake: make(chan struct{}, 1), cancel: cancel, hasHeartbeats: hasHeartbeats,
		shards: newShardSet(shardCount, shards...), dirty: newSet(), muted: newSet(), suspended: newSet(), heldBack: newSet(), lapsed: newSet()}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.feed == nil {
		h.rootTable, h.confirmed, h.buffer = newRootTable(shardCount), newSet(), newSet()
		h.feed = newRelayFeed(h, newSet())
	}
	h.subscriptions, s.startTick = append(h.subscriptions, s), h.tickCount
	copy(s.heldBack, s.shards)
	s.heldBack.retainAll(h.known)
	h.updateConfirmedShards()
	s.releaseHeldRoots()
	s.wakeIfDue()
	if feedShards := h.feed.planner.shards; !feedShards.hasAll(s.shards) {
		// Widening to all shards restarts the stream once, however many subscriptions follow.
		if !feedShards.isEmpty() {
			shards, _ = wire.SelectShards(nil, shardCount)
		}
		h.widenFeed(newShardSet(shardCount, shards...))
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

// markDirty records the latest doorbells of the subscribed ones among shards, which left their relay at builtAt.
// It works on whole words, because a gateway has thousands of subscriptions.
func (s *subscription) markDirty(shards shardSet, builtAt time.Duration) {
	if s.dirty.isEmpty() || builtAt < s.dirtySince && s.shards.hasAny(shards) {
		s.dirtySince = builtAt
	}
	for index, word := range shards {
		word &= s.shards[index]
		s.dirty[index] |= word &^ s.suspended[index]
		s.heldBack[index] &^= word
	}
}

func (s *subscription) releaseHeldRoots() {
	if h := s.hub; s.heldBack.hasAny(h.confirmed) {
		copy(h.buffer, s.heldBack)
		h.buffer.retainAll(h.confirmed)
		s.markDirty(h.buffer, getMonotonicTime())
	}
}

func (s *subscription) wakeIfDue() {
	if s.isHeartbeatDue || !s.dirty.isEmpty() {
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
	h.recordLapsedShards()
	source.silence.Reset()
	source.clock.recordFrame(stream.frame.relayClock, time.Now())
	if source.clock.delay <= maxFrameDelay {
		source.lateness.Reset()
	}
	builtAt := source.clock.builtAt.Sub(processStart)
	h.recordDoorbells(source, &stream.frame)
	source.stale.assignShards(stream.frame.staleShards, h.cluster.shardCount)
	source.reached.assignShards(stream.frame.reachedShards, h.cluster.shardCount)
	feed.planner.recordFrame(source)
	h.forgetLostRoots(source, builtAt)
	isStalenessChanged := h.updateConfirmedShards()
	for _, s := range h.subscriptions {
		s.markDirty(h.advanced, builtAt)
		s.releaseHeldRoots()
		if isStalenessChanged {
			s.scheduleHeartbeat()
		}
		s.wakeIfDue()
	}
}

// recordLapsedShards precedes a frame, which can end an outage that no heartbeat has seen.
func (h *doorbellHub) recordLapsedShards() {
	confirmed, _ := h.getConfirmedShards()
	if confirmed.hasAll(h.known) {
		return
	}
	copy(h.buffer, h.known)
	h.buffer.removeAll(confirmed)
	for _, s := range h.subscriptions {
		for index, word := range h.buffer {
			s.lapsed[index] |= word &^ s.muted[index]
		}
	}
}

func (s *subscription) takeLapsedShards() shardSet {
	s.hub.mutex.RLock()
	defer s.hub.mutex.RUnlock()
	defer clear(s.lapsed)
	return slices.Clone(s.lapsed)
}

// forgetLostRoots follows a frame of source. A relay confirms a root that was current at most staleLag before builtAt. If the hub
// had a later root by then, the shard has lost that one, as after a restore of all its replicas from disk images. The hub then
// takes the next root that it gets, whatever its position, and each subscriber finds that this does not cover its own.
func (h *doorbellHub) forgetLostRoots(source *relaySource, builtAt time.Duration) {
	hasLostRoot := false
	for shard := range source.behind.iterateShards {
		if source.confirmed.hasShard(shard) && h.known.hasShard(shard) && h.receivedAt[shard] < builtAt-staleLag {
			h.known.setShard(shard, false)
			hasLostRoot = true
		}
	}
	for _, other := range h.feed.planner.sources {
		if other != source {
			other.behind.addAll(h.advanced)
		}
		if hasLostRoot {
			other.delivered.retainAll(h.known)
			other.confirmed.retainAll(h.known)
			h.feed.startStream(other) // Its first frame has every root.
		}
	}
}

// updateConfirmedShards reports whether they changed. The caller holds the write lock.
func (h *doorbellHub) updateConfirmedShards() bool {
	h.confirmedAt = h.collectConfirmedShards(h.buffer)
	h.confirmed, h.buffer = h.buffer, h.confirmed
	return !slices.Equal(h.confirmed, h.buffer)
}

// collectConfirmedShards sets confirmed to the shards that an unexpired frame confirms, and returns when the oldest
// frame that it needed was built.
func (h *doorbellHub) collectConfirmedShards(confirmed shardSet) (confirmedAt time.Time) {
	clear(confirmed)
	now := time.Now()
	confirmedAt = now
	for _, source := range h.feed.planner.sources {
		builtAt := source.clock.builtAt
		if confirmed.hasAll(source.confirmed) || isConfirmationExpired(builtAt, now) {
			continue
		}
		confirmed.addAll(source.confirmed)
		if builtAt.Before(confirmedAt) {
			confirmedAt = builtAt
		}
	}
	return confirmedAt
}

// getConfirmedShards returns the shards that are not stale now, even if the process was paused since the last
// frame or tick. The caller holds the read lock, and must not modify the result.
func (h *doorbellHub) getConfirmedShards() (_ shardSet, confirmedAt time.Time) {
	if h.feed == nil || !isConfirmationExpired(h.confirmedAt, time.Now()) {
		return h.confirmed, h.confirmedAt
	}
	confirmed := make(shardSet, len(h.confirmed))
	return confirmed, h.collectConfirmedShards(confirmed)
}

// handleTick plans the feed and schedules heartbeats. It reports whether there are subscriptions.
func (h *doorbellHub) handleTick(isLate bool) bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.feed == nil {
		return false
	}
	h.narrowFeed()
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
	confirmed, _ := h.getConfirmedShards()
	return slices.Clone(confirmed)
}

// takeDoorbells calls visit, under the hub's read lock, for each shard that advanced since the last call.
// visit must not retain its arguments.
func (s *subscription) takeDoorbells(visit func(shard uint32, depths wire.DepthHistory, root *wire.Root)) {
	s.hub.mutex.RLock()
	defer s.hub.mutex.RUnlock()
	s.holdBackOldRoots()
	table := &s.hub.rootTable
	for shard := range s.dirty.iterateShards {
		visit(shard, table.getDepths(shard), &table.roots[shard])
	}
	clear(s.dirty)
}

// holdBackOldRoots withholds the roots that may no longer have the retention period left, as after a pause of the process.
// The caller holds the read lock.
func (s *subscription) holdBackOldRoots() {
	if s.dirty.isEmpty() || getMonotonicTime()-s.dirtySince <= s.hub.cluster.routing.Load().retentionMargin {
		return
	}
	confirmed, _ := s.hub.getConfirmedShards()
	s.heldBack.addAll(s.dirty)
	s.dirty.retainAll(confirmed)
	s.heldBack.removeAll(s.dirty)
}

// takeHeartbeat returns the subscription's stale shards, in the capacity of buffer, if a heartbeat is due.
func (s *subscription) takeHeartbeat(buffer []uint32) (staleShards []uint32, isDue bool) {
	s.hub.mutex.RLock()
	defer s.hub.mutex.RUnlock()
	if !s.isHeartbeatDue {
		return buffer, false
	}
	confirmed, confirmedAt := s.hub.getConfirmedShards()
	s.isHeartbeatDue, s.heartbeatConfirmedAt, staleShards = false, confirmedAt, buffer[:0]
	for shard := range s.shards.iterateShards {
		if !confirmed.hasShard(shard) {
			staleShards = append(staleShards, shard)
		}
	}
	return staleShards, true
}

// refreshHeartbeat returns staleShards, which are from takeHeartbeat, unless that heartbeat has expired since.
// It then returns the shards that are unconfirmed now or have an undelivered doorbell.
func (s *subscription) refreshHeartbeat(staleShards []uint32) []uint32 {
	if !isConfirmationExpired(s.heartbeatConfirmedAt, time.Now()) {
		return staleShards
	}
	s.hub.mutex.RLock()
	defer s.hub.mutex.RUnlock()
	confirmed, _ := s.hub.getConfirmedShards()
	stale := slices.Clone(s.shards)
	stale.removeAll(confirmed)
	stale.addAll(s.dirty)
	return stale.listShards()
}
