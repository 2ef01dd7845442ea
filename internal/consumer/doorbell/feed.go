package doorbell

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/peerpb"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/rpc"
)

const (
	planInterval             = 50 * time.Millisecond
	minFeedHeartbeatInterval = 100 * time.Millisecond
	maxFeedHeartbeatInterval = 300 * time.Millisecond
	minFeedFrameInterval     = 5 * time.Millisecond
	maxFeedFrameInterval     = 100 * time.Millisecond
	// leaderGrace is how long past a heartbeat interval a leader's confirmation may age before the
	// relay also asks the followers.
	leaderGrace = 300 * time.Millisecond
	// feedSilenceTimeout replaces a silent connection. With redialling it must fit, with slack, in
	// the 2 s within which a subscriber gets the latest root after a partition heals.
	feedSilenceTimeout = time.Second
	// maxFeedSilenceTimeout is its limit on a lagging relay of a large cluster. TCP resumes a stream within
	// about the length of a partition, so this also fits.
	maxFeedSilenceTimeout = 2500 * time.Millisecond
	// Retry intervals count from the start of an attempt, so that no delay follows a connect timeout.
	minFeedRetryInterval = 100 * time.Millisecond
	// A relay that lags finds all leaders late at once. Above manyFeedCount feeds, a plan opens at most
	// maxFollowerFeedsPerPlan to followers, so that dialling does not make it lag further.
	manyFeedCount           = 128
	maxFollowerFeedsPerPlan = 16
	// That limit applies to all substitute feeds, and a frame delay of substituteLagUnit halves it.
	substituteLagUnit = 20 * time.Millisecond
	// idleTimeout keeps unneeded shards and feeds, so that short subscriptions do not redial.
	idleTimeout = 2 * time.Second
	// A request resynchronizes the source's estimate of the relay's clock. One is sent after
	// maxClockSyncInterval, or after minClockSyncInterval if frames arrive more than maxFrameDelay late.
	minClockSyncInterval = 250 * time.Millisecond
	maxClockSyncInterval = 15 * time.Second
	maxFrameDelay        = 100 * time.Millisecond
)

type feedKey struct {
	nodeID uint32
	// isCollected selects the node's root table instead of its replicas.
	isCollected bool
}

// feed is the receiving end of a feed. Its mutable fields are guarded by Relay.mutex.
type feed struct {
	feedKey
	cancel context.CancelFunc
	// requestDue wakes the goroutine that sends requests.
	requestDue signal
	// promoted ends the wait for a dial slot when the feed stops being a substitute.
	promoted signal
	// Only the goroutine of runFeed uses dialSlot.
	dialSlot dialSlot

	shards, plannedShards []uint32
	intervals             feedIntervals
	neededAt, requestedAt time.Time
	// heardAt is the time of the latest frame, or at which the feed was opened.
	heardAt time.Time
	// isSubstitute is true if every shard of the feed is requested only because its collector is late.
	isSubstitute bool
	// isFailing is true from a failed attempt until the next frame.
	isFailing bool
}

type feedIntervals struct{ frame, heartbeat time.Duration }

// planFeeds decides which node is asked for which shard. The caller holds r.mutex.
func (r *Relay) planFeeds(now time.Time) {
	topology := r.config.GetTopology()
	r.table.setRetention(topology)
	r.assignCollectors(topology, now)
	earlierFeedCount, collectedCount := len(r.feeds), 0
	r.silenceTimeout.Store(int64(min(feedSilenceTimeout+r.getLagAllowance(), maxFeedSilenceTimeout)))
	// The shards that no other relay collects come first, because a plan opens a limited number of feeds.
	for _, hasCollector := range []bool{false, true} {
		for shard := range r.table.entries {
			if entry := &r.table.entries[shard]; r.hasRemoteCollector(entry) == hasCollector {
				if r.planShard(uint32(shard), topology.GetShards(), earlierFeedCount, now); entry.isCollected {
					collectedCount++
				}
			}
		}
	}
	r.sourceCount = min(len(r.feeds)+collectedCount, max(len(topology.GetNodes()), len(r.feeds)))
	feedCount := time.Duration(len(r.feeds))
	r.intervals = feedIntervals{
		frame:     min(max(minFeedFrameInterval, r.getTickInterval()/5, feedCount*250*time.Microsecond), maxFeedFrameInterval).Round(minFeedFrameInterval),
		heartbeat: min(max(minFeedHeartbeatInterval, time.Duration(r.sourceCount)*time.Millisecond), maxFeedHeartbeatInterval).Round(minFeedHeartbeatInterval),
	}
	for key, feed := range r.feeds {
		if len(feed.plannedShards) > 0 {
			feed.neededAt = now
			isSubstitute := !key.isCollected && r.hasRemoteCollector(&r.table.entries[feed.plannedShards[0]])
			if feed.isSubstitute && !isSubstitute {
				wait.Notify(feed.promoted)
			}
			feed.isSubstitute = isSubstitute
		} else if feed.isFailing && !key.isCollected || now.Sub(feed.neededAt) > idleTimeout {
			// A failing feed from a relay stays a while, so that the relay is not chosen as a backup again.
			feed.cancel()
			delete(r.feeds, key)
		}
		intervals := r.intervals
		if key.isCollected {
			intervals.heartbeat = minFeedHeartbeatInterval
		}
		if !slices.Equal(feed.shards, feed.plannedShards) || feed.intervals != intervals {
			feed.shards, feed.intervals = slices.Clone(feed.plannedShards), intervals
			wait.Notify(feed.requestDue)
		}
		feed.plannedShards = feed.plannedShards[:0]
	}
}

func (r *Relay) planShard(shard uint32, placements []*rootdiffv1.ShardPlacement, earlierFeedCount int, now time.Time) {
	entry := &r.table.entries[shard]
	var placement *rootdiffv1.ShardPlacement
	if int(shard) < len(placements) {
		placement = placements[shard]
	}
	// expectLeader gives the preferred leader the time to answer.
	expectLeader := func() {
		if nodeIDs := placement.GetNodeIds(); len(nodeIDs) > 0 {
			entry.leader, entry.leaderConfirmedAt = nodeIDs[0], now
		}
	}
	switch {
	case entry.selectionCount+entry.collectedCount > 0:
		if !entry.isRequested {
			entry.isRequested, entry.requestedAt, entry.collector.confirmedAt = true, now, now.Add(collectorStartGrace)
			expectLeader()
		}
		entry.neededAt = now
	case !entry.isRequested:
		return
	case now.Sub(entry.neededAt) > idleTimeout:
		// The root is no longer kept current, so it needs a new confirmation before it is delivered.
		entry.isRequested, entry.isCollected, entry.confirmedAt = false, false, time.Time{}
		return
	}
	r.planRequest(feedKey{nodeID: r.config.NodeID}, shard)
	if r.planCollector(shard, entry, now) {
		entry.isCollected = true
		return
	}
	feedLimit := max(earlierFeedCount+maxFollowerFeedsPerPlan, manyFeedCount)
	if r.hasRemoteCollector(entry) {
		feedLimit = earlierFeedCount + max(1, int(maxFollowerFeedsPerPlan*substituteLagUnit/(substituteLagUnit+r.frameDelay)))
	}
	if entry.isCollected {
		// A collector that is only late is probably short of CPU, and dialling would spread that.
		// If the backup is late too, the shard is probably down.
		isThrottled := r.hasRemoteBackup(entry) || !entry.collector.confirmedAt.IsZero() && len(r.feeds) > manyFeedCount
		if len(r.feeds) >= feedLimit || isThrottled && len(r.feeds) > earlierFeedCount {
			return
		}
		entry.isCollected = false
		expectLeader()
	}
	if now.Sub(entry.leaderConfirmedAt) <= r.getLeaderTimeout() {
		r.planRequest(feedKey{nodeID: entry.leader}, shard)
		return
	}
	for _, nodeID := range slices.Concat(placement.GetNodeIds(), placement.GetLeavingNodeIds()) {
		if key := (feedKey{nodeID: nodeID}); len(r.feeds) < feedLimit || r.feeds[key] != nil {
			r.planRequest(key, shard)
		}
	}
}

// getLeaderTimeout returns the age of a leader's confirmation beyond which the followers are asked too.
// The frame interval can delay a heartbeat, and the confirmation in it is about as old.
func (r *Relay) getLeaderTimeout() time.Duration {
	return r.intervals.heartbeat + 2*r.intervals.frame + leaderGrace + r.getLagAllowance()
}

// getLagAllowance extends the timeouts in a large cluster. When all frames are late, this relay is
// short of CPU, and hundreds of new feeds would keep it so.
func (r *Relay) getLagAllowance() time.Duration {
	if len(r.collectorIDs) == 0 {
		return 0
	}
	return 4 * r.frameDelay
}

// planRequest adds shard to the next request of the feed for key, and opens that feed if necessary.
// The caller holds r.mutex.
func (r *Relay) planRequest(key feedKey, shard uint32) {
	f := r.feeds[key]
	if f == nil {
		ctx, cancel := context.WithCancel(r.ctx)
		f = &feed{feedKey: key, cancel: cancel, requestDue: newSignal(), promoted: newSignal(), heardAt: time.Now()}
		r.feeds[key] = f
		r.goroutines.Go(func() { r.runFeed(ctx, f) })
	}
	if count := len(f.plannedShards); count == 0 || f.plannedShards[count-1] != shard {
		f.plannedShards = append(f.plannedShards, shard)
	}
}

func (r *Relay) runFeed(ctx context.Context, f *feed) {
	receive := r.receiveRemoteFrames
	if f.nodeID == r.config.NodeID {
		receive = r.receiveLocalFrames
	}
	defer f.dialSlot.release(false)
	for ctx.Err() == nil {
		startedAt := time.Now()
		err := receive(ctx, f)
		if ctx.Err() != nil {
			return
		}
		r.config.Logger.Debug("root feed failed", "node", f.nodeID, "error", err)
		r.mutex.Lock()
		r.recordFeedFailure(f)
		interval, budget := max(minFeedRetryInterval, 3*r.intervals.frame), r.selectDialBudget(f)
		r.mutex.Unlock()
		wait.Sleep(ctx, interval-time.Since(startedAt))
		if f.dialSlot.release(true); budget != nil {
			f.dialSlot = budget.acquireSlot(ctx, f.promoted)
		}
	}
}

// recordFeedFailure makes the next plan request the shards of f elsewhere too. The caller holds r.mutex.
func (r *Relay) recordFeedFailure(f *feed) {
	for _, shard := range f.shards {
		if entry := &r.table.entries[shard]; !f.isCollected {
			r.forgetLeader(entry, f.nodeID)
		} else if collector := entry.findCollector(f.nodeID); collector != nil {
			collector.confirmedAt = time.Time{}
			r.schedulePlan()
		}
	}
	f.isFailing = true
}

// forgetLeader makes the relay ask all replicas if nodeID was its leader. The caller holds r.mutex.
func (r *Relay) forgetLeader(entry *tableEntry, nodeID uint32) {
	if entry.leader == nodeID && !entry.leaderConfirmedAt.IsZero() {
		entry.leaderConfirmedAt = time.Time{}
		r.schedulePlan()
	}
}

// sendRequests sends the current request, and again whenever it is due, until ctx ends or send fails.
func (r *Relay) sendRequests(ctx context.Context, f *feed, send func(*peerpb.FeedRequest) error) {
	for {
		r.mutex.Lock()
		f.requestedAt = time.Now()
		request := &peerpb.FeedRequest{
			Shards:              f.shards,
			FrameIntervalUs:     uint32(f.intervals.frame.Microseconds()),
			HeartbeatIntervalUs: uint32(f.intervals.heartbeat.Microseconds()),
			RelayClockUs:        f.requestedAt.Sub(r.clockOrigin).Microseconds(),
			IsCollected:         f.isCollected,
		}
		r.mutex.Unlock()
		if send(request) != nil {
			return
		}
		select {
		case <-f.requestDue:
		case <-ctx.Done():
			return
		}
	}
}

// exchangeFrames runs sendRequests for the duration of receive. Only one runs per feed at a time, so
// that the sender of a failed stream cannot consume a signal that is meant for its successor.
func (r *Relay) exchangeFrames(ctx context.Context, cancel func(), f *feed, send func(*peerpb.FeedRequest) error, receive func() error) error {
	senderDone := make(chan struct{})
	go func() {
		defer close(senderDone)
		r.sendRequests(ctx, f, send)
	}()
	err := receive()
	cancel()
	<-senderDone
	return err
}

func (r *Relay) receiveLocalFrames(ctx context.Context, f *feed) error {
	ctx, cancel := context.WithCancel(ctx)
	requests := make(chan *peerpb.FeedRequest)
	send := func(request *peerpb.FeedRequest) error {
		select {
		case requests <- request:
		case <-ctx.Done():
		}
		return ctx.Err()
	}
	return r.exchangeFrames(ctx, cancel, f, send, func() error {
		return r.runSource(ctx, requests, func(frame *peerpb.FeedFrame) error { return r.applyFrame(f, frame) })
	})
}

func (r *Relay) receiveRemoteFrames(parent context.Context, f *feed) error {
	nodes := r.config.GetTopology().GetNodes()
	index := slices.IndexFunc(nodes, func(node *rootdiffv1.Node) bool { return node.Id == f.nodeID })
	if index < 0 {
		return errors.New("node is not in the topology")
	}
	address := nodes[index].GrpcAddress
	connection, err := r.config.Pool.Get(address)
	if err != nil {
		return err
	}
	isHealthy := false
	defer func() {
		// A feed that is merely unneeded leaves its connection to the next one, or to the node's other feed.
		if parent.Err() == nil || !isHealthy && !r.hasFeedFrom(f.nodeID) {
			r.config.Pool.Reset(address, connection)
		}
	}()
	ctx, cancel := context.WithCancel(parent)
	defer cancel()
	silence := time.AfterFunc(time.Duration(r.silenceTimeout.Load()), cancel)
	defer silence.Stop()
	stream, err := peerpb.NewRootFeedClient(connection).Feed(rpc.WithClusterID(ctx, r.config.GetTopology().GetClusterId()))
	if err != nil {
		return err
	}
	return r.exchangeFrames(ctx, cancel, f, stream.Send, func() error {
		for {
			silence.Reset(time.Duration(r.silenceTimeout.Load()))
			frame, err := stream.Recv()
			if err == nil {
				err = r.applyFrame(f, frame)
			}
			if err != nil {
				return err
			}
			isHealthy = true
		}
	})
}

func (r *Relay) hasFeedFrom(nodeID uint32) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.feeds[feedKey{nodeID, false}] != nil || r.feeds[feedKey{nodeID, true}] != nil
}

func (r *Relay) applyFrame(f *feed, frame *peerpb.FeedFrame) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	f.isFailing = false
	f.dialSlot.release(false)
	previousVersion := r.table.version
	if err := r.table.applyDoorbells(frame.Doorbells); err != nil {
		return err
	}
	if r.table.version != previousVersion {
		wait.Notify(r.wake)
	}
	now := time.Now()
	f.heardAt = now
	delay := max(0, now.Sub(r.clockOrigin)-time.Duration(frame.RelayClockUs)*time.Microsecond)
	r.frameDelay += (min(delay, feedSilenceTimeout) - r.frameDelay) / 16
	if age := now.Sub(f.requestedAt); age > maxClockSyncInterval || age > max(minClockSyncInterval, 8*r.intervals.frame) && delay > maxFrameDelay {
		wait.Notify(f.requestDue)
	}
	for _, state := range frame.States {
		if int(state.Shard) >= len(r.table.entries) {
			return fmt.Errorf("state of shard %d, but the shard count is %d", state.Shard, len(r.table.entries))
		}
		entry := &r.table.entries[state.Shard]
		confirmedAt := now.Add(-delay - time.Duration(state.ConfirmationAgeUs)*time.Microsecond)
		switch {
		case f.isCollected:
			if collector := entry.findCollector(f.nodeID); state.Confirmed && collector != nil && confirmedAt.After(collector.confirmedAt) {
				collector.confirmedAt = confirmedAt
			}
		case !state.IsLeader:
			r.forgetLeader(entry, f.nodeID)
		case confirmedAt.After(entry.leaderConfirmedAt):
			entry.leader, entry.leaderConfirmedAt = f.nodeID, confirmedAt
		}
		// The table's root is at or past the source's, so it was not superseded before confirmedAt.
		if state.Confirmed && entry.isRequested && confirmedAt.After(entry.confirmedAt) {
			if !r.table.isDeliverable(entry, now) {
				wait.Notify(r.wake)
			}
			r.table.confirmRoot(entry, confirmedAt)
		}
	}
	return nil
}
