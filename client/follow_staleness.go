package client

import (
	"slices"
	"time"

	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

// staleLag is how far behind a shard must be for OnHeartbeat to list it, once it has been current or if its reads fail.
const staleLag = 1500 * time.Millisecond

// A shard keeps up to maxLagMarkCount marks, at least lagMarkInterval apart. Merging two overstates its lag.
const (
	lagMarkInterval = 200 * time.Millisecond
	maxLagMarkCount = 8
)

// lagMark says that a copy below generation has been behind since a time, unless an earlier mark applies.
type lagMark struct {
	generation uint64
	since      time.Duration
}

// shardStaleness keeps a shard listed after an outage, until the consumer has the changes made during it.
type shardStaleness struct {
	// requiredPosition is that of the newest doorbell or push at the end of the last outage, and storedPosition
	// the target of the last diff that the handler completed.
	requiredPosition, storedPosition wire.Position
	// lagMarks covers the doorbells and the ends of subscriptions after storedPosition, oldest first.
	lagMarks []lagMark
	// discardedSince is behindSince of the first push that was discarded during the running handler call, or 0.
	discardedSince time.Duration
}

type stalenessFlags struct {
	// wasUnavailable is true if, at the last heartbeat, the shard had no confirmation or its diffs failed.
	wasUnavailable bool
	// hasBeenCurrent is true once the handler has completed a batch with CaughtUp.
	hasBeenCurrent bool
}

// recordUnreadDoorbell records that s.latest left its relay at builtAt.
func (s *followedShard) recordUnreadDoorbell(builtAt time.Duration) {
	s.addLagMark(s.latest.Generation, builtAt)
}

func (s *followedShard) addLagMark(generation uint64, since time.Duration) {
	s.markBehind(since)
	count := len(s.lagMarks)
	if count == maxLagMarkCount || count > 0 && since-s.lagMarks[count-1].since < lagMarkInterval {
		s.lagMarks[count-1] = lagMark{generation, min(since, s.lagMarks[count-1].since)}
	} else {
		s.lagMarks = append(s.lagMarks, lagMark{generation, since})
	}
}

// limitLagMarks makes the marks end with currentGeneration, which a doorbell or the first push of a join has reported.
func (s *followedShard) limitLagMarks(currentGeneration uint64) {
	for index := range s.lagMarks {
		s.lagMarks[index].generation = min(s.lagMarks[index].generation, currentGeneration)
	}
}

func (s *followedShard) deleteLagMarks(lastGeneration uint64) {
	s.lagMarks = slices.DeleteFunc(s.lagMarks, func(mark lagMark) bool { return mark.generation <= lastGeneration })
	if len(s.lagMarks) == 0 && s.pushState == pushActive { // It gets no doorbells.
		s.lagMarks = nil
	}
}

// recordStoredDiff follows the handler, begun at startedAt, that completed the diff to target. The copy is behind
// from the first doorbell after target, however long the diff then waited for the handler.
func (s *followedShard) recordStoredDiff(target wire.Position, startedAt time.Duration) {
	s.storedPosition, s.hasBeenCurrent = target, s.hasBeenCurrent || !s.isResumed
	s.isBehind, s.behindSince = s.hasUnreadChanges(), startedAt
	s.deleteLagMarks(target.Generation)
	if len(s.lagMarks) > 0 {
		s.markBehind(s.lagMarks[0].since)
	}
	if len(s.queuedPushes) > 0 {
		s.markBehind(s.queuedPushes[0].behindSince)
	}
	if s.discardedSince != 0 {
		s.markBehind(s.discardedSince)
		s.discardedSince = 0
	}
}

// getNewestPosition includes the pushes that the handler has yet to store. A join mutes the doorbells, so s.latest may precede an outage.
func (s *followedShard) getNewestPosition() wire.Position {
	position := s.latest.Position
	if count := len(s.queuedPushes); count > 0 && !s.needsCurrentRoot { // A rollback may have lost them.
		position = s.queuedPushes[count-1].To.Position
	} else if s.pushState == pushActive && s.isHandling {
		position = s.reader.from.Position
	}
	if position.Compare(s.latest.Position) < 0 {
		return s.latest.Position
	}
	return position
}

// listStaleShards returns the shards whose copy is stale, given the sorted shards that a heartbeat has just
// listed as unconfirmed. The caller holds the mutex.
func (f *follower) listStaleShards(unconfirmed []uint32) (staleShards []uint32) {
	lapsedShards := f.subscription.takeLapsedShards()
	f.collectDoorbells() // The heartbeat covers the doorbells that preceded it.
	f.cluster.pushes.updateConfirmations(f.pushSubscriptions)
	now := getMonotonicTime()
	for index, shardID := range f.shardIDs {
		shard := f.shards[index]
		hadOutage := shard.wasUnavailable || lapsedShards.hasShard(shardID)
		_, isUnconfirmed := slices.BinarySearch(unconfirmed, shardID)
		isLagging := shard.isBehind && now-shard.behindSince >= staleLag
		shard.wasUnavailable = !shard.isConfirmed(!isUnconfirmed, now) || isLagging && shard.readFailureCount > 0
		if hadOutage {
			if !shard.wasUnavailable { // Otherwise the next heartbeat sets requiredPosition again.
				f.refreshLatestRoot(shard, true)
			}
			shard.requiredPosition = shard.getNewestPosition()
		}
		if shard.wasUnavailable || isLagging && shard.hasBeenCurrent || shard.storedPosition.Compare(shard.requiredPosition) < 0 {
			staleShards = append(staleShards, shardID)
		}
	}
	return staleShards
}

// listCurrentlyStaleShards is listStaleShards between heartbeats.
func (f *follower) listCurrentlyStaleShards() []uint32 {
	unconfirmed := newShardSet(f.cluster.shardCount, f.shardIDs...)
	unconfirmed.removeAll(f.cluster.hub.copyConfirmedShards())
	return f.listStaleShards(unconfirmed.listShards())
}

// saveLag keeps the lag of a removed shard that has been current, for a later assignment that returns it.
func (f *follower) saveLag(shard *followedShard, isStale bool) {
	now := getMonotonicTime()
	if shard.markBehind(now); isStale {
		shard.markBehind(now - staleLag)
	}
	if shard.hasBeenCurrent {
		f.behindSinceByShard[shard.reader.shard] = shard.behindSince
	}
}

func (f *follower) restoreLag(shard *followedShard) {
	if since, hasBeenCurrent := f.behindSinceByShard[shard.reader.shard]; hasBeenCurrent {
		shard.hasBeenCurrent = true
		shard.markBehind(since)
	}
}

// hasBacklog reports whether a shard is known to be behind, or does not know because its doorbells have not resumed. It takes the mutex.
func (f *follower) hasBacklog() bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.collectDoorbells()
	wait.Notify(f.subscription.wake)
	for index := range f.shards {
		if shard := f.shards[index]; shard.isBehind || shard.isHandling || shard.hasUnreadChanges() {
			return true
		}
	}
	return false
}
