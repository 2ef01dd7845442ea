package client

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"

	"google.golang.org/grpc/connectivity"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/rpc"
)

var errSilentRelay = errors.New("relay is silent")

// relayFeed runs the WatchFrames streams that its planner asks for. It sends no known doorbells: they would
// be as large as the first frame, and the hub drops repeats. The hub's mutex guards it.
type relayFeed struct {
	hub     *doorbellHub
	ctx     context.Context
	cancel  context.CancelFunc
	planner *relayPlanner
}

func newRelayFeed(hub *doorbellHub, shards shardSet) *relayFeed {
	feed := &relayFeed{hub: hub}
	feed.ctx, feed.cancel = context.WithCancel(hub.cluster.lifetime)
	feed.planner = newRelayPlanner(feed, rand.Uint64(), shards)
	return feed
}

func (f *relayFeed) planSources() { f.planner.planSources(f.hub.cluster.routing.Load()) }

func (f *relayFeed) refreshTopology() { f.hub.cluster.client.refreshTopology() }

func (f *relayFeed) stopStream(source *relaySource) {
	if source.stream != nil {
		source.stream.abort(nil)
		source.stream = nil
	}
}

func (f *relayFeed) startStream(source *relaySource) {
	f.stopStream(source)
	cluster := f.hub.cluster
	stream := &relayStream{client: cluster.client}
	stream.ctx, stream.abort = context.WithCancelCause(rpc.WithNodeID(f.ctx, source.relayID))
	if source.requested.countShards() < int(cluster.shardCount) {
		stream.shards = source.requested.listShards()
	}
	var err error = apierror.New(apierror.Unavailable, "relay %d is not in the topology", source.relayID)
	address, isKnown := cluster.routing.Load().findAddress(source.relayID)
	if isKnown {
		stream.address = address
		stream.connection, err = cluster.client.getConnection(address)
	}
	source.stream, source.isConnectionReused = stream, err == nil && stream.connection.GetState() == connectivity.Ready
	go func() {
		if err == nil {
			err = stream.receiveFrames(func() {
				f.adoptRelayIDs(stream.frame.relayIDs)
				f.hub.applyFrame(f, source, stream)
			})
		}
		stream.closeStream()
		f.handleStreamEnd(source, stream, convertStreamError(address, err))
	}()
}

// adoptRelayIDs records the relays that a frame names. A client that only watches has no other sign that
// the nodes it knows are being replaced.
func (f *relayFeed) adoptRelayIDs(relayIDs []uint32) {
	cluster := f.hub.cluster
	routing := cluster.routing.Load()
	if len(relayIDs) > 0 && !slices.Equal(relayIDs, routing.relayIDs) {
		cluster.adoptRelayIDs(slices.Clone(relayIDs))
	}
	for _, relayID := range relayIDs {
		if _, isKnown := routing.findAddress(relayID); !isKnown {
			cluster.client.refreshTopology()
		}
	}
}

func (f *relayFeed) handleStreamEnd(source *relaySource, stream *relayStream, err *Error) {
	h := f.hub
	h.mutex.Lock()
	defer h.mutex.Unlock()
	switch {
	case h.feed != f || source.stream != stream || f.ctx.Err() != nil:
	case isPermanent(err.Code):
		h.failSubscriptions(err)
	default:
		f.planner.recordFailure(source, errors.Is(context.Cause(stream.ctx), errSilentRelay))
		f.planSources()
		h.updateConfirmedShards()
	}
}

// handleTick ends the streams that are silent or deliver only late frames, and plans.
func (f *relayFeed) handleTick(isLate bool) {
	f.planner.advanceTick()
	for _, source := range f.planner.sources {
		isLagging := source.clock.delay > maxFrameDelay && source.lateness.CountTick(maxLateTicks, isLate, source.stream.getSocket)
		if isLagging || source.silence.CountTick(f.planner.getSilenceLimit(source), isLate, source.stream.getSocket) {
			source.stream.abort(errSilentRelay)
		}
	}
	f.planSources()
}
