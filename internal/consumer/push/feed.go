package push

import (
	"sync"
	"time"

	"github.com/fourwinds-freight/rootdiff/internal/consumer/doorbell"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

const (
	// maxConfirmationAge and maxSendDelay add up to less than the shortest retention margin, so a pushed
	// root stays diffable for the retention period. At that age a replica also refuses pages.
	maxConfirmationAge = time.Second
	maxSendDelay       = 500 * time.Millisecond
	// maxJoinDelay is how long a joiner waits for its first push.
	maxJoinDelay = maxConfirmationAge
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
	// isReading is true from the tick that selects the feed until its read has ended.
	isReading bool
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
	deadline     time.Time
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

// endLateSubscriptions ends the members if their confirmation has expired, and each joiner whose deadline has passed.
func (f *feed) endLateSubscriptions(now time.Time) {
	if now.Sub(f.confirmedAt) > maxConfirmationAge {
		f.endMembers(wire.PushUnavailable)
	}
	for s, late := range f.joiners {
		if now.After(late.deadline) {
			f.endSubscription(s, late.StartNumber, wire.PushUnavailable)
		}
	}
}

// needsRead reports whether a read would serve anybody. latest is nil if the node has lost the replica.
func (f *feed) needsRead(latest *doorbell.Publication) bool {
	if f.hasMembers() && latest != f.publication {
		return true
	}
	for _, waiting := range f.joiners {
		if latest == nil || waiting.isReachedBy(latest) {
			return true
		}
	}
	return false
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
