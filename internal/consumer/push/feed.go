package push

import (
	"slices"
	"time"

	"github.com/fourwinds-freight/rootdiff/internal/base/failpoint"
	"github.com/fourwinds-freight/rootdiff/internal/base/invariants"
	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
	"github.com/fourwinds-freight/rootdiff/internal/consumer/doorbell"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/keyspace"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/internal/storage/history"
)

const (
	// maxConfirmationAge and maxSendDelay add up to less than the shortest retention margin, so a pushed
	// root stays diffable for the retention period.
	maxConfirmationAge = 1400 * time.Millisecond
	maxSendDelay       = 500 * time.Millisecond
	// maxFromAgeMs keeps long diffs, which need admission, off this path.
	maxFromAgeMs = 2000
	// maxDiffBytes bounds the diff that a feed shares among its subscriptions.
	maxDiffBytes = 4 * wire.MaxPushBytes
)

// feedKey keeps apart subscriptions whose changes are encoded differently. Old values can also need the disk.
type feedKey struct {
	shard               uint32
	keysOnly, oldValues bool
}

type feed struct {
	feedKey
	subscriptions []*subscription
	// hasWithheldPush is true if a subscription has advanced without changes, and has not been told.
	hasWithheldPush bool
	// While isReading, one goroutine owns reading and the roots of its subscriptions.
	isReading, hasMissedTick bool
	reading                  []*subscription
}

type subscription struct {
	id         uint64
	subscriber *subscriber
	feed       *feed
	// index is its position in feed.subscriptions.
	index     int
	prefixes  [][]byte // Normalized.
	slot      wire.SlotID
	sizeBytes int
	isRemoved bool

	// sent is the consumer's root. The filter matches no change between sent and read.
	sent, read wire.Root
	sentAt     time.Time
	// isVerified is true once read is known to be recent.
	isVerified bool
}

// prepareRead selects the subscriptions that need a read or a push, and reports whether there are any.
// latest is nil if the node has lost the replica.
func (f *feed) prepareRead(latest *doorbell.Publication, emptyPushCutoff time.Time) bool {
	f.reading, f.hasWithheldPush, f.hasMissedTick = f.reading[:0], false, false
	for _, s := range f.subscriptions {
		isWithheld := s.read.Position != s.sent.Position
		if latest == nil || s.read.Compare(latest.Root.Position) < 0 || isWithheld && !s.sentAt.After(emptyPushCutoff) {
			f.reading = append(f.reading, s)
		} else if isWithheld {
			f.hasWithheldPush = true
		}
	}
	f.isReading = len(f.reading) > 0
	return f.isReading
}

// feedRead is the work of one feed in one tick.
type feedRead struct {
	service         *Service
	feed            *feed
	tick            uint64
	emptyPushCutoff time.Time
	// latest is the target, or nil if the replica cannot answer.
	latest      *doorbell.Publication
	confirmedAt time.Time
}

// runRead reads one diff per origin. The subscriptions of a feed have the same one, except after they were added.
func (r feedRead) runRead() {
	s, f := r.service, r.feed
	replica, err := s.config.GetReplica(f.shard)
	if err == nil {
		// A confirmation holds only for a root that is read after it.
		r.confirmedAt, r.latest = replica.ConfirmedAt, s.config.Slots.GetLatest(f.shard)
	}
	diff := diffPool.Get().(*sharedDiff)
	defer diffPool.Put(diff)
	slices.SortFunc(f.reading, func(a, b *subscription) int { return a.read.Compare(b.read.Position) })
	for remaining := f.reading; len(remaining) > 0; {
		count := 1
		for count < len(remaining) && remaining[count].read == remaining[0].read {
			count++
		}
		isRead := r.latest != nil && r.readDiff(diff, &replica, remaining[:count])
		r.distributeDiff(diff, isRead, &replica, remaining[:count])
		remaining = remaining[count:]
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	clear(f.reading)
	f.isReading = false
	if f.hasMissedTick {
		wait.Notify(s.wake)
	}
}

// readDiff reads the changes that subscriptions, which share their origin, need. It reports whether diff has them all.
func (r *feedRead) readDiff(diff *sharedDiff, replica *Replica, subscriptions []*subscription) bool {
	from := subscriptions[0].read
	if !slices.ContainsFunc(subscriptions, func(s *subscription) bool { return s.isVerified }) {
		page, err := replica.Store.ReadDiffPage(history.DiffRequest{From: &from, To: from})
		if err != nil || page.FromSupersededClockMs != 0 && page.FromSupersededClockMs+maxFromAgeMs < replica.ClockMs {
			return false
		}
	}
	var prefixes [][]byte
	if !slices.ContainsFunc(subscriptions, func(s *subscription) bool { return len(s.prefixes) == 0 }) {
		for _, s := range subscriptions {
			prefixes = append(prefixes, s.prefixes...)
		}
	}
	page, err := replica.Store.ReadDiffPage(history.DiffRequest{
		From: &from, To: r.latest.Root, Prefixes: keyspace.NormalizePrefixes(prefixes), KeysOnly: r.feed.keysOnly, OldValues: r.feed.oldValues,
		MaxBytes: failpoint.SelectLimit(maxDiffBytes, 4<<10), Allocate: diff.allocateChanges,
	})
	return err == nil && page.Done && diff.indexChanges(page.Changes)
}

// distributeDiff queues a push for each of subscriptions, or ends them unless isRead. It also ends those whose slot has closed.
func (r *feedRead) distributeDiff(diff *sharedDiff, isRead bool, replica *Replica, subscriptions []*subscription) {
	service := r.service
	service.mutex.Lock()
	defer service.mutex.Unlock()
	service.stats.ReadCount++
	now := time.Now()
	isRead = isRead && now.Sub(r.confirmedAt) <= maxConfirmationAge
	for _, s := range subscriptions {
		if !s.isRemoved && (!isRead || replica.Slots.CheckSlot(s.slot) != nil || !r.queuePush(diff, s, now)) {
			service.removeSubscription(s)
			service.stats.EndedCount++
			s.subscriber.queueEnd(s.id, now)
		}
		if r.tick == service.tick {
			s.subscriber.awaitedCount--
			invariants.Assertf(s.subscriber.awaitedCount >= 0, "a subscriber of shard %d awaits %d reads", r.feed.shard, s.subscriber.awaitedCount)
		}
		s.subscriber.flushPushes()
	}
}

// queuePush advances s to the target of diff. It returns false if the changes are too large.
func (r *feedRead) queuePush(diff *sharedDiff, s *subscription, now time.Time) bool {
	parts, changeCount, changeBytes := diff.selectChanges(s.prefixes)
	s.read, s.isVerified = r.latest.Root, true
	if changeCount == 0 && s.sentAt.After(r.emptyPushCutoff) {
		return true
	}
	if changeBytes > wire.MaxPushBytes || len(s.subscriber.queue.data)+changeBytes > maxQueuedBytes {
		return false
	}
	push := wire.Push{SubscriptionID: s.id, FromGeneration: s.sent.Generation, To: s.read,
		Depth: r.latest.GetMinimumDepthAfter(s.sent.Generation), ChangeCount: uint32(changeCount)}
	s.subscriber.queuePush(&push, parts, changeBytes, now)
	s.sent, s.sentAt = s.read, now
	r.service.stats.PushCount++
	return true
}
