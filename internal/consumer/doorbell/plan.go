package doorbell

import (
	"context"
	"slices"
	"time"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

const (
	planInterval             = 50 * time.Millisecond
	minFeedHeartbeatInterval = 100 * time.Millisecond
	maxFeedHeartbeatInterval = 300 * time.Millisecond
	minFeedFrameInterval     = 5 * time.Millisecond
	maxFeedFrameInterval     = 100 * time.Millisecond
	// hedgeGrace is how long past its feed's intervals a confirmation may age before the next rank is asked.
	hedgeGrace = 300 * time.Millisecond
	// A relay that lags finds all sources late at once. A plan therefore opens at most maxNewFeedCount feeds, and
	// half as many at a frame delay of feedLagUnit, so that dialling does not make it lag further.
	maxNewFeedCount = 16
	feedLagUnit     = 20 * time.Millisecond
	// idleTimeout keeps unneeded shards and feeds, so that short subscriptions do not redial.
	idleTimeout = 2 * time.Second
)

// planFeeds decides which node is asked for which shard. The caller holds r.mutex.
func (r *Relay) planFeeds(now time.Time) {
	topology := r.config.GetTopology()
	r.endSilentFeeds(now)
	uncovered := r.listRequestedShards(topology, now)
	feedLimit := len(r.feeds) + max(1, int(maxNewFeedCount*feedLagUnit/(feedLagUnit+r.frameDelay)))
	requestedCount, collectedCount := len(uncovered), 0
	// Better ranks come first, because the number of new feeds is limited.
	for rank := range rankCount {
		if rank == leaderRank {
			collectedCount = requestedCount - len(uncovered)
		}
		uncovered = slices.DeleteFunc(uncovered, func(shard uint32) bool { return r.planRank(topology, shard, rank, feedLimit, now) })
	}
	r.shardBuffer = uncovered
	r.sourceCount = min(len(r.feeds)+collectedCount, max(len(topology.GetNodes()), len(r.feeds)))
	feedCount := time.Duration(len(r.feeds))
	r.intervals = feedIntervals{
		frame:     min(max(minFeedFrameInterval, r.getTickInterval()/5, feedCount*250*time.Microsecond), maxFeedFrameInterval).Round(minFeedFrameInterval),
		heartbeat: min(max(minFeedHeartbeatInterval, time.Duration(r.sourceCount)*time.Millisecond), maxFeedHeartbeatInterval).Round(minFeedHeartbeatInterval),
	}
	for _, f := range r.feeds {
		r.applyPlan(f, now)
	}
}

// listRequestedShards returns the shards that are needed or recently were, and asks the node's own replicas for them.
func (r *Relay) listRequestedShards(topology *rootdiffv1.Topology, now time.Time) []uint32 {
	areRelaysChanged := len(r.table.entries) > 0 && !slices.Equal(topology.GetRelayNodeIds(), r.relayIDs)
	if areRelaysChanged {
		r.relayIDs = topology.GetRelayNodeIds()
	}
	shards := r.shardBuffer[:0]
	for index := range r.table.entries {
		shard, entry := uint32(index), &r.table.entries[index]
		if areRelaysChanged {
			entry.sources.assignCollectors(shard, r.config.NodeID, r.relayIDs)
		}
		switch {
		case entry.selectionCount+entry.collectedCount > 0:
			if !entry.isRequested {
				entry.isRequested, entry.requestedAt = true, now
			}
			entry.neededAt = now
		case !entry.isRequested:
			continue
		case now.Sub(entry.neededAt) > idleTimeout:
			// The root is no longer kept current, so it needs a new confirmation before it is delivered.
			entry.isRequested, entry.confirmedAt, entry.collectedAt = false, time.Time{}, time.Time{}
			clear(entry.sources.ranks[:])
			continue
		}
		own := r.getFeed(feedKey{nodeID: r.config.NodeID})
		own.plannedShards, shards = append(own.plannedShards, shard), append(shards, shard)
	}
	return shards
}

// planRank asks the feeds of one rank for shard, and reports whether the later ranks are unnecessary.
func (r *Relay) planRank(topology *rootdiffv1.Topology, shard uint32, rank rank, feedLimit int, now time.Time) (isCovered bool) {
	entry := &r.table.entries[shard]
	view := shardView{relayIDs: r.relayIDs, ownID: r.config.NodeID, hasSubscribers: entry.selectionCount > 0}
	if placements := topology.GetShards(); int(shard) < len(placements) {
		view.placement = placements[shard]
	}
	r.keyBuffer = entry.sources.appendFeeds(r.keyBuffer[:0], rank, &view)
	state := &entry.sources.ranks[rank]
	isFailing, isDeferred := true, false
	for _, key := range r.keyBuffer {
		if r.feeds[key] == nil && len(r.feeds) >= feedLimit {
			isFailing, isDeferred = false, true
			continue
		}
		f := r.getFeed(key)
		if key.nodeID != r.config.NodeID {
			f.plannedShards = append(f.plannedShards, shard)
		}
		isFailing = isFailing && f.isFailing
	}
	switch {
	case len(r.keyBuffer) == 0:
		state.RequestedAt = time.Time{}
	case state.RequestedAt.IsZero() || isDeferred:
		state.RequestedAt = now
	}
	if isFailing || state.IsLate(now, r.getHedgeDelay(rank)) {
		return false
	}
	for later := rank + 1; later < rankCount; later++ {
		entry.sources.ranks[later].RequestedAt = time.Time{}
	}
	return true
}

// getHedgeDelay returns the age of a rank's confirmation beyond which the next is asked too. The frame interval
// can delay a heartbeat, and the confirmation in it is about as old. A collector adds a hop.
func (r *Relay) getHedgeDelay(rank rank) time.Duration {
	delay := r.intervals.heartbeat + 2*r.intervals.frame + hedgeGrace + r.getLagAllowance()
	if rank < leaderRank {
		delay += minFeedHeartbeatInterval + r.intervals.frame
	}
	return delay
}

// getLagAllowance extends the timeouts. When all frames are late, this relay is short of CPU or far from its
// sources, and more feeds would not help.
func (r *Relay) getLagAllowance() time.Duration { return 4 * r.frameDelay }

// getFeed returns the feed of key, which it opens if necessary.
func (r *Relay) getFeed(key feedKey) *feed {
	f := r.feeds[key]
	if f == nil {
		ctx, cancel := context.WithCancel(r.ctx)
		f = &feed{feedKey: key, cancel: cancel, requestDue: newSignal(), roots: map[uint32]wire.Root{}}
		r.feeds[key] = f
		r.goroutines.Go(func() { r.runFeed(ctx, f) })
	}
	return f
}

// applyPlan sends f its planned shards if they have changed, or closes it if it is not needed.
func (r *Relay) applyPlan(f *feed, now time.Time) {
	if len(f.plannedShards) > 0 {
		f.neededAt = now
	} else if f.isFailing || now.Sub(f.neededAt) > idleTimeout {
		f.cancel()
		delete(r.feeds, f.feedKey)
	}
	intervals := r.intervals
	if f.isCollected {
		intervals.heartbeat = minFeedHeartbeatInterval
	}
	if !slices.Equal(f.shards, f.plannedShards) || f.intervals != intervals {
		f.shards, f.intervals = slices.Clone(f.plannedShards), intervals
		wait.Notify(f.requestDue)
	}
	f.plannedShards = f.plannedShards[:0]
}
