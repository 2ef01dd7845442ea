package client

import (
	"context"
	"slices"
	"sync"

	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

// A subscription has one mark per shard: one of these, or the minimum depth of undelivered doorbells.
const (
	// markUnconfirmed is a root that the hub cached before the subscription began. It may be arbitrarily
	// old, so it is held back while the shard is stale.
	markUnconfirmed = 0xfd + iota
	markClean
	markUnsubscribed
)

const heartbeatTicks = 3

// doorbellHub shares one WatchFrames stream among all subscriptions of a Client. It keeps the highest
// root per shard, and each subscription only marks which shards it has yet to read, so a slow
// subscriber costs no memory and delays nobody.
type doorbellHub struct {
	cluster *cluster

	// mutex also guards the subscriptions. Their owners modify them under the read lock.
	mutex         sync.RWMutex
	subscriptions []*subscription
	// feed is nil while there is no subscription.
	feed *relayFeed
	// The rest is indexed by shard. isKnown tells the root at position (0, 0) from no root.
	roots            []wire.Root
	depths           []uint8
	isKnown, isStale []bool
	staleCount       int
	advancedShards   []uint16
	tickCount        int
}

// subscription is read by one goroutine at a time.
type subscription struct {
	hub  *doorbellHub
	wake chan struct{}
	// cancel ends the subscriber with a cause.
	cancel        context.CancelCauseFunc
	hasHeartbeats bool

	marks                                   []uint8
	isDirty, hasUnconfirmed, isHeartbeatDue bool
}

// subscribe requires sorted shards. An empty list subscribes to nothing but heartbeats.
func (h *doorbellHub) subscribe(shards []uint32, hasHeartbeats bool, cancel context.CancelCauseFunc) *subscription {
	shardCount := h.cluster.shardCount
	s := &subscription{hub: h, wake: make(chan struct{}, 1), cancel: cancel, hasHeartbeats: hasHeartbeats,
		marks: slices.Repeat([]uint8{markUnsubscribed}, int(shardCount)), hasUnconfirmed: true}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.feed == nil {
		h.roots, h.depths, h.isKnown = make([]wire.Root, shardCount), make([]uint8, shardCount), make([]bool, shardCount)
		h.isStale, h.staleCount = slices.Repeat([]bool{true}, int(shardCount)), int(shardCount)
		h.feed = startRelayFeed(h, shards)
	} else if !h.feed.coversShards(shards) {
		// Widening to all shards restarts the stream once, however many subscriptions follow.
		h.feed.cancel()
		h.feed = startRelayFeed(h, nil)
	}
	for _, shard := range shards {
		if s.marks[shard] = markClean; h.isKnown[shard] {
			s.marks[shard] = markUnconfirmed
		}
	}
	s.confirmMarks()
	h.subscriptions = append(h.subscriptions, s)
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

// failSubscriptions ends every subscription with a refusal that feed received.
func (h *doorbellHub) failSubscriptions(feed *relayFeed, err *Error) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.feed == feed {
		for _, s := range h.subscriptions {
			s.cancel(err)
		}
		feed.cancel()
		h.feed, h.subscriptions = nil, nil
	}
}

func (s *subscription) confirmMarks() {
	s.hasUnconfirmed = false
	for shard, mark := range s.marks {
		if mark == markUnconfirmed && s.hub.isStale[shard] {
			s.hasUnconfirmed = true
		} else if mark == markUnconfirmed {
			s.marks[shard], s.isDirty = s.hub.depths[shard], true
		}
	}
}

// applyFrame records a frame of feed and wakes the subscribers that it concerns.
func (h *doorbellHub) applyFrame(feed *relayFeed, doorbells []byte, staleShards []uint32) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.feed != feed {
		return
	}
	feed.silence.reset()
	if feed.hasStreamFrame = true; feed.firstFrameAt == 0 {
		feed.firstFrameAt = getMonotonicTime()
	}
	h.recordDoorbells(doorbells, h.updateStaleShards(feed, doorbells, staleShards))
}

// applyDoorbells records the doorbells of a relay that feed is trying.
func (h *doorbellHub) applyDoorbells(feed *relayFeed, doorbells []byte) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.feed == feed {
		h.recordDoorbells(doorbells, false)
	}
}

// recordDoorbells requires the write lock.
func (h *doorbellHub) recordDoorbells(doorbells []byte, isStalenessChanged bool) {
	advanced := h.advancedShards[:0]
	var doorbell wire.Doorbell
	for ; len(doorbells) >= wire.DoorbellBytes; doorbells = doorbells[wire.DoorbellBytes:] {
		doorbell.Decode(doorbells)
		if shard := doorbell.Shard; int(shard) < len(h.roots) && (doorbell.Root.Compare(h.roots[shard].Position) > 0 || !h.isKnown[shard]) {
			h.roots[shard], h.depths[shard], h.isKnown[shard] = doorbell.Root, min(doorbell.Depth, wire.MaxDepth), true
			advanced = append(advanced, uint16(shard))
		}
	}
	h.advancedShards = advanced
	for _, s := range h.subscriptions {
		for _, shard := range advanced {
			if mark := s.marks[shard]; mark != markUnsubscribed {
				s.marks[shard], s.isDirty = min(mark, h.depths[shard]), true
			}
		}
		if s.hasUnconfirmed {
			s.confirmMarks()
		}
		if s.isHeartbeatDue = s.isHeartbeatDue || isStalenessChanged && s.hasHeartbeats; s.isDirty || s.isHeartbeatDue {
			wait.Notify(s.wake)
		}
	}
}

// updateStaleShards reports whether the number of stale shards changed.
func (h *doorbellHub) updateStaleShards(feed *relayFeed, doorbells []byte, staleShards []uint32) bool {
	previousCount := h.staleCount
	if previousCount == 0 && len(staleShards) == 0 && feed.hasFrame {
		return false
	}
	switch feed.hasFrame = true; {
	case !feed.isStaleListComplete():
		// A relay sends only confirmed roots, so only a doorbell shows that an unlisted shard is current.
		var doorbell wire.Doorbell
		for ; len(doorbells) >= wire.DoorbellBytes; doorbells = doorbells[wire.DoorbellBytes:] {
			if doorbell.Decode(doorbells); int(doorbell.Shard) < len(h.isStale) {
				h.isStale[doorbell.Shard] = false
			}
		}
	case feed.shards == nil:
		clear(h.isStale)
	default: // The shards outside the feed stay stale.
		for _, shard := range feed.shards {
			h.isStale[shard] = false
		}
	}
	for _, shard := range staleShards {
		if int(shard) < len(h.isStale) {
			h.isStale[shard] = true
		}
	}
	h.staleCount = 0
	for shard, isStale := range h.isStale {
		if isStale && feed.coversShards([]uint32{uint32(shard)}) {
			h.staleCount++
		}
	}
	return h.staleCount != previousCount
}

// markDisconnected makes every shard stale.
func (h *doorbellHub) markDisconnected(feed *relayFeed) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if feed.abortStream = nil; h.feed == feed {
		for shard := range h.isStale {
			h.isStale[shard] = true
		}
		h.staleCount = len(h.isStale)
	}
}

// handleTick leaves a silent relay and schedules heartbeats. It reports whether there are subscriptions.
func (h *doorbellHub) handleTick(isLate bool) bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.feed == nil {
		return false
	}
	h.feed.handleTick(isLate)
	if h.tickCount++; h.tickCount%heartbeatTicks == 0 {
		for _, s := range h.subscriptions {
			if s.hasHeartbeats {
				s.isHeartbeatDue = true
				wait.Notify(s.wake)
			}
		}
	}
	return true
}

// takeDoorbells calls visit, under the hub's read lock, for each shard that advanced since the last call.
func (s *subscription) takeDoorbells(visit func(shard uint32, depth uint8, root *wire.Root)) {
	s.hub.mutex.RLock()
	defer s.hub.mutex.RUnlock()
	if !s.isDirty {
		return
	}
	s.isDirty = false
	roots := s.hub.roots
	for shard, mark := range s.marks {
		if mark < markUnconfirmed {
			s.marks[shard] = markClean
			visit(uint32(shard), mark, &roots[shard])
		}
	}
}

// takeHeartbeat returns the subscription's stale shards, in the capacity of buffer, if a heartbeat is due.
func (s *subscription) takeHeartbeat(buffer []uint32) (staleShards []uint32, isDue bool) {
	s.hub.mutex.RLock()
	defer s.hub.mutex.RUnlock()
	if !s.isHeartbeatDue {
		return buffer, false
	}
	s.isHeartbeatDue, staleShards = false, buffer[:0]
	for shard, mark := range s.marks {
		if mark != markUnsubscribed && s.hub.isStale[shard] {
			staleShards = append(staleShards, uint32(shard))
		}
	}
	return staleShards, true
}
