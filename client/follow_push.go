package client

import (
	"slices"
	"sync"
	"time"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/base/invariants"
	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

// A shard that keeps up with its doorbells subscribes to pushes, and then requests no pages. Each push takes
// the role of an answered call, so the rest of the follower treats both alike. Pushes cannot be merged, so
// a shard that falls behind them unsubscribes and reads one net diff. The functions require follower.mutex,
// except receivePush.

const (
	// maxQueuedPushCount bounds the pushes that wait behind a shard's call.
	maxQueuedPushCount = 2
	// resubscribeDelay follows every end of a subscription, so that a persistent cause costs little.
	resubscribeDelay = time.Second
)

// shardPushes is the part of a followedShard that receives pushes.
type shardPushes struct {
	pushSubscription *pushSubscription
	// queuedPushes continue from the target of the shard's call. They stay valid after the subscription ends.
	queuedPushes  []*pushedCall
	resubscribeAt time.Duration
}

type pushedCall struct {
	call  readCall
	page  rootdiffv1.PageReadResult
	to    wire.Root
	depth uint8
}

// pushedCallPool holds the calls, with the memory of their changes, that a handler with ReuseBytes has finished.
var pushedCallPool = sync.Pool{New: func() any { return new(pushedCall) }}

// newPushedCall copies push. A quota charges the length of the changes, so they then get no spare capacity.
func (f *follower) newPushedCall(push *wire.Push) (pushed *pushedCall) {
	if f.options.ReuseBytes && f.quota == nil {
		pushed = pushedCallPool.Get().(*pushedCall)
		pushed.call.pooledPush = pushed
	} else {
		pushed = new(pushedCall)
	}
	page := &pushed.page
	page.Changes, page.ChangeCount, page.Done = append(page.Changes[:0], push.Changes...), push.ChangeCount, true
	pushed.call.result, pushed.to, pushed.depth = page, push.To, push.Depth
	return pushed
}

// recyclePush follows the last use of call.
func recyclePush(call *readCall) {
	if call.pooledPush != nil {
		pushedCallPool.Put(call.pooledPush)
	}
}

// startPushes follows the handling of a diff that a doorbell caused and that fitted in one page.
func (f *follower) startPushes(shard *followedShard, call *readCall, now time.Duration) {
	if shard.pushSubscription != nil || call.nodeID == 0 || now < shard.resubscribeAt || f.ctx.Err() != nil {
		return
	}
	f.collectDoorbells()
	if shard.call != nil || shard.hasUnreadChanges() {
		return
	}
	f.setPushSubscription(shard, f.cluster.pushes.subscribe(call.nodeID, call.isFallback, &shard.reader, func(s *pushSubscription, push wire.Push) {
		f.receivePush(shard, s, &push)
	}))
}

// setPushSubscription also keeps doorbells from waking a follower that has no use for them.
func (f *follower) setPushSubscription(shard *followedShard, next *pushSubscription) {
	if shard.pushSubscription != nil {
		f.pushedShardCount--
		shard.resubscribeAt = getMonotonicTime() + wait.AddJitter(resubscribeDelay)
	}
	if next != nil {
		f.pushedShardCount++
	}
	shard.pushSubscription = next
	f.subscription.isPassive.Store(f.pushedShardCount == len(f.shards))
}

// stopPushes unsubscribes shard and discards its queued pushes.
func (f *follower) stopPushes(shard *followedShard) {
	if shard.pushSubscription != nil {
		f.cluster.pushes.unsubscribe(shard.pushSubscription)
		f.setPushSubscription(shard, nil)
	}
	for _, pushed := range shard.queuedPushes {
		f.reservedBytes -= len(pushed.page.Changes)
		if f.quota != nil {
			f.releaseQuota(len(pushed.page.Changes))
		}
	}
	shard.queuedPushes = nil
}

// receivePush runs on a stream's or the monitor's goroutine.
func (f *follower) receivePush(shard *followedShard, s *pushSubscription, push *wire.Push) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	byteCount := len(push.Changes)
	switch {
	case shard.pushSubscription != s:
		return
	case push.IsEnd:
		f.setPushSubscription(shard, nil)
	case len(shard.queuedPushes) >= maxQueuedPushCount || f.reservedBytes+byteCount > followBufferBytes ||
		f.quota != nil && byteCount > 0 && !f.quota.GrowPage(byteCount):
		f.stopPushes(shard)
	default:
		shard.queuedPushes = append(shard.queuedPushes, f.newPushedCall(push))
		f.reservedBytes += byteCount
	}
	f.enqueueShard(shard)
	wait.Notify(f.subscription.wake)
}

// takePush makes the first queued push the call of shard, unless that has one.
func (f *follower) takePush(shard *followedShard) {
	if shard.call != nil || len(shard.queuedPushes) == 0 {
		return
	}
	pushed, reader := shard.queuedPushes[0], &shard.reader
	invariants.Assertf(reader.fromKind == rootExact && !reader.isMidDiff() && !shard.isFailed, "shard %d has a push in the middle of a diff or after a failure", reader.shard)
	shard.queuedPushes = slices.Delete(shard.queuedPushes, 0, 1)
	reader.toKind, reader.to = rootExact, pushed.to
	shard.call, shard.isCallDone, shard.callDepth, shard.reservedBytes = &pushed.call, true, pushed.depth, len(pushed.page.Changes)
	if f.quota != nil {
		shard.quotaBytes = shard.reservedBytes
	}
	f.callCount++
}
