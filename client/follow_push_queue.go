package client

import (
	"math/bits"
	"slices"
	"sync"
	"time"

	"github.com/fourwinds-freight/rootdiff/internal/base/invariants"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

// A push that arrives before the handler has taken the last is merged into that, so a slow consumer skips states. If too many
// cannot be merged, the shard leaves its subscription and reads one net diff. The functions require follower.mutex.

const (
	// Up to maxQueuedPushCount pushes of a shard wait for a handler that needs at most maxReplayTime for them all, as after a pause of the
	// process, and up to minQueuedPushCount for any handler.
	minQueuedPushCount, maxQueuedPushCount = 3, 64
	maxReplayTime                          = 20 * time.Millisecond
	// The estimate of a handler call moves by 1/handlerTimeDivisor of the difference to each measurement.
	handlerTimeDivisor = 16
)

// handlerTimes is the part of a follower that estimates the duration of a handler call.
type handlerTimes struct {
	meanHandlerTime, lastHandlerTime time.Duration
	// lastHandlerCallAt is the start of the latest call.
	lastHandlerCallAt time.Duration
}

// recordHandlerTime counts a long call as maxReplayTime, since the process may have been paused in it.
func (t *handlerTimes) recordHandlerTime(duration time.Duration) {
	t.lastHandlerTime = duration
	t.meanHandlerTime += (min(duration, maxReplayTime) - t.meanHandlerTime) / handlerTimeDivisor
}

// canReplay reports whether the handler is fast enough to take pushCount separate pushes of a shard instead of one net diff.
func (f *follower) canReplay(pushCount int) bool {
	if pushCount <= minQueuedPushCount {
		return true
	}
	handlerTime := max(f.meanHandlerTime, f.lastHandlerTime/handlerTimeDivisor)
	if f.handlerCount > 0 {
		handlerTime = max(handlerTime, (getMonotonicTime()-f.lastHandlerCallAt)/handlerTimeDivisor)
	}
	return pushCount <= maxQueuedPushCount && time.Duration(pushCount)*handlerTime <= maxReplayTime
}

// queuedPush owns its bytes.
type queuedPush struct {
	wire.Push
	behindSince time.Duration
	// chargedBytes counts toward the follower's buffer and its quota.
	chargedBytes int
}

// queuedPushPools hold, by size class, the pushes that no handler can refer to.
var queuedPushPools [bits.UintSize/2 + 1]sync.Pool

func getQueuedPushPool(byteCount int) *sync.Pool {
	return &queuedPushPools[bits.Len(uint(byteCount))/2]
}

// isPushMemoryPooled is false with a quota, which charges the length of the changes, so they get no spare capacity.
func (f *follower) isPushMemoryPooled() bool { return f.options.ReuseBytes && f.quota == nil }

// newQueuedPush returns an empty push with room for the changes of all sources, or nil if the follower may not hold them.
// replacedBytes is the charge of a push that it replaces.
func (f *follower) newQueuedPush(changeBytes, fingerprintBytes, replacedBytes int) *queuedPush {
	addedBytes := changeBytes - replacedBytes
	if addedBytes > 0 && (f.queuedPushBytes+addedBytes > followBufferBytes || f.quota != nil && !f.quota.GrowPage(addedBytes)) {
		return nil
	}
	f.queuedPushBytes += addedBytes
	var queued *queuedPush
	if f.isPushMemoryPooled() {
		queued, _ = getQueuedPushPool(changeBytes).Get().(*queuedPush)
	}
	if queued == nil {
		queued = new(queuedPush)
	}
	queued.Changes, queued.Fingerprints = slices.Grow(queued.Changes[:0], changeBytes), slices.Grow(queued.Fingerprints[:0], fingerprintBytes)
	queued.chargedBytes = changeBytes
	return queued
}

// recyclePush follows the last use of queued, whose charge the caller has released or passed on.
func (f *follower) recyclePush(queued *queuedPush) {
	if f.isPushMemoryPooled() {
		getQueuedPushPool(queued.chargedBytes).Put(queued)
	}
}

func (f *follower) releasePushBytes(byteCount int) {
	f.queuedPushBytes -= byteCount
	if f.quota != nil {
		f.releaseQuota(byteCount)
	}
}

// queuePush copies push, and reports whether there was room for it.
func (f *follower) queuePush(shard *followedShard, push *wire.Push, behindSince time.Duration) bool {
	count := len(shard.queuedPushes)
	if count > 0 && f.mergePush(shard, push) {
		return true
	}
	if !f.canReplay(count + 1) {
		return false
	}
	queued := f.newQueuedPush(len(push.Changes), len(push.Fingerprints), 0)
	if queued == nil {
		return false
	}
	changes, fingerprints := append(queued.Changes, push.Changes...), append(queued.Fingerprints, push.Fingerprints...)
	queued.Push, queued.behindSince = *push, behindSince
	queued.Changes, queued.Fingerprints = changes, fingerprints
	shard.queuedPushes = append(shard.queuedPushes, queued)
	return true
}

// mergePush reports whether it has replaced the last queued push by the net diff of that and push.
func (f *follower) mergePush(shard *followedShard, push *wire.Push) bool {
	last := &shard.queuedPushes[len(shard.queuedPushes)-1]
	earlier := *last
	if len(push.Changes) == 0 {
		earlier.Kind, earlier.Depth, earlier.To = min(earlier.Kind, push.Kind), min(earlier.Depth, push.Depth), push.To
		return true
	}
	changeBytes := len(earlier.Changes) + len(push.Changes)
	if changeBytes > wire.MaxPageBytes {
		return false
	}
	chargedBytes := max(changeBytes, earlier.chargedBytes)
	merged := f.newQueuedPush(chargedBytes, len(earlier.Fingerprints)+len(push.Fingerprints), earlier.chargedBytes)
	if merged == nil {
		return false
	}
	selection := shard.reader.selection
	if !wire.MergePushes(&merged.Push, &earlier.Push, push, selection.oldValues && !selection.keysOnly) {
		f.releasePushBytes(chargedBytes - earlier.chargedBytes)
		f.recyclePush(merged)
		return false
	}
	*last, merged.behindSince = merged, earlier.behindSince
	f.recyclePush(earlier)
	return true
}

func (f *follower) discardQueuedPushes(shard *followedShard) {
	if !shard.isHandling {
		shard.discardedSince = 0 // shard.behindSince covers it until the next diff is stored.
	} else if shard.discardedSince == 0 && len(shard.queuedPushes) > 0 {
		shard.discardedSince = shard.queuedPushes[0].behindSince
	}
	for _, queued := range shard.queuedPushes {
		f.releasePushBytes(queued.chargedBytes)
		f.recyclePush(queued)
	}
	shard.queuedPushes = nil
}

// deliverPushes delivers the queued pushes in a row. They are one diff that could not be merged, whose rest must not wait for every other shard.
func (f *follower) deliverPushes(w *worker, shard *followedShard) {
	for range len(shard.queuedPushes) {
		if !f.canReplay(len(shard.queuedPushes)) { // The handler has become slow since they arrived.
			f.stopPushes(shard)
			f.enqueueShard(shard)
			return
		}
		if f.deliverPush(w, shard); len(shard.queuedPushes) == 0 || f.isReloadDue || f.ctx.Err() != nil {
			return
		}
	}
}

// deliverPush hands the first queued push to the handler.
func (f *follower) deliverPush(w *worker, shard *followedShard) {
	queued, reader := shard.queuedPushes[0], &shard.reader
	invariants.Assertf(reader.fromKind == rootExact && reader.from.Generation == queued.FromGeneration && !reader.isMidDiff() && shard.call == nil && !shard.isFailed,
		"shard %d has a push from generation %d that does not continue its reader", reader.shard, queued.FromGeneration)
	shard.queuedPushes = slices.Delete(shard.queuedPushes, 0, 1)
	defer f.recyclePush(queued)
	f.queuedPushBytes -= queued.chargedBytes
	if f.quota != nil {
		defer f.releaseQuota(queued.chargedBytes)
	}
	now := getMonotonicTime()
	if queued.Kind == wire.PushProgress && f.skipProgress(shard, &queued.To, queued.Depth, now) {
		f.enqueueShard(shard)
		return
	}
	reader.from, shard.diffBytes = queued.To, int32(min(len(queued.Changes), wire.MaxPushBytes))
	batch := f.newBatch(w, shard, queued.To, queued.Depth)
	batch.Done, batch.CaughtUp = true, true
	w.pushed.Changes, w.pushed.ChangeCount = queued.Changes, queued.ChangeCount
	f.handleBatch(w, shard, &w.pushed, now)
	w.pushed.Changes = nil
}
