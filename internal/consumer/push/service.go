package push

import (
	"context"
	"sync"
	"time"

	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
	"github.com/fourwinds-freight/rootdiff/internal/consumer/doorbell"
	"github.com/fourwinds-freight/rootdiff/internal/node/admission"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/internal/storage/history"
)

// Replica is a local replica that may answer requests.
type Replica struct {
	Store interface {
		ReadDiffPage(history.DiffRequest) (history.DiffPage, error)
	}
	// Slots.CheckSlot returns an error unless slot may get the roots that were published before the call.
	Slots interface{ CheckSlot(slot wire.SlotID) error }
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
	SubscriptionCount int
	// EndedCount counts the subscriptions that the node refused or ended by itself.
	ReadCount, PushCount, MessageCount, BytesSent, EndedCount uint64
}

// Service pushes the diffs of one node. It has no timer while no subscribed shard advances.
type Service struct {
	config     Config
	ctx        context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup
	wake       chan struct{}

	mutex sync.Mutex // Guards the fields below, and the feeds, subscribers and subscriptions.
	feeds map[feedKey]*feed
	// feedCounts holds the number of feeds of each shard that has any.
	feedCounts map[uint32]int
	// tick numbers the ticks.
	tick uint64
	// waitingSubscribers have a feed that was started in the current tick.
	waitingSubscribers []*subscriber
	stats              Stats
}

// NewService returns an idle Service.
func NewService(config Config) *Service {
	s := &Service{config: config, wake: make(chan struct{}, 1), feeds: map[feedKey]*feed{}, feedCounts: map[uint32]int{}}
	s.ctx, s.cancel = context.WithCancel(context.Background())
	s.goroutines.Go(s.runTicker)
	return s
}

// Close ends every stream, and waits for the reads in progress.
func (s *Service) Close() {
	s.cancel()
	s.goroutines.Wait()
}

// Stats returns the current gauges and counters.
func (s *Service) Stats() Stats {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.stats
}

// runTicker follows each tick with a pause in proportion to its pushes, since each can cost a message
// here or in a gateway. A quiet node thus adds no delay.
func (s *Service) runTicker() {
	poll := time.NewTimer(0)
	defer poll.Stop()
	for {
		select {
		case <-s.wake:
		case <-poll.C:
		case <-s.ctx.Done():
			return
		}
		now := time.Now()
		maxInterval := s.config.Admission.GetInterval(now, admission.FrameCadence, admission.ManyMessages)
		dueCount, hasUnfinishedWork := s.runTick(now, maxInterval)
		if hasUnfinishedWork {
			poll.Reset(maxInterval)
		}
		wait.Sleep(s.ctx, s.config.Admission.GetInterval(now, admission.FrameCadence, dueCount)-time.Since(now))
	}
}

// runTick starts the feeds that have something to send, and returns the number of their subscriptions.
// hasUnfinishedWork is true if another tick must follow within maxInterval, even if no shard advances.
func (s *Service) runTick(now time.Time, maxInterval time.Duration) (dueCount int, hasUnfinishedWork bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, subscriber := range s.waitingSubscribers {
		subscriber.awaitedCount = 0
		subscriber.flushPushes()
	}
	clear(s.waitingSubscribers)
	s.tick, s.waitingSubscribers = s.tick+1, s.waitingSubscribers[:0]
	// The next tick may be maxInterval away, so an empty push that could not wait for it is sent now.
	emptyPushCutoff := now.Add(maxInterval - wire.MaxEmptyPushDelay)
	for _, f := range s.feeds {
		if f.isReading {
			f.hasMissedTick = true
			continue
		}
		if !f.prepareRead(s.config.Slots.GetLatest(f.shard), emptyPushCutoff) {
			hasUnfinishedWork = hasUnfinishedWork || f.hasWithheldPush
			continue
		}
		for _, subscription := range f.reading {
			subscriber := subscription.subscriber
			if subscriber.awaitedCount == 0 {
				s.waitingSubscribers = append(s.waitingSubscribers, subscriber)
			}
			subscriber.awaitedCount++
		}
		dueCount, hasUnfinishedWork = dueCount+len(f.reading), true
		read := feedRead{service: s, feed: f, tick: s.tick, emptyPushCutoff: emptyPushCutoff}
		s.goroutines.Go(read.runRead)
	}
	return dueCount, hasUnfinishedWork
}
