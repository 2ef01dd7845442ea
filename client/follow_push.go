package client

import (
	"slices"
	"time"

	"github.com/fourwinds-freight/rootdiff/internal/base/recycle"
	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

// When a doorbell rings for a shard that has caught up, the shard joins a subscription instead of requesting a page. From
// its first push on it needs neither doorbells nor pages, and costs nothing while its keys are not written. If it leaves the
// subscription, its doorbells resume and tell whether it is behind. The functions require follower.mutex, except those of pushReceiver.

const (
	// resubscribeDelay is spent on pages after a shard has left a subscription for a cause that may persist.
	resubscribeDelay = time.Second
	// Each shard extends the progress interval by progressCost, which keeps a follower without changes at 1.6 KB/s.
	progressCost = 30 * time.Millisecond
	// A follower is sparse if it has prefixes and more than maxDenseShardCount shards. Most of its pages would be empty, and those of
	// thousands of such followers would keep a cluster overloaded. So its shards repeat a join that fails because of a node.
	maxDenseShardCount  = 16
	maxJoinFailureCount = 20
	joinRetryDelay      = 250 * time.Millisecond
	// Each deferred shard of the client extends that delay by deferredJoinCost, so that a gateway's retries take a fraction of a core.
	deferredJoinCost = 3 * time.Microsecond
)

// pushState is the life cycle of a shard in a subscription.
type pushState uint8

const (
	pushOff pushState = iota
	// pushJoining lasts from the request until the first push.
	pushJoining
	// pushActive mutes the doorbells.
	pushActive
)

// shardPushes is the part of a followedShard that receives pushes.
type shardPushes struct {
	// pushSubscription is nil in pushOff.
	pushSubscription *pushSubscription
	// queuedPushes continue from the reader's root. They stay valid in pushOff.
	queuedPushes []*queuedPush
	// pushedGeneration is the origin of the next push.
	pushedGeneration uint64
	resubscribeAt    time.Duration
	// pushesExpireAt is when the confirmation of its last subscription expires. Until then the resumed doorbells need none.
	pushesExpireAt time.Duration
	startNumber    uint32
	// diffBytes is the size of the diff in progress, or else of the last one, up to wire.MaxPushBytes.
	diffBytes int32
}

type pushFlags struct {
	pushState pushState
	// joinFailureCount counts the joins since the last push or page.
	joinFailureCount uint8
	withheldBatch    withheldBatchState
}

// setPushState mutes or resumes the doorbells, and leaves the subscription in pushOff.
func (f *follower) setPushState(shard *followedShard, next pushState) {
	if next == pushActive {
		f.subscription.setMuted(shard.reader.shard, true)
	} else if shard.pushState == pushActive {
		// Its next doorbell or join says whether it has been behind since then. The pushes that the handler has yet to store do not.
		confirmedAt := f.cluster.pushes.getConfirmedTime(shard.pushSubscription)
		shard.addLagMark(shard.pushedGeneration+1, confirmedAt.Sub(processStart))
		if !isConfirmationExpired(confirmedAt, time.Now()) {
			shard.pushesExpireAt = confirmedAt.Sub(processStart) + staleLag
		}
		if f.ctx.Err() == nil {
			f.subscription.setMuted(shard.reader.shard, false)
		}
	}
	shard.pushState = next
	if s := shard.pushSubscription; next == pushOff {
		shard.pushSubscription = nil
		if s.shardCount--; s.shardCount == 0 {
			f.cluster.pushes.unsubscribe(s)
			f.forgetSubscription(s)
		}
		f.scheduleRootCheck(shard)
		wait.Notify(f.subscription.wake)
	}
}

// forgetSubscription keeps further shards from joining s.
func (f *follower) forgetSubscription(s *pushSubscription) {
	if f.pushSubscriptions[s.pushRoute] == s {
		delete(f.pushSubscriptions, s.pushRoute)
	}
}

// acceptsPushes is false for a fenced sink, since pushes lack the reverted keys, and with StandbyOnly, since they do not wait for the standby site.
func (f *follower) acceptsPushes() bool { return !f.options.FencedSink && !f.options.StandbyOnly }

// canJoin reports whether the diff that shard needs is probably short.
func (f *follower) canJoin(shard *followedShard) bool {
	reader := &shard.reader
	return shard.isLive() && reader.fromKind == rootExact && reader.slot == shard.slot && shard.reconciler == nil && shard.readFailureCount == 0 &&
		shard.diffBytes <= wire.MaxPushBytes/2 && f.acceptsPushes() && getMonotonicTime() >= shard.resubscribeAt && f.ctx.Err() == nil
}

func (f *follower) isSparse(shard *followedShard) bool {
	return len(f.shards) > maxDenseShardCount && len(shard.reader.selection.prefixes) > 0
}

// startPushes applies to a shard that needs a page, and does nothing if it should get one.
func (f *follower) startPushes(shard *followedShard) {
	if !f.canJoin(shard) {
		return
	}
	pushes, reader := &f.cluster.pushes, &shard.reader
	route, found := pushes.selectRoute(reader.shard, reader.slot)
	if f.isSparse(shard) && (!found || pushes.isOverdue(route.nodeID)) { // A page would fail or wait too.
		f.deferJoin(shard)
		return
	}
	s := f.pushSubscriptions[route]
	if found && s == nil {
		s = pushes.subscribe(route, reader, time.Duration(len(f.shards))*progressCost, f)
	}
	if s == nil {
		return
	}
	f.pushSubscriptions[route] = s
	s.shardCount++
	shard.pushSubscription, shard.pushedGeneration, shard.startNumber = s, reader.from.Generation, max(shard.startNumber+1, 1)
	f.setPushState(shard, pushJoining)
	pushes.sendShardRequest(s, &wire.PushShardRequest{PushAddress: wire.PushAddress{SubscriptionID: s.id, Shard: reader.shard, StartNumber: shard.startNumber},
		From: reader.from, MinGeneration: shard.latest.Generation})
}

// joinEarly follows a diff that has caught up. If sparse followers waited for a doorbell, the first writes after their start would
// make all their shards join at once.
func (f *follower) joinEarly(shard *followedShard) {
	if shard.pushState == pushOff && f.isSparse(shard) && shard.call == nil && !shard.isBackingOff && !shard.hasUnreadChanges() {
		f.startPushes(shard)
	}
}

// deferJoin pauses shard until the follower's next retry. The joins of all such shards then share a message.
// Its replicas may have moved, so it refreshes the topology, as a page does that each of them has failed.
func (f *follower) deferJoin(shard *followedShard) {
	if len(f.deferredShards) == 0 {
		f.cluster.client.refreshTopology()
		delay := f.cluster.pushes.processDelay.extendTimeout(joinRetryDelay) + time.Duration(f.cluster.deferredJoinCount.Load())*deferredJoinCost
		f.runLater(wait.AddJitter(delay), func() {
			shards := f.deferredShards
			f.deferredShards = nil
			f.cluster.deferredJoinCount.Add(-int64(len(shards)))
			for _, deferred := range shards {
				deferred.isBackingOff = false
				f.enqueueShard(deferred)
			}
		})
	}
	f.cluster.deferredJoinCount.Add(1)
	shard.isBackingOff, f.deferredShards = true, append(f.deferredShards, shard)
}

// stopPushes takes shard out of its subscription, and discards its queued pushes.
func (f *follower) stopPushes(shard *followedShard) {
	if s := shard.pushSubscription; s != nil {
		f.cluster.pushes.sendShardRequest(s, &wire.PushShardRequest{PushAddress: wire.PushAddress{SubscriptionID: s.id, Shard: shard.reader.shard}})
		f.leaveSubscription(shard, wire.PushRefused)
	}
	f.discardQueuedPushes(shard)
}

// leaveSubscription lets shard join another replica if its own was unavailable and it has had a push, which guarantees progress.
func (f *follower) leaveSubscription(shard *followedShard, kind wire.PushKind) {
	switch {
	case kind == wire.PushUnavailable && shard.pushState == pushActive:
		shard.joinFailureCount = 0
	case kind == wire.PushUnavailable && f.isSparse(shard) && shard.joinFailureCount < maxJoinFailureCount:
		if shard.joinFailureCount++; shard.joinFailureCount > 1 {
			f.deferJoin(shard)
		}
	default:
		shard.resubscribeAt, shard.joinFailureCount = getMonotonicTime()+wait.AddJitter(resubscribeDelay), 0
	}
	// Until a page has read the refused diff, each join would ask for it again. With a quota a join may still succeed sooner than a page.
	if kind == wire.PushRefused && f.quota == nil {
		shard.diffBytes = wire.MaxPushBytes
	}
	f.setPushState(shard, pushOff)
}

func (f *follower) endSubscription(s *pushSubscription, kind wire.PushKind, isNodeFault bool) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.forgetSubscription(s)
	for index := 0; index < len(f.shards) && s.shardCount > 0; index++ {
		if shard := f.shards[index]; shard.pushSubscription == s {
			if isNodeFault {
				f.cluster.avoidPageReplica(shard.reader.shard, s.nodeID)
			}
			f.leaveSubscription(shard, kind)
			f.enqueueShard(shard)
		}
	}
}

func (f *follower) receivePushes(s *pushSubscription, decoder *wire.Decoder, behindSince time.Duration) error {
	f.mutex.Lock()
	defer func() {
		hasBatch := !f.ready.isEmpty()
		f.receivedPush = wire.Push{}
		f.mutex.Unlock()
		if hasBatch {
			wait.Notify(f.subscription.wake)
		}
	}()
	for decoder.Len() > 0 && peekSubscriptionID(*decoder) == s.id {
		push := &f.receivedPush
		if decoder.ReadPush(push); decoder.Err() != nil {
			break
		}
		shard := f.findShard(push.Shard)
		switch {
		case shard == nil || shard.pushSubscription != s || shard.startNumber != push.StartNumber:
		case push.Kind.IsEnd():
			if push.Kind == wire.PushUnavailable {
				f.cluster.avoidPageReplica(push.Shard, s.nodeID)
			}
			f.leaveSubscription(shard, push.Kind)
			f.enqueueShard(shard)
		case !shard.isNextPush(push):
			return wire.ErrMalformed
		case push.IsCompressed:
			changes, err := wire.DecompressChanges(push.Changes, recycle.TakeBuffer)
			if err != nil {
				return err
			}
			push.Changes, push.IsCompressed = changes, false
			f.acceptPush(shard, push, behindSince)
			recycle.RecycleBuffer(changes)
		default:
			f.acceptPush(shard, push, behindSince)
		}
	}
	return decoder.Err()
}

// isNextPush reports whether push continues the earlier ones. Only the first may say that the shard has not advanced.
func (s *followedShard) isNextPush(push *wire.Push) bool {
	isConfirmation := s.pushState == pushJoining && push.To == s.reader.from && len(push.Changes) == 0
	return push.FromGeneration == s.pushedGeneration && (push.To.Generation > push.FromGeneration || isConfirmation)
}

func (f *follower) acceptPush(shard *followedShard, push *wire.Push, behindSince time.Duration) {
	if shard.needsCurrentRoot { // A doorbell has regressed since the request.
		f.stopPushes(shard)
		f.enqueueShard(shard)
		return
	}
	if shard.pushState == pushJoining {
		f.setPushState(shard, pushActive)
		// A doorbell that is ahead of this push would never be reached if the rest changes no key of the filter.
		if shard.latest.Compare(push.To.Position) > 0 {
			shard.latest = push.To
		}
		if shard.requiredPosition.Compare(push.To.Position) > 0 {
			shard.requiredPosition = push.To.Position
		}
		// The first push has the changes of all earlier doorbells, and may be much later.
		shard.limitLagMarks(push.To.Generation)
		shard.deleteLagMarks(push.FromGeneration)
	}
	if shard.pushedGeneration = push.To.Generation; push.To.Generation == push.FromGeneration {
		shard.isBehind = shard.isBehind && shard.isHandling
		return
	}
	if push.Kind == wire.PushProgress && len(shard.queuedPushes) == 0 && !shard.isHandling && f.skipProgress(shard, &push.To, push.Depth, behindSince) {
		return
	}
	if !f.queuePush(shard, push, behindSince) {
		f.stopPushes(shard)
	}
	shard.markBehind(behindSince)
	f.enqueueShard(shard)
}

// findShard returns nil for a shard that is not followed.
func (f *follower) findShard(shardID uint32) *followedShard {
	if len(f.shards) == int(f.cluster.shardCount) && shardID < f.cluster.shardCount {
		return f.shards[shardID]
	}
	if index, found := slices.BinarySearch(f.shardIDs, shardID); found {
		return f.shards[index]
	}
	return nil
}

// isConfirmed returns whether s is not stale, given what its doorbells say. It follows updateConfirmations.
func (s *followedShard) isConfirmed(hasConfirmedDoorbells bool, now time.Duration) bool {
	if s.pushState == pushActive {
		return s.pushSubscription.isConfirmed
	}
	return hasConfirmedDoorbells || now < s.pushesExpireAt
}

// copyConfirmedShards returns a set that has those of the followed shards that are not stale.
func (f *follower) copyConfirmedShards() shardSet {
	confirmed, now := f.cluster.hub.copyConfirmedShards(), getMonotonicTime()
	f.cluster.pushes.updateConfirmations(f.pushSubscriptions)
	for index, shardID := range f.shardIDs {
		confirmed.setShard(shardID, f.shards[index].isConfirmed(confirmed.hasShard(shardID), now))
	}
	return confirmed
}
