package push

import (
	"sync"
	"time"

	"github.com/fourwinds-freight/rootdiff/internal/consumer/doorbell"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

const (
	// A follower that is maxFollowerDelay behind ends its subscriptions, since the leader is ahead of it. Each of them would have to join
	// again, and extends that time by moveCost. No replica is ahead of the leader, so its subscriptions wait for maxOwnDelay.
	maxFollowerDelay = time.Second
	moveCost         = time.Millisecond
	maxOwnDelay      = 4 * time.Second
	// sendAllowance is the part of wire.GetMaxPushAge that is left for sending a push.
	sendAllowance = 500 * time.Millisecond
	// maxJoinCost bounds the joins of one tick to about 50 ms of CPU time. The others wait, and so share fewer reads.
	// A log entry between a joiner's root and the latest one costs as much as entryJoinCost joiners.
	maxJoinCost, entryJoinCost = 30_000, 4
)

// feed is the state of one shard.
type feed struct {
	shard uint32

	mutex sync.Mutex
	// isActive is true while the loop has the feed, or will take it from Service.activatedFeeds.
	isActive bool
	// A subscription is in at most one of the maps. filteredMembers have prefixes, and are found through the index.
	filteredMembers, unfilteredMembers map[*subscription]member
	joiners                            map[*subscription]*joiner
	// Each member has the changes up to publication, which was current at confirmedAt. slots is of its replica.
	// The three mean nothing without members.
	publication *doorbell.Publication
	confirmedAt time.Time
	slots       SlotChecker
	// refusedGeneration is the target of the last push that a crowd was refused, at refusedAt.
	refusedGeneration uint64
	refusedAt         time.Time
	// joinedAt is when the joiners began to wait for their turn, so no later than the request of any.
	joinedAt time.Time
	// isReading is true from the tick that selects the feed, at selectedAt, until its read has ended. hasJoinTurn says whether that read admits joiners.
	isReading, hasJoinTurn bool
	selectedAt             time.Time
}

type member struct {
	// sentGeneration is the target of the last push.
	sentGeneration uint64
	startNumber    uint32
}

// joiner is a subscription that waits for its first push. It is immutable.
type joiner struct {
	wire.PushShardRequest
	subscription *subscription
	requestedAt  time.Time
}

func newFeed(shard uint32) *feed {
	return &feed{shard: shard, filteredMembers: map[*subscription]member{}, unfilteredMembers: map[*subscription]member{}, joiners: map[*subscription]*joiner{}}
}

// getMembers returns the map for s. It requires the mutex, as do the remaining methods.
func (f *feed) getMembers(s *subscription) map[*subscription]member {
	if len(s.prefixes) == 0 {
		return f.unfilteredMembers
	}
	return f.filteredMembers
}

func (f *feed) hasMembers() bool { return len(f.filteredMembers)+len(f.unfilteredMembers) > 0 }

func (f *feed) removeSubscription(s *subscription) {
	delete(f.getMembers(s), s)
	delete(f.joiners, s)
}

// endSubscription removes s, which is a member or a joiner with startNumber, and tells its consumer.
func (f *feed) endSubscription(s *subscription, startNumber uint32, kind wire.PushKind) {
	f.removeSubscription(s)
	s.subscriber.queueEnd(wire.PushAddress{SubscriptionID: s.id, Shard: f.shard, StartNumber: startNumber}, kind)
}

func (f *feed) endMembers(kind wire.PushKind) {
	for _, members := range []map[*subscription]member{f.filteredMembers, f.unfilteredMembers} {
		for s, ended := range members {
			f.endSubscription(s, ended.startNumber, kind)
		}
	}
}

func (f *feed) endSubscriptions(kind wire.PushKind) {
	f.endMembers(kind)
	for s, ended := range f.joiners {
		f.endSubscription(s, ended.StartNumber, kind)
	}
}

// repeatsRefusedPush reports whether a join from fromGeneration includes a push that a crowd was refused. After maxFromAge the age of
// the root decides, since a recovery can reuse generations.
func (f *feed) repeatsRefusedPush(fromGeneration uint64, now time.Time) bool {
	return fromGeneration < f.refusedGeneration && now.Sub(f.refusedAt) < maxFromAge
}

// getMaxDelay returns the delay of replica from which the subscriptions are better served by another.
func (f *feed) getMaxDelay(replica *Replica) time.Duration {
	if replica.IsLeader {
		return maxOwnDelay
	}
	return min(maxFollowerDelay+time.Duration(len(f.filteredMembers)+len(f.unfilteredMembers)+len(f.joiners))*moveCost, maxOwnDelay)
}

// getMaxConfirmationAge returns the age up to which a pushed root stays diffable for the retention period.
func getMaxConfirmationAge(retention time.Duration) time.Duration {
	return wire.GetMaxPushAge(retention) - sendAllowance
}

// isConfirmed reports whether the root of replica may be pushed. If not, the subscriptions wait for a later confirmation, or for
// endLateSubscriptions.
func (f *feed) isConfirmed(replica *Replica, retention time.Duration) bool {
	return time.Since(replica.ConfirmedAt) <= min(getMaxConfirmationAge(retention), f.getMaxDelay(replica))
}

// endLateSubscriptions ends the members and joiners that another replica would serve sooner. A joiner that only waits for its turn
// stays, since it would wait there too. A delay counts from resumedAt at the earliest: after a stall of this node, its replicas are
// confirmed again before a consumer could have moved.
func (f *feed) endLateSubscriptions(replica *Replica, latest *doorbell.Publication, now, resumedAt time.Time, retention time.Duration) {
	maxDelay := f.getMaxDelay(replica)
	getDelay := func(since time.Time) time.Duration { return min(now.Sub(since), now.Sub(resumedAt)) }
	isReplicaLate := getDelay(replica.ConfirmedAt) > maxDelay || f.isReading && getDelay(f.selectedAt) > maxOwnDelay
	if isReplicaLate || getDelay(f.confirmedAt) > maxDelay {
		if now.Sub(f.confirmedAt) <= getMaxConfirmationAge(retention) {
			for s := range f.filteredMembers {
				f.sendProgress(s) // A join from a recent root is cheap.
			}
		}
		f.endMembers(wire.PushUnavailable)
	}
	if !isReplicaLate && getDelay(f.joinedAt) <= maxDelay {
		return
	}
	for s, waiting := range f.joiners {
		if isReplicaLate || getDelay(waiting.requestedAt) > maxDelay && !waiting.isReachedBy(latest) {
			f.endSubscription(s, waiting.StartNumber, wire.PushUnavailable)
		}
	}
}

// sendProgress tells s the feed's root, if it is a filtered member and that has advanced without a push to it.
func (f *feed) sendProgress(s *subscription) {
	if previous, isMember := f.filteredMembers[s]; isMember && previous.sentGeneration != f.publication.Root.Generation {
		f.sendPush(s, previous, nil)
	}
}

// estimateJoinCost returns the cost of admitting the joiners that latest has reached, in units of one joiner. It is 0 if there are none.
func (f *feed) estimateJoinCost(latest *doorbell.Publication) (cost int) {
	oldestGeneration := latest.Root.Generation
	for _, waiting := range f.joiners {
		if waiting.isReachedBy(latest) {
			cost, oldestGeneration = cost+1, min(oldestGeneration, waiting.From.Generation)
		}
	}
	return cost + int(min(latest.Root.Generation-oldestGeneration, maxJoinCost))*entryJoinCost
}

func (j *joiner) isReachedBy(target *doorbell.Publication) bool {
	return target.Root.Generation >= max(j.MinGeneration, j.From.Generation)
}

// sendPush advances s from the generation of previous to f.publication. It ends s instead if its slot has closed or its
// subscriber's queue is full. changes is nil for wire.PushProgress.
func (f *feed) sendPush(s *subscription, previous member, changes *selectedChanges) {
	push := wire.Push{PushAddress: wire.PushAddress{SubscriptionID: s.id, Shard: f.shard, StartNumber: previous.startNumber},
		FromGeneration: previous.sentGeneration, To: f.publication.Root, Depth: f.publication.GetMinimumDepthAfter(previous.sentGeneration)}
	if f.slots.CheckSlot(s.slot) != nil || !s.subscriber.queuePush(&push, changes, f.confirmedAt) {
		f.endSubscription(s, previous.startNumber, wire.PushRefused)
		return
	}
	f.getMembers(s)[s] = member{push.To.Generation, previous.startNumber}
}
