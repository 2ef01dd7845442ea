package client

import (
	"time"

	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

// A pushed shard that advances without a write to the follower's keys gets no batch. Its stored cursor then ages, so all such
// shards get an empty batch after a refresh interval. The functions require follower.mutex.

const (
	minRefreshInterval = time.Minute
	// Each shard extends the refresh interval by refreshCost, which keeps the empty batches of an HTTP stream below 2 KB/s.
	refreshCost = 250 * time.Millisecond
)

// cursorRefresh is the part of a follower that schedules the empty batches.
type cursorRefresh struct {
	// refreshTimer runs for refreshInterval, which is 0 while no batch is withheld.
	refreshTimer    *time.Timer
	refreshInterval time.Duration
}

// skipProgress reports whether it has advanced shard without a batch, to a target before which no key of the filter was written.
func (f *follower) skipProgress(shard *followedShard, target *wire.Root, depth uint8, now time.Duration) bool {
	if shard.hasWithheldBatch {
		depth = min(depth, shard.callDepth)
	}
	if !f.withholdBatch(shard) {
		return false
	}
	shard.reader.from, shard.callDepth = *target, depth
	shard.recordStoredDiff(target.Position, now)
	return true
}

// withholdBatch reports whether the empty batch of shard may wait for the refresh, and if so schedules that.
func (f *follower) withholdBatch(shard *followedShard) bool {
	interval := min(max(time.Duration(len(f.shards))*refreshCost, minRefreshInterval), wire.GetMaxCursorDelay(f.cluster.pushes.getRetention()))
	if interval < f.refreshInterval { // The retention period has been lowered.
		f.scheduleRefresh(interval)
	}
	if interval < wire.MinProgressInterval {
		return false
	}
	if shard.hasWithheldBatch = true; f.refreshInterval == 0 {
		f.scheduleRefresh(interval)
	}
	return true
}

func (f *follower) scheduleRefresh(interval time.Duration) {
	f.stopRefresh()
	f.refreshInterval, f.refreshTimer = interval, time.AfterFunc(interval, f.refreshCursors)
}

func (f *follower) stopRefresh() {
	if f.refreshTimer != nil {
		f.refreshTimer.Stop()
	}
}

// refreshCursors takes the mutex. It leaves a shard that is behind to the next refresh, since the diff that it waits for may be withheld too.
func (f *follower) refreshCursors() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.refreshInterval = 0
	for index := 0; index < len(f.shards) && f.ctx.Err() == nil; index++ {
		shard := f.shards[index]
		if !shard.hasWithheldBatch {
			continue
		}
		if len(shard.queuedPushes) > 0 {
			shard.queuedPushes[0].Kind = wire.PushDiff
		} else if shard.call != nil || shard.isFailed || shard.hasUnreadChanges() {
			f.withholdBatch(shard)
		} else {
			from := &shard.reader.from
			f.queuePush(shard, &wire.Push{Kind: wire.PushDiff, Depth: shard.callDepth, FromGeneration: from.Generation, To: *from}, getMonotonicTime())
			f.enqueueShard(shard)
		}
	}
	wait.Notify(f.subscription.wake)
}

// listIdleShards returns the current shards whose cursor trails only because their batch is withheld, and the generations of those
// cursors. A group's lag would otherwise grow until the refresh. It takes the mutex.
func (f *follower) listIdleShards() (shards []uint32, generations []uint64) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	confirmed := f.copyConfirmedShards()
	f.collectDoorbells()
	wait.Notify(f.subscription.wake)
	for index, shardID := range f.shardIDs {
		// A pushed shard can be idle before its first progress.
		shard := f.shards[index]
		if isIdle := shard.hasWithheldBatch || shard.pushState == pushActive; isIdle && !shard.isBehind && confirmed.hasShard(shardID) {
			shards, generations = append(shards, shardID), append(generations, getOldestGeneration(shard.cursor))
		}
	}
	return shards, generations
}
