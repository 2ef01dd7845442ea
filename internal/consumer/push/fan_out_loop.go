package push

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
	"github.com/fourwinds-freight/rootdiff/internal/node/admission"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

const (
	// sweepInterval is the period of the work that no publication causes: confirmations, progress and heartbeats.
	sweepInterval = wire.MinPushHeartbeatInterval / 3
	// A node without subscriptions sweeps only to notice its stalls, after which the consumers of all other nodes may join it.
	idleSweepInterval = 100 * time.Millisecond
	// Each subscriber extends the heartbeat interval by heartbeatCost, up to a limit that leaves time for a confirmation.
	heartbeatCost        = 200 * time.Microsecond
	maxHeartbeatInterval = 3 * wire.MinPushHeartbeatInterval
	// The readers of a tick double after each readerGrowthInterval in which a feed still waits for one.
	readerGrowthInterval = 5 * time.Millisecond
	// maxReadWait is how long the messages of a tick wait for its reads. A later read is sent with the next tick.
	maxReadWait = 50 * time.Millisecond
	// minStallDuration is the time between two sweeps that no tick explains.
	minStallDuration = maxFollowerDelay / 3
	// messagesPerSender divides the messages of a tick, each of which is a system call, among goroutines.
	messagesPerSender = 1024
)

// fanOutLoop is the state of the goroutine that runs the ticks of a Service.
type fanOutLoop struct {
	*Service
	timer   *time.Timer
	sweptAt time.Time
	index   *prefixIndex
	// activeFeeds include every feed that has a member or a joiner, except for the activated ones.
	activeFeeds []*feed
	joinedFeeds []joinedFeed
	swept       []*subscriber
	// resumedAt is the end of the last stall of the loop that excuses the feeds' delays.
	resumedAt time.Time
	// maxProgressInterval is that of the last sweep.
	maxProgressInterval time.Duration
	// smallPushInterval is the least time between a subscriber's messages unless its pushes are large.
	smallPushInterval time.Duration
	// sending alternates with Service.dueSubscribers.
	sending []*subscriber
}

// joinedFeed is a feed with joiners, and a copy of its joinedAt.
type joinedFeed struct {
	feed     *feed
	joinedAt time.Time
}

// run follows each tick with a pause in proportion to its pushes, since each can cost a message here or in a gateway.
// A quiet node thus adds no delay. A busy one ticks twice per frame interval, but sends small pushes only once: their cost is that of
// their messages, whereas a consumer of large ones needs the time to apply them.
func (l *fanOutLoop) run() {
	l.timer, l.sweptAt = time.NewTimer(0), time.Now()
	defer l.timer.Stop()
	for {
		select {
		case <-l.wake:
		case <-l.timer.C:
		case <-l.ctx.Done():
			return
		}
		startedAt, earlierCount := time.Now(), l.counters.pushCount.Load()
		l.crowdBytes.Store(0)
		l.readFeeds(l.selectFeeds())
		hasSubscriptions := l.finishTick()
		hasDeferredMessages := l.sendMessages()
		pushCount := int(l.counters.pushCount.Load() - earlierCount)
		interval := l.config.Admission.GetInterval(startedAt, admission.FrameCadence, pushCount)
		maxInterval := l.config.Admission.GetInterval(startedAt, admission.FrameCadence, admission.ManyMessages)
		if l.smallPushInterval = 0; interval > maxInterval/2 {
			interval, l.smallPushInterval = maxInterval/2, maxInterval*3/4
		}
		if pause := interval - time.Since(startedAt); pause > 0 {
			l.waitForTimer(pause, nil)
		}
		if hasDeferredMessages {
			wait.Notify(l.wake)
		}
		if hasSubscriptions {
			l.timer.Reset(sweepInterval - time.Since(l.sweptAt))
		} else {
			l.timer.Reset(wait.GetGridDelay(idleSweepInterval))
		}
	}
}

// waitForTimer reports whether timeout has passed before done, which may be nil, or the Service was closed.
func (l *fanOutLoop) waitForTimer(timeout time.Duration, done <-chan struct{}) bool {
	l.timer.Reset(timeout)
	select {
	case <-l.timer.C:
		return true
	case <-done:
	case <-l.ctx.Done():
	}
	return false
}

// tickReads are the feeds that one tick reads.
type tickReads struct {
	feeds                     []*feed
	index                     *prefixIndex
	retention                 time.Duration
	takenCount, finishedCount atomic.Int64
	done                      chan struct{}
	// isLate is set once the tick no longer waits for done.
	isLate atomic.Bool
}

// selectFeeds selects each feed whose members are behind, and those whose joiners have waited longest.
func (l *fanOutLoop) selectFeeds() (reads *tickReads) {
	l.mutex.Lock()
	unindexed, isIndexOutdated := l.unindexed, len(l.unindexed) > 0 || l.hasClosedPrefixes
	if isIndexOutdated {
		l.indexVersion++
	}
	l.activeFeeds, l.activatedFeeds, l.unindexed, l.hasClosedPrefixes = append(l.activeFeeds, l.activatedFeeds...), nil, nil, false
	l.mutex.Unlock()
	if isIndexOutdated {
		l.index = l.index.rebuild(unindexed)
	}
	reads = &tickReads{index: l.index, retention: l.config.GetRetention().Period}
	l.joinedFeeds = l.joinedFeeds[:0]
	for _, f := range l.activeFeeds {
		f.mutex.Lock()
		if !f.isReading && len(f.joiners) > 0 {
			l.joinedFeeds = append(l.joinedFeeds, joinedFeed{f, f.joinedAt})
		} else {
			l.selectFeed(reads, f, false)
		}
		f.mutex.Unlock()
	}
	slices.SortFunc(l.joinedFeeds, func(a, b joinedFeed) int { return a.joinedAt.Compare(b.joinedAt) })
	joinCost := 0
	for _, next := range l.joinedFeeds {
		f, addedCost := next.feed, 0
		f.mutex.Lock()
		if joinCost >= maxJoinCost {
			wait.Notify(l.wake)
		} else if replica, latest, isServing := l.readReplica(f.shard); isServing && f.isConfirmed(&replica, reads.retention) {
			addedCost = f.estimateJoinCost(latest)
		}
		joinCost += addedCost
		l.selectFeed(reads, f, addedCost > 0)
		f.mutex.Unlock()
	}
	return reads
}

// selectFeed adds f to reads if that would serve anybody. It requires the feed's mutex.
func (l *fanOutLoop) selectFeed(reads *tickReads, f *feed, hasJoinTurn bool) {
	if !f.isReading && (hasJoinTurn || f.hasMembers() && l.config.Slots.GetLatest(f.shard) != f.publication) {
		f.isReading, f.hasJoinTurn, f.selectedAt, reads.feeds = true, hasJoinTurn, time.Now(), append(reads.feeds, f)
	}
}

// readFeeds returns once the reads have ended, or after maxReadWait if each has begun.
func (l *fanOutLoop) readFeeds(reads *tickReads) {
	if len(reads.feeds) == 0 {
		return
	}
	reads.done = make(chan struct{})
	for startedAt, readerCount := time.Now(), 0; ; {
		waitingCount := max(len(reads.feeds)-int(reads.takenCount.Load()), 0)
		for range min(max(readerCount, 1), waitingCount) {
			l.goroutines.Go(func() { l.runReader(reads) })
			readerCount++
		}
		timeout := readerGrowthInterval
		if waitingCount == 0 {
			timeout = maxReadWait - time.Since(startedAt)
		}
		if !l.waitForTimer(timeout, reads.done) {
			return
		}
		if waitingCount == 0 {
			reads.isLate.Store(true)
			return
		}
	}
}

func (s *Service) runReader(reads *tickReads) {
	r := feedReaderPool.Get().(*feedReader)
	r.service, r.index, r.retention = s, reads.index, reads.retention
	for index := reads.takenCount.Add(1); index <= int64(len(reads.feeds)); index = reads.takenCount.Add(1) {
		r.readFeed(reads.feeds[index-1])
		if reads.finishedCount.Add(1) == int64(len(reads.feeds)) {
			close(reads.done)
		}
		if reads.isLate.Load() {
			wait.Notify(s.wake)
		}
	}
	r.service, r.index, r.feed, r.replica = nil, nil, nil, Replica{}
	feedReaderPool.Put(r)
}

// finishTick sweeps if that is due, and sets the status of the tick's messages. It reports whether there are subscriptions.
func (l *fanOutLoop) finishTick() bool {
	now := time.Now()
	isSweepDue, retention := now.Sub(l.sweptAt) >= sweepInterval, l.config.GetRetention().Period
	// A node that stalls repeatedly is slow, and is not excused again.
	if now.Sub(l.sweptAt) > minStallDuration && now.Sub(l.resumedAt) > maxOwnDelay {
		l.resumedAt = now
	}
	l.mutex.Lock()
	status := &nodeStatus{now, min(max(time.Duration(len(l.subscribers))*heartbeatCost, wire.MinPushHeartbeatInterval), maxHeartbeatInterval), retention}
	hasSubscriptions := l.subscriptionCount > 0
	if isSweepDue {
		l.swept = append(l.swept[:0], l.subscribers...)
	}
	l.mutex.Unlock()
	l.activeFeeds = slices.DeleteFunc(l.activeFeeds, func(f *feed) bool {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		if isSweepDue {
			l.sweepFeed(f, now, retention)
		}
		if f.hasMembers() && f.confirmedAt.Before(status.confirmedAt) {
			status.confirmedAt = f.confirmedAt
		}
		if f.isActive = f.hasMembers() || len(f.joiners) > 0 || f.isReading; !f.isActive {
			f.slots = nil // It keeps a removed replica in memory.
			l.config.Slots.SetListening(f.shard, l.wake, false)
		}
		return !f.isActive
	})
	if isSweepDue {
		l.sweptAt = now
		l.sweepSubscribers(now, status)
	}
	l.status.Store(status)
	return hasSubscriptions
}

// sweepFeed renews the confirmation of a shard that has not advanced, and ends late subscriptions. It requires the feed's mutex.
func (l *fanOutLoop) sweepFeed(f *feed, now time.Time, retention time.Duration) {
	replica, latest, isServing := l.readReplica(f.shard)
	if !isServing {
		f.endSubscriptions(wire.PushUnavailable)
		return
	}
	if latest == f.publication && !f.isReading {
		f.confirmedAt = replica.ConfirmedAt
	}
	f.endLateSubscriptions(&replica, latest, now, l.resumedAt, retention)
}

func (l *fanOutLoop) sweepSubscribers(now time.Time, status *nodeStatus) {
	heartbeatCutoff := now.Add(sweepInterval - status.heartbeatInterval)
	// The deadlines of a longer retention period are void.
	maxInterval := min(max(wire.GetMaxCursorDelay(status.retention), wire.MinProgressInterval), wire.MaxProgressInterval)
	isLowered := maxInterval < l.maxProgressInterval
	l.maxProgressInterval = maxInterval
	for _, swept := range l.swept {
		progressDueAt := time.Duration(swept.progressDueAt.Load())
		if progressDueAt == 0 {
			continue
		}
		if isLowered {
			swept.progressDueAt.CompareAndSwap(int64(progressDueAt), 1)
		}
		// A subscriber that is applying requests waits for the next sweep.
		if (isLowered || now.Sub(swept.openedAt) >= progressDueAt) && swept.requestMutex.TryLock() {
			swept.sendDueProgress(now, maxInterval, status.retention)
			swept.requestMutex.Unlock()
		}
		swept.scheduleHeartbeat(now, heartbeatCutoff)
	}
	clear(l.swept)
}

// sendDueProgress requires the requestMutex.
func (s *subscriber) sendDueProgress(now time.Time, maxInterval, retention time.Duration) {
	var earliest time.Duration
	for _, next := range s.subscriptions {
		if delay := next.progressDueAt.Sub(now); delay <= 0 || delay > maxInterval {
			next.progressDueAt = now.Add(min(next.progressInterval, maxInterval) - sweepInterval)
			next.sendProgress(now.Add(-getMaxConfirmationAge(retention)))
		}
		if dueAt := next.progressDueAt.Sub(s.openedAt); earliest == 0 || dueAt < earliest {
			earliest = dueAt
		}
	}
	s.progressDueAt.Store(int64(earliest))
}

// sendProgress tells s the root of each feed that has advanced without a push to it, and was confirmed after cutoff.
func (s *subscription) sendProgress(cutoff time.Time) {
	if len(s.prefixes) == 0 {
		return
	}
	for _, f := range s.feeds {
		f.mutex.Lock()
		if f.confirmedAt.After(cutoff) {
			f.sendProgress(s)
		}
		f.mutex.Unlock()
	}
}

// sendMessages reports whether it has left a message to the next tick.
func (l *fanOutLoop) sendMessages() bool {
	l.mutex.Lock()
	l.sending, l.dueSubscribers = l.dueSubscribers, l.sending[:0]
	l.mutex.Unlock()
	var hasDeferredMessages atomic.Bool
	sendAll := func(subscribers []*subscriber) {
		for _, due := range subscribers {
			if !due.sendMessage(l.smallPushInterval) {
				hasDeferredMessages.Store(true)
				l.addDueSubscriber(due)
			}
		}
	}
	var senders sync.WaitGroup
	remaining := l.sending
	for ; len(remaining) > messagesPerSender; remaining = remaining[messagesPerSender:] {
		part := remaining[:messagesPerSender]
		senders.Go(func() { sendAll(part) })
	}
	sendAll(remaining)
	senders.Wait()
	clear(l.sending)
	return hasDeferredMessages.Load()
}
