package doorbell

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"time"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/peerpb"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/rpc"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

const (
	// feedSilenceTimeout replaces a silent connection. With redialling it must fit, with slack, in
	// the 2 s within which a subscriber gets the latest root after a partition heals.
	feedSilenceTimeout = time.Second
	// maxFeedSilenceTimeout is its limit on a lagging relay. TCP resumes a stream within
	// about the length of a partition, so this also fits.
	maxFeedSilenceTimeout = 2500 * time.Millisecond
	// Retry intervals count from the start of an attempt, so that no delay follows a connect timeout.
	minFeedRetryInterval = 100 * time.Millisecond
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

	// roots holds the last root that the source sent for each shard. It precedes the shard's first confirmation.
	roots map[uint32]wire.Root

	shards, plannedShards []uint32
	intervals             feedIntervals
	neededAt, requestedAt time.Time
	// heardAt is when the source sent its last frame.
	heardAt time.Time
	// isFailing is true from a failed attempt until the next frame.
	isFailing bool
	// attempt is nil unless a remote stream is open or opening.
	attempt *feedAttempt
}

type feedAttempt struct {
	address string
	cancel  context.CancelFunc
	silence rpc.SilenceDetector
}

type feedIntervals struct{ frame, heartbeat time.Duration }

func (r *Relay) runFeed(ctx context.Context, f *feed) {
	receive := r.receiveRemoteFrames
	if f.nodeID == r.config.NodeID {
		receive = r.receiveLocalFrames
	}
	for ctx.Err() == nil {
		startedAt := time.Now()
		err := receive(ctx, f)
		if ctx.Err() != nil {
			return
		}
		r.config.Logger.Debug("root feed failed", "node", f.nodeID, "error", err)
		r.mutex.Lock()
		if !f.isFailing {
			f.isFailing = true
			r.schedulePlan()
		}
		shardCount := len(f.shards)
		r.mutex.Unlock()
		wait.Sleep(ctx, minFeedRetryInterval-time.Since(startedAt))
		// After a partition the feeds from other relays come first, and make most others unnecessary.
		_ = r.config.Pool.GetDialLimiter().WaitToRedial(ctx, max(1, shardCount)) // The loop checks ctx.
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
	r.setAttempt(f, &feedAttempt{address: address, cancel: cancel})
	defer r.setAttempt(f, nil)
	stream, err := peerpb.NewRootFeedClient(connection).Feed(rpc.WithClusterID(rpc.WithNodeID(ctx, f.nodeID), r.config.GetTopology().GetClusterId()))
	if err != nil {
		return err
	}
	return r.exchangeFrames(ctx, cancel, f, stream.Send, func() error {
		for {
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

func (r *Relay) setAttempt(f *feed, attempt *feedAttempt) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	f.attempt = attempt
}

// endSilentFeeds counts a tick if one has begun since the last call. The caller holds r.mutex.
func (r *Relay) endSilentFeeds(now time.Time) {
	tick := now.UnixNano() / int64(rpc.SilenceTick)
	if tick == r.silenceTick {
		return
	}
	r.silenceTick = tick
	limit := int(min(feedSilenceTimeout+r.getLagAllowance(), maxFeedSilenceTimeout) / rpc.SilenceTick)
	for _, f := range r.feeds {
		if a := f.attempt; a != nil && a.silence.CountTick(limit, false, func() net.Conn { return r.config.Pool.GetSocket(a.address) }) {
			a.cancel()
		}
	}
}

func (r *Relay) hasFeedFrom(nodeID uint32) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.feeds[feedKey{nodeID, false}] != nil || r.feeds[feedKey{nodeID, true}] != nil
}

// hearsMostReplicas reports whether a majority of the nodes of shard have sent recent frames. The caller holds r.mutex.
func (r *Relay) hearsMostReplicas(shard uint32, now time.Time) bool {
	placements, heardCount := r.config.GetTopology().GetShards(), 0
	if int(shard) >= len(placements) {
		return false
	}
	for _, nodeID := range placements[shard].NodeIds {
		if f := r.feeds[feedKey{nodeID: nodeID}]; f != nil && now.Sub(f.heardAt) < feedSilenceTimeout {
			heardCount++
		}
	}
	return 2*heardCount > len(placements[shard].NodeIds)
}

func (r *Relay) applyFrame(f *feed, frame *peerpb.FeedFrame) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if f.attempt != nil {
		f.attempt.silence.Reset()
	}
	if f.isFailing {
		f.isFailing = false
		r.config.Pool.GetDialLimiter().RecordSuccess()
	}
	now, previousVersion := time.Now(), r.table.version
	defer func() {
		if r.table.version != previousVersion {
			wait.Notify(r.wake)
		}
	}()
	if err := r.table.applyDoorbells(frame.Doorbells, frame.DepthHistories, f.roots, now); err != nil {
		return err
	}
	delay := max(0, now.Sub(r.clockOrigin)-time.Duration(frame.RelayClockUs)*time.Microsecond)
	f.heardAt = now.Add(-delay)
	r.frameDelay += (min(delay, feedSilenceTimeout) - r.frameDelay) / 16
	if age := now.Sub(f.requestedAt); age > maxClockSyncInterval || age > max(minClockSyncInterval, 8*r.intervals.frame) && delay > maxFrameDelay {
		wait.Notify(f.requestDue)
	}
	for _, state := range frame.States {
		if int(state.Shard) >= len(r.table.entries) {
			return fmt.Errorf("state of shard %d, but the shard count is %d", state.Shard, len(r.table.entries))
		}
		entry := &r.table.entries[state.Shard]
		if !entry.isRequested {
			continue
		}
		var confirmedAt time.Time
		if state.Confirmed {
			confirmedAt = now.Add(-delay - time.Duration(state.ConfirmationAgeUs)*time.Microsecond)
			r.table.replaceLostRoot(state.Shard, f.roots[state.Shard], confirmedAt, now)
		}
		rank, hasBecomeLate := entry.sources.recordState(f.feedKey, state.IsLeader, confirmedAt)
		if hasBecomeLate {
			r.schedulePlan()
		}
		if rank != peerRank && confirmedAt.After(entry.collectedAt) {
			entry.collectedAt = confirmedAt
		}
		// The table's root is at or past the source's, so it was not superseded before confirmedAt.
		if confirmedAt.After(entry.confirmedAt) {
			if !r.table.isDeliverable(entry, now) {
				wait.Notify(r.wake)
			}
			r.table.confirmRoot(entry, confirmedAt)
		}
	}
	return nil
}
