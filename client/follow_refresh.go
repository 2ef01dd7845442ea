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
	// retentionCheckInterval bounds the time in which a follower without pushes learns of a lowered retention period.
	retentionCheckInterval = 5 * time.Second
)

// withheldBatchState says whether the reader of a shard has advanced without a batch.
type withheldBatchState uint8

const (
	batchNotWithheld withheldBatchState = iota
	batchWithheld
	// batchDue follows a refresh. The shard's next page or push reaches the handler, even if it is empty.
	batchDue
)

// cursorRefresh is the part of a follower that schedules the empty batches.
type cursorRefresh struct {
	// refreshTimer runs for refreshInterval, which is 0 while no batch is withheld.
	refreshTimer        *time.Timer
	refreshInterval     time.Duration
	isCheckingRetention bool
}

// skipProgress reports whether it has advanced shard without a batch, to a target before which no key of the filter was written.
func (f *follower) skipProgress(shard *followedShard, target *wire.Root, depth uint8, now time.Duration) bool {
	if shard.withheldBatch == batchDue || !f.updateRefreshTimer() {
		return false
	}
	if shard.withheldBatch == batchWithheld {
		depth = min(depth, shard.callDepth)
	}
	shard.withheldBatch = batchWithheld
	shard.reader.from, shard.callDepth = *target, depth
	shard.recordStoredDiff(target.Position, now)
	return true
}

func (f *follower) getRefreshInterval() time.Duration {
	return min(max(time.Duration(len(f.shards))*refreshCost, minRefreshInterval), wire.GetMaxCursorDelay(f.cluster.pushes.getRetention()))
}

// updateRefreshTimer reports whether an empty batch may wait for the refresh, and if so schedules that.
func (f *follower) updateRefreshTimer() bool {
	interval := f.getRefreshInterval()
	mayWait := interval >= wire.MinProgressInterval
	if interval < f.refreshInterval || mayWait && f.refreshInterval == 0 { // The first applies if the retention period has been lowered.
		f.scheduleRefresh(interval)
	}
	if mayWait && !f.isCheckingRetention {
		f.isCheckingRetention = true
		f.runLater(retentionCheckInterval, f.checkRetention)
	}
	return mayWait
}

// checkRetention repeats itself while a batch is withheld. Only pushes and the topology have the retention period.
func (f *follower) checkRetention() {
	if f.isCheckingRetention = f.refreshInterval > 0 && f.ctx.Err() == nil; !f.isCheckingRetention {
		return
	}
	f.runLater(retentionCheckInterval, f.checkRetention)
	if len(f.pushSubscriptions) > 0 || f.refreshInterval <= retentionCheckInterval {
		return
	}
	go func() {
		<-f.cluster.client.refreshTopology()
		f.runLater(0, func() {
			if f.getRefreshInterval() < f.refreshInterval {
				f.scheduleRefresh(0)
			}
		})
	}()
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

// refreshCursors makes each withheld batch due, and takes the mutex. It repeats itself until the handler has had them all, since a
// queued push can be discarded.
func (f *follower) refreshCursors() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.refreshInterval = 0
	for index := 0; index < len(f.shards) && f.ctx.Err() == nil; index++ {
		shard := f.shards[index]
		if shard.withheldBatch == batchNotWithheld {
			continue
		}
		shard.withheldBatch = batchDue
		f.updateRefreshTimer()
		if shard.call == nil && !shard.isFailed && !shard.hasUnreadChanges() {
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
		if isIdle := shard.withheldBatch != batchNotWithheld || shard.pushState == pushActive; isIdle && !shard.isBehind && confirmed.hasShard(shardID) {
			shards, generations = append(shards, shardID), append(generations, getOldestGeneration(shard.cursor))
		}
	}
	return shards, generations
}
