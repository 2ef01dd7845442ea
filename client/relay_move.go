package client

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

// A feed that is not on its preferred relay, because relays were added or it failed over, moves there.
// A feed whose relay reports stale shards moves to a replacement. It reads both relays during a trial and
// leaves the old one only afterwards, so an unreachable relay delays no doorbell.
const (
	// moveDelay, less jitter, spreads the moves of many clients. It doubles after each attempt, up to
	// maxMoveDelay, until one succeeds or the relays change.
	moveDelay    = 6 * time.Second
	maxMoveDelay = 5 * time.Minute
	// trialDuration exceeds the time after which a relay names a shard that it has never heard of as stale.
	trialDuration = time.Second
	trialTimeout  = 3 * time.Second
)

var (
	errMovedRelay   = errors.New("moved to the preferred relay")
	errUnknownRelay = errors.New("relay is not in the topology")
)

// relayMover is the state of a feed's moves. The feed's goroutine owns it.
type relayMover struct {
	// relayIDs are the cluster's relays according to the last frame.
	relayIDs     []uint32
	preferredID  uint32
	attemptCount int
	// dueAt is the time of the next attempt, or 0 if none is scheduled.
	dueAt time.Duration
	// trial is not nil while an attempt runs. It yields the new stream, or nil.
	trial       chan *relayStream
	cancelTrial context.CancelFunc
	// isReplacement is true if the trial is of a replacement.
	isReplacement     bool
	nextReplacementAt time.Duration

	// The trial's goroutine shares these. hasRejectedReplacement reports one with more stale shards than
	// currentStaleCount, such as a relay that was cut off and is still recovering.
	currentStaleCount      atomic.Int64
	hasRejectedReplacement atomic.Bool
}

// planMove runs after each frame of current, and starts a trial when one is due.
func (f *relayFeed) planMove(ctx context.Context, current *relayStream) {
	m := &f.mover
	m.currentStaleCount.Store(int64(len(current.frame.staleShards)))
	if !slices.Equal(m.relayIDs, current.frame.relayIDs) {
		m.relayIDs, m.attemptCount = slices.Clone(current.frame.relayIDs), 0
		m.preferredID = wire.ChooseRelay(f.seed, m.relayIDs)
		f.hub.cluster.adoptRelayIDs(m.relayIDs)
	}
	// A client that only watches has no other sign that the nodes it knows are being replaced.
	routing := f.hub.cluster.routing.Load()
	for _, relayID := range m.relayIDs {
		if _, isKnown := routing.findAddress(relayID); !isKnown {
			f.hub.cluster.client.refreshTopology()
		}
	}
	switch now := getMonotonicTime(); {
	case m.trial != nil:
		if len(m.trial) > 0 && current.ctx.Err() == nil {
			m.finishTrial()
		} else if m.isReplacement && len(current.frame.staleShards) == 0 {
			m.cancelTrial()
		}
	case m.preferredID == 0 || m.preferredID == current.relayID:
		m.dueAt, m.attemptCount = 0, 0
	case len(current.frame.staleShards) > 0:
		m.dueAt = 0
	case m.dueAt == 0:
		m.dueAt = now + wait.GetBackoff(m.attemptCount+1, moveDelay, maxMoveDelay)
	case now >= m.dueAt:
		m.dueAt, m.attemptCount = 0, m.attemptCount+1
		f.startTrial(ctx, current, m.preferredID, trialTimeout, errMovedRelay)
	}
}

// planReplacement runs after each frame of a relay that has been stale for too long, and tries the next
// candidate, which may be silent for at most timeout.
func (f *relayFeed) planReplacement(ctx context.Context, current *relayStream, timeout time.Duration) {
	switch m, now := &f.mover, getMonotonicTime(); {
	case m.trial != nil:
		if !m.isReplacement {
			m.cancelTrial()
		}
	case now >= m.nextReplacementAt:
		f.refreshCandidates()
		m.nextReplacementAt = now + wait.AddJitter(f.hub.cluster.routing.Load().getMaxRetryDelay())
		f.startTrial(ctx, current, f.takeCandidate(current.relayID), timeout, errStaleRelay)
	}
}

// startTrial tries relayID in the background, and ends current with reason if it passes. A replacement
// passes with no more stale shards than current, and the preferred relay with none.
func (f *relayFeed) startTrial(ctx context.Context, current *relayStream, relayID uint32, silenceTimeout time.Duration, reason error) {
	trialContext, cancel := context.WithCancel(ctx)
	m, trial, isReplacement := &f.mover, make(chan *relayStream, 1), errors.Is(reason, errStaleRelay)
	m.trial, m.cancelTrial, m.isReplacement = trial, cancel, isReplacement
	go func() {
		next, err := f.tryRelay(ctx, trialContext, relayID, silenceTimeout, func(staleCount int) bool {
			return staleCount == 0 || isReplacement && int64(staleCount) <= m.currentStaleCount.Load()
		})
		if next != nil {
			current.abort(reason)
		} else if isReplacement && (errors.Is(err, errSilentRelay) || errors.Is(err, errStaleRelay)) {
			m.hasRejectedReplacement.Store(errors.Is(err, errStaleRelay))
			f.raiseLimits()
		} else if !isReplacement && trialContext.Err() == nil && !errors.Is(err, errStaleRelay) {
			f.hub.cluster.client.refreshTopology() // The relay may have another address.
		}
		trial <- next
	}()
}

// finishTrial ends the trial, if there is one, and returns its stream if it had succeeded.
func (m *relayMover) finishTrial() *relayStream {
	if m.trial == nil {
		return nil
	}
	m.cancelTrial()
	next := <-m.trial
	m.trial = nil
	return next
}

// tryRelay reads relayID for trialDuration. It returns the stream, which lasts until ctx ends, if
// isAcceptable holds for the number of shards that are stale then.
func (f *relayFeed) tryRelay(ctx, trialContext context.Context, relayID uint32, silenceTimeout time.Duration,
	isAcceptable func(staleCount int) bool) (*relayStream, error) {
	stream := f.newStream(ctx, relayID)
	if stream == nil {
		f.hub.cluster.client.refreshTopology()
		return nil, errUnknownRelay
	}
	detach := context.AfterFunc(trialContext, func() { stream.abort(nil) })
	silence := time.AfterFunc(silenceTimeout, func() {
		if !stream.client.pool.HasUnreadBytes(stream.address) {
			stream.abort(errSilentRelay)
		}
		stream.abort(nil)
	})
	err := stream.receiveFrame()
	for endAt := getMonotonicTime() + trialDuration; err == nil && silence.Stop(); err = stream.receiveFrame() {
		f.hub.applyDoorbells(f, stream.frame.doorbells)
		if getMonotonicTime() >= endAt {
			if isAcceptable(len(stream.frame.staleShards)) && detach() {
				return stream, nil
			}
			stream.closeStream()
			return nil, errStaleRelay
		}
		silence.Reset(silenceTimeout)
	}
	if !silence.Stop() {
		err = errSilentRelay
	}
	stream.closeStream()
	return nil, err
}
