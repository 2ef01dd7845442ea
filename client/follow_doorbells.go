package client

import "github.com/fourwinds-freight/rootdiff/internal/protocol/wire"

// A shard that waits for a page or a join learns nothing from further doorbells: it is behind since the first, and reads the latest
// root when its turn comes. Its doorbells are therefore suspended, so that a backlog costs no CPU time while it waits. A gateway's
// backlog can be a million shards. The functions require follower.mutex.

func (f *follower) collectDoorbells() {
	f.subscription.takeDoorbells(func(shardID uint32, depths wire.DepthHistory, root *wire.Root) {
		shard := f.findShard(shardID)
		wasAwaitingDiff := shard.isAwaitingDiff()
		f.setLatestRoot(shard, root, depths)
		shard.limitLagMarks(root.Generation)
		if shard.hasUnreadChanges() {
			shard.recordUnreadDoorbell(f.subscription.dirtySince)
			f.enqueueShard(shard)
		} else if shard.call == nil && !shard.isHandling && !shard.isFailed {
			shard.isBehind = false // It has missed nothing since it left a subscription.
		}
		f.subscription.suspended.setShard(shardID, wasAwaitingDiff && shard.isAwaitingDiff())
	})
}

// isAwaitingDiff reports whether s has a doorbell for which no diff has begun. Its reader can then advance only by a page
// request, which resumes the doorbells, or by the first push of a join, which mutes them.
func (s *followedShard) isAwaitingDiff() bool {
	return s.call == nil && len(s.queuedPushes) == 0 && !s.reader.isMidDiff() && s.latest.Compare(s.reader.from.Position) > 0
}

func (f *follower) setLatestRoot(shard *followedShard, root *wire.Root, depths wire.DepthHistory) {
	shard.detectRegression(root)
	shard.latest = *root
	if shardID := shard.reader.shard; len(depths) > 0 {
		f.depthsByShard[shardID] = append(f.depthsByShard[shardID][:0], depths...)
	} else {
		delete(f.depthsByShard, shardID)
	}
}

// refreshLatestRoot brings shard.latest up to date if its doorbells are suspended, and resumes those unless staysSuspended.
// The last lag mark also covers the dropped doorbells.
func (f *follower) refreshLatestRoot(shard *followedShard, staysSuspended bool) {
	s, shardID := f.subscription, shard.reader.shard
	if !s.suspended.hasShard(shardID) {
		return
	}
	h := s.hub
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	s.suspended.setShard(shardID, staysSuspended)
	if f.ctx.Err() != nil || !h.known.hasShard(shardID) { // The hub may have replaced its table, or will deliver the next root.
		return
	}
	f.setLatestRoot(shard, &h.roots[shardID], h.getDepths(shardID))
	if count := len(shard.lagMarks); count > 0 {
		shard.lagMarks[count-1].generation = shard.latest.Generation
	}
}
