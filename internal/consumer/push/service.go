package push

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fourwinds-freight/rootdiff/internal/consumer/doorbell"
	"github.com/fourwinds-freight/rootdiff/internal/node/admission"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/internal/storage/history"
)

// SlotChecker is the part of a replica that knows the slots of held consumers.
type SlotChecker interface {
	// CheckSlot returns an error unless slot may get the roots that were published before the call.
	CheckSlot(slot wire.SlotID) error
}

// Replica is a local replica that may answer requests.
type Replica struct {
	Store interface {
		ReadLiveDiff(history.LiveDiffRequest, *history.LiveDiff) error
	}
	Slots SlotChecker
	// ClockMs is the shard clock.
	ClockMs uint64
	// ConfirmedAt is the latest time at which the replica's published root is known to have been current.
	ConfirmedAt time.Time
}

// Config configures a Service.
type Config struct {
	Slots *doorbell.Slots
	// GetReplica must not block.
	GetReplica func(shard uint32) (Replica, error)
	// Admission sets the tick. It may be nil.
	Admission *admission.Controller
	Budget    *admission.Budget
}

// Stats is a snapshot of a Service's gauges and counters.
type Stats struct {
	// MemberCount counts the pairs of a subscription and a shard, and EndedCount those that the node refused or ended by itself.
	MemberCount                                               int
	ReadCount, PushCount, MessageCount, BytesSent, EndedCount uint64
}

// Service pushes the diffs of one node. It has no timer while there is no subscription.
type Service struct {
	config     Config
	ctx        context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup
	wake       chan struct{}
	status     atomic.Pointer[nodeStatus]
	counters   struct{ readCount, pushCount, messageCount, sentBytes, endedCount atomic.Uint64 }

	mutex       sync.Mutex // Guards the fields below.
	subscribers []*subscriber
	feeds       map[uint32]*feed
	// activeFeeds include every feed that has a member or a joiner. The commit path wakes the loop for them.
	activeFeeds []*feed
	// The next tick rebuilds index if there are unindexed subscriptions, or it has prefixes of closed ones.
	index                  *prefixIndex
	unindexed              []*subscription
	hasClosedPrefixes      bool
	subscriptionCount      int
	lastSubscriptionNumber uint64

	// dueMutex follows subscriber.mutex, and guards the subscribers whose message the current tick sends.
	dueMutex       sync.Mutex
	dueSubscribers []*subscriber
}

// nodeStatus is what the heartbeats of a tick report. It is immutable.
type nodeStatus struct {
	// confirmedAt is the oldest confirmation of a feed that has members.
	confirmedAt       time.Time
	heartbeatInterval time.Duration
}

// NewService returns an idle Service.
func NewService(config Config) *Service {
	s := &Service{config: config, wake: make(chan struct{}, 1), feeds: map[uint32]*feed{}, index: new(prefixIndex)}
	s.ctx, s.cancel = context.WithCancel(context.Background())
	s.goroutines.Go((&fanOutLoop{Service: s}).run)
	return s
}

// Close ends every stream, and waits for the reads in progress.
func (s *Service) Close() {
	s.cancel()
	s.goroutines.Wait()
}

// Stats returns the current gauges and counters.
func (s *Service) Stats() Stats {
	counters := &s.counters
	stats := Stats{ReadCount: counters.readCount.Load(), PushCount: counters.pushCount.Load(), MessageCount: counters.messageCount.Load(),
		BytesSent: counters.sentBytes.Load(), EndedCount: counters.endedCount.Load()}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, f := range s.activeFeeds {
		f.mutex.Lock()
		stats.MemberCount += len(f.filteredMembers) + len(f.unfilteredMembers)
		f.mutex.Unlock()
	}
	return stats
}

// getFeed requires the mutex, as does activateFeed.
func (s *Service) getFeed(shard uint32) *feed {
	if s.feeds[shard] == nil {
		s.feeds[shard] = newFeed(shard)
	}
	return s.feeds[shard]
}

func (s *Service) activateFeed(f *feed) {
	if !f.isActive {
		f.isActive, s.activeFeeds = true, append(s.activeFeeds, f)
		s.config.Slots.SetListening(f.shard, s.wake, true)
	}
}

func (s *Service) addDueSubscriber(due *subscriber) {
	s.dueMutex.Lock()
	defer s.dueMutex.Unlock()
	s.dueSubscribers = append(s.dueSubscribers, due)
}
