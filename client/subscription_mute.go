package client

import (
	"slices"
	"time"
)

// A follower mutes the doorbells of the shards that are pushed to it. The hub then stops requesting those that no other
// subscription needs, so that a client's traffic follows its changes and not its shards.

const (
	// narrowingTicks separates a narrowing of the feed from the last change of its shards, since each restarts its streams.
	narrowingTicks = 50
	// minNarrowedShardCount is the least number of shards that is worth a restart.
	minNarrowedShardCount = 4
)

// setMuted suspends or resumes the doorbells of one of the subscribed shards. No heartbeat lists a muted shard.
// Resuming delivers its latest root, once that is confirmed.
func (s *subscription) setMuted(shard uint32, isMuted bool) {
	h := s.hub
	h.mutex.RLock()
	hasRoot := !isMuted && h.known.hasShard(shard)
	isDue := hasRoot && h.confirmed.hasShard(shard) && !isConfirmationExpired(h.confirmedAt, time.Now())
	if isDue && s.dirty.isEmpty() {
		s.dirtySince = getMonotonicTime()
	}
	s.shards.setShard(shard, !isMuted)
	s.muted.setShard(shard, isMuted)
	s.suspended.setShard(shard, false)
	s.dirty.setShard(shard, isDue)
	s.heldBack.setShard(shard, hasRoot && !isDue)
	feed := h.feed
	isMissing := !isMuted && feed != nil && !feed.planner.shards.hasShard(shard)
	h.mutex.RUnlock()
	if !isMissing {
		return
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.feed == feed {
		// The other shards of the same node probably follow.
		feed.planner.shards.addAll(s.muted)
		h.widenFeed(s.shards)
	}
}

// widenFeed requires the write lock, as does narrowFeed.
func (h *doorbellHub) widenFeed(shards shardSet) {
	h.feed.planner.shards.addAll(shards)
	h.feed.planSources()
	h.narrowingTick = h.tickCount + narrowingTicks
}

// narrowFeed removes the shards that are muted in one subscription and needed by none. It keeps at least one, since the frames
// also tell a client of changes in the topology.
func (h *doorbellHub) narrowFeed() {
	if h.tickCount < h.narrowingTick {
		return
	}
	h.narrowingTick = h.tickCount + narrowingTicks
	planner, removed := h.feed.planner, h.buffer
	clear(removed)
	for _, s := range h.subscriptions {
		removed.addAll(s.muted)
	}
	for _, s := range h.subscriptions {
		removed.removeAll(s.shards)
	}
	if removed.retainAll(planner.shards); removed.countShards() < minNarrowedShardCount {
		return
	}
	if slices.Equal(removed, planner.shards) {
		removed.setShard(removed.listShards()[0], false)
	}
	h.known.removeAll(removed)
	planner.removeShards(removed)
}
