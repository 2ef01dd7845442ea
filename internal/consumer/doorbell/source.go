package doorbell

import (
	"context"
	"slices"
	"time"

	"google.golang.org/grpc"

	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/peerpb"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/rpc"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

const (
	// feedBurstFrames is how many frames an idle feed may send without delay.
	feedBurstFrames = 12
	// stateRefreshAge is the age of a reported confirmation beyond which a doorbell brings a new one.
	stateRefreshAge = 500 * time.Millisecond
	// A restarted replica publishes its root before a quorum confirms it, and a confirmation wakes no source.
	// Until the first one, a source reads the status every confirmationPollInterval.
	confirmationPollInterval = 20 * time.Millisecond
)

// rootReader gives a source the roots and confirmations of either the node's replicas or its root table.
type rootReader struct {
	slots     *Slots
	getStatus func(shard uint32) (status ReplicaStatus, hosted bool)
}

// source is the sending end of a feed: it reads slots for one relay, local or remote.
type source struct {
	rootReader
	// stopCollecting releases the shards of a request to a collector.
	stopCollecting func()
	wake           signal
	request        *peerpb.FeedRequest
	// relayClock is a lower bound of the relay's clock at syncedAt.
	relayClock time.Duration
	syncedAt   time.Time
	progress   []sourceProgress
}

type sourceProgress struct {
	shard                       uint32
	sentVersion, sentGeneration uint64
	// confirmedAt is the confirmation that was last sent.
	confirmedAt time.Time
}

// isUnconfirmed reports whether a root was sent, but no confirmation.
func (p sourceProgress) isUnconfirmed() bool { return p.sentVersion != 0 && p.confirmedAt.IsZero() }

// hasFirstConfirmation reports whether the first confirmation of the shard of progress can be sent now.
func (s *source) hasFirstConfirmation(progress sourceProgress) bool {
	if !progress.isUnconfirmed() {
		return false
	}
	status, hosted := s.getStatus(progress.shard)
	return hosted && !status.ConfirmedAt.IsZero() && s.slots.GetLatest(progress.shard) != nil
}

// runSource sends frames for the latest of requests until ctx ends or send fails.
func (r *Relay) runSource(ctx context.Context, requests <-chan *peerpb.FeedRequest, send func(*peerpb.FeedFrame) error) error {
	s := source{wake: newSignal(), stopCollecting: func() {}}
	defer func() {
		s.setShards(nil)
		s.stopCollecting()
	}()
	heartbeat := time.NewTimer(time.Hour)
	heartbeat.Stop()
	defer heartbeat.Stop()
	var pacer wait.Pacer
	for {
		var confirmationPoll <-chan time.Time
		if slices.ContainsFunc(s.progress, sourceProgress.isUnconfirmed) {
			confirmationPoll = time.After(wait.GetGridDelay(confirmationPollInterval))
		}
		withAllStates := true
		select {
		case <-ctx.Done():
			return ctx.Err()
		case request := <-requests:
			if err := s.adoptRequest(r, request); err != nil {
				return err
			}
		case <-heartbeat.C:
		case <-confirmationPoll:
			if !slices.ContainsFunc(s.progress, s.hasFirstConfirmation) {
				continue
			}
		case <-s.wake:
			withAllStates = false
		}
		frame := s.readFrame(withAllStates)
		if withAllStates {
			heartbeat.Reset(wait.GetGridDelay(max(minFeedHeartbeatInterval, time.Duration(s.request.HeartbeatIntervalUs)*time.Microsecond)))
		} else if len(frame.Doorbells) == 0 {
			continue
		}
		if err := send(frame); err != nil {
			return err
		}
		interval := time.Duration(s.request.FrameIntervalUs) * time.Microsecond
		wait.Sleep(ctx, pacer.AddCost(time.Now(), interval, feedBurstFrames*interval))
	}
}

func (s *source) adoptRequest(r *Relay, request *peerpb.FeedRequest) error {
	if s.request != nil && request.IsCollected != s.request.IsCollected {
		return apierror.New(apierror.InvalidArgument, "is_collected changed to %t within a feed", request.IsCollected)
	}
	s.syncRelayClock(time.Duration(request.RelayClockUs) * time.Microsecond)
	s.request = request
	shardCount := uint32(len(r.config.Slots.slots))
	if request.IsCollected {
		shardCount = r.config.GetTopology().GetShardCount()
		if shardCount == 0 {
			return r.newNoShardMapError()
		}
	}
	for _, shard := range request.Shards {
		if err := wire.ValidateShard(shard, shardCount); err != nil {
			return err
		}
	}
	if request.IsCollected {
		defer s.stopCollecting()
		s.rootReader, s.stopCollecting = r.startCollecting(request.Shards)
	} else {
		s.rootReader = rootReader{r.config.Slots, r.config.GetReplicaStatus}
	}
	s.setShards(request.Shards)
	return nil
}

// syncRelayClock keeps a recent higher bound, since a delayed request would make all later confirmations look late.
func (s *source) syncRelayClock(requestClock time.Duration) {
	now := time.Now()
	if now.Sub(s.syncedAt) >= maxClockSyncInterval || requestClock > s.getRelayClock(now) {
		s.relayClock, s.syncedAt = requestClock, now
	}
}

func (s *source) getRelayClock(now time.Time) time.Duration {
	return s.relayClock + now.Sub(s.syncedAt)
}

// setShards replaces the requested shards and keeps the progress of those that remain.
func (s *source) setShards(shards []uint32) {
	previous := make(map[uint32]sourceProgress, len(s.progress))
	for _, progress := range s.progress {
		previous[progress.shard] = progress
	}
	s.progress = s.progress[:0]
	for _, shard := range slices.Compact(slices.Sorted(slices.Values(shards))) {
		progress, found := previous[shard]
		if !found {
			progress.shard = shard
			s.slots.SetListening(shard, s.wake, true)
		}
		delete(previous, shard)
		s.progress = append(s.progress, progress)
	}
	for shard := range previous {
		s.slots.SetListening(shard, s.wake, false)
	}
}

func (s *source) readFrame(withAllStates bool) *peerpb.FeedFrame {
	now := time.Now()
	frame := &peerpb.FeedFrame{RelayClockUs: s.getRelayClock(now).Microseconds()}
	var states []peerpb.ReplicaState
	if withAllStates {
		states, frame.States = make([]peerpb.ReplicaState, 0, len(s.progress)), make([]*peerpb.ReplicaState, 0, len(s.progress))
	}
	for index := range s.progress {
		progress := &s.progress[index]
		value := s.slots.GetLatest(progress.shard)
		hasAdvanced := value != nil && value.Version != progress.sentVersion
		if withAllStates || hasAdvanced && now.Sub(progress.confirmedAt) > stateRefreshAge {
			status, hosted := s.getStatus(progress.shard)
			// A confirmation holds only for a root that is read after it.
			value = s.slots.GetLatest(progress.shard)
			states = append(states, peerpb.ReplicaState{Shard: progress.shard})
			state := &states[len(states)-1]
			if hosted && value != nil && !status.ConfirmedAt.IsZero() {
				state.Confirmed, state.IsLeader = true, status.IsLeader
				state.ConfirmationAgeUs = uint64(max(0, now.Sub(status.ConfirmedAt).Microseconds()))
				progress.confirmedAt = status.ConfirmedAt
			}
			frame.States = append(frame.States, state)
		}
		if value != nil && value.Version != progress.sentVersion {
			doorbell := wire.Doorbell{Shard: progress.shard, Depth: value.GetMinimumDepthAfter(progress.sentGeneration), Root: value.Root}
			frame.Doorbells = wire.AppendDoorbell(frame.Doorbells, &doorbell)
			frame.DepthHistories = wire.AppendDepthHistory(frame.DepthHistories, progress.shard, value.depths)
			progress.sentVersion, progress.sentGeneration = value.Version, value.Root.Generation
		}
	}
	return frame
}

type feedServer struct {
	peerpb.UnimplementedRootFeedServer
	relay *Relay
}

// Feed serves a remote relay.
func (f feedServer) Feed(stream grpc.BidiStreamingServer[peerpb.FeedRequest, peerpb.FeedFrame]) error {
	if err := rpc.CheckClusterID(stream.Context(), f.relay.config.GetTopology().GetClusterId()); err != nil {
		return err
	}
	f.relay.outboundFeedCount.Add(1)
	defer f.relay.outboundFeedCount.Add(-1)
	ctx, cancel := context.WithCancelCause(stream.Context())
	defer cancel(nil)
	requests := make(chan *peerpb.FeedRequest)
	go func() {
		for {
			request, err := stream.Recv()
			if err != nil {
				cancel(err)
				return
			}
			select {
			case requests <- request:
			case <-ctx.Done():
				return
			}
		}
	}()
	// The source has its own goroutine because only the handler's return interrupts a blocked Send.
	go func() { cancel(f.relay.runSource(ctx, requests, stream.Send)) }()
	select {
	case <-ctx.Done():
		return context.Cause(ctx)
	case <-f.relay.ctx.Done():
		return errClosed
	}
}
