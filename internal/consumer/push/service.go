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
	// HasFollowers is true for a leader of other replicas.
	IsLeader, HasFollowers bool
}

// Config configures a Service.
type Config struct {
	Slots *doorbell.Slots
	// GetRetention and GetReplica must not block.
	GetRetention func() wire.RetentionPolicy
	GetReplica   func(shard uint32) (Replica, error)
	// Admission sets the tick. It may be nil.
	Admission *admission.Controller
	Budget    *admission.Budget
	// CoreCount scales the pushes to a crowd.
	CoreCount int
}

// Stats is a snapshot of a Service's gauges and counters.
type Stats struct {
	// MemberCount counts the pairs of a subscription and a shard, and EndedCount those that the node refused or ended by itself.
	MemberCount                                                          int
	ReadCount, PushCount, MessageCount, BytesSent, JoinCount, EndedCount uint64
}

// Service pushes the diffs of one node.
type Service struct {
	config     Config
	ctx        context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup
	wake       chan struct{}
	status     atomic.Pointer[nodeStatus]
	counters   struct{ readCount, pushCount, messageCount, sentBytes, joinCount, endedCount atomic.Uint64 }

	memory pushMemory
	// readAccount is charged the large diffs of all feedReaders.
	readAccount *admission.Account
	// crowdBytes is the size of the pushes to crowds since the start of the tick.
	crowdBytes atomic.Int64

	// feeds is indexed by shard. An element is set once.
	feeds [wire.MaxShardCount]atomic.Pointer[feed]

	// mutex guards what the loop takes from the other goroutines. It is held only briefly, so that a flood of requests delays no tick.
	mutex          sync.Mutex
	subscribers    []*subscriber
	activatedFeeds []*feed
	// dueSubscribers get a message in the current tick.
	dueSubscribers []*subscriber
	// The next tick rebuilds the index of indexVersion if there are unindexed subscriptions, or it has prefixes of closed ones.
	indexVersion           uint64
	unindexed              []*subscription
	hasClosedPrefixes      bool
	subscriptionCount      int
	lastSubscriptionNumber uint64
}

// nodeStatus is what the heartbeats of a tick report. It is immutable.
type nodeStatus struct {
	// confirmedAt is the oldest confirmation of a feed that has members.
	confirmedAt                  time.Time
	heartbeatInterval, retention time.Duration
}

// NewService returns an idle Service.
func NewService(config Config) *Service {
	s := &Service{config: config, wake: make(chan struct{}, 1)}
	s.ctx, s.cancel = context.WithCancel(context.Background())
	s.memory.guaranteedBytes = config.Budget.GetLimitBytes() / guaranteedShareDivisor
	s.readAccount = config.Budget.OpenAccount(s.ctx, nil)
	s.goroutines.Go((&fanOutLoop{Service: s, index: new(prefixIndex)}).run)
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
		BytesSent: counters.sentBytes.Load(), JoinCount: counters.joinCount.Load(), EndedCount: counters.endedCount.Load()}
	for shard := range s.feeds {
		if f := s.feeds[shard].Load(); f != nil {
			f.mutex.Lock()
			stats.MemberCount += len(f.filteredMembers) + len(f.unfilteredMembers)
			f.mutex.Unlock()
		}
	}
	return stats
}

func (s *Service) getFeed(shard uint32) *feed {
	if s.feeds[shard].Load() == nil {
		s.feeds[shard].CompareAndSwap(nil, newFeed(shard))
	}
	return s.feeds[shard].Load()
}

// readReplica returns the replica of shard, and the root to which its confirmation applies.
func (s *Service) readReplica(shard uint32) (_ Replica, latest *doorbell.Publication, isServing bool) {
	// A confirmation holds only for a root that is read after it.
	replica, err := s.config.GetReplica(shard)
	latest = s.config.Slots.GetLatest(shard)
	return replica, latest, err == nil && latest != nil
}

// activateFeed requires the mutex of f. The commit path wakes the loop for an active feed.
func (s *Service) activateFeed(f *feed) {
	if f.isActive {
		return
	}
	f.isActive = true
	s.config.Slots.SetListening(f.shard, s.wake, true)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.activatedFeeds = append(s.activatedFeeds, f)
}

func (s *Service) addDueSubscriber(due *subscriber) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.dueSubscribers = append(s.dueSubscribers, due)
}
