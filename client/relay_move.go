package client

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/fourwinds-freight/rootdiff/internal/wait"
	"github.com/fourwinds-freight/rootdiff/internal/wire"
)

// A feed that is not on its preferred relay, because relays were added or it failed over, moves there.
// It reads both relays during a trial and leaves the old one only afterwards, so no doorbell is late.
const (
	// moveDelay, less jitter, spreads the moves of many clients. It doubles after each attempt, up to
	// maxMoveDelay, until the relays change.
	moveDelay    = 6 * time.Second
	maxMoveDelay = 5 * time.Minute
	// trialDuration exceeds the time after which a relay names a shard that it has never heard of as stale.
	trialDuration = time.Second
	trialTimeout  = 3 * time.Second
)

var errMovedRelay = errors.New("moved to the preferred relay")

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
}

// planMove runs after each frame of current, and starts a trial when one is due.
func (f *relayFeed) planMove(ctx context.Context, current *relayStream) {
	m := &f.mover
	if !slices.Equal(m.relayIDs, current.frame.relayIDs) {
		m.relayIDs, m.attemptCount = slices.Clone(current.frame.relayIDs), 0
		m.preferredID = wire.ChooseRelay(f.seed, m.relayIDs)
	}
	switch now := getMonotonicTime(); {
	case m.trial != nil:
		if len(m.trial) > 0 && current.ctx.Err() == nil {
			m.finishTrial()
		}
	case m.preferredID == 0 || m.preferredID == current.relayID:
		m.dueAt = 0
	case m.dueAt == 0:
		m.attemptCount++
		m.dueAt = now + wait.GetBackoff(m.attemptCount, moveDelay, maxMoveDelay)
	case now >= m.dueAt:
		trialContext, cancel := context.WithTimeout(ctx, trialTimeout)
		trial, relayID := make(chan *relayStream, 1), m.preferredID
		m.dueAt, m.trial, m.cancelTrial = 0, trial, cancel
		go func() {
			next := f.tryRelay(ctx, trialContext, relayID)
			if next != nil {
				current.abort(errMovedRelay)
			}
			trial <- next
		}()
	}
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

// tryRelay returns a stream of relayID, which lasts until ctx ends, if that relay has all shards current.
func (f *relayFeed) tryRelay(ctx, trialContext context.Context, relayID uint32) *relayStream {
	stream := f.newStream(ctx, relayID)
	if stream == nil {
		f.hub.cluster.client.refreshTopology()
		return nil
	}
	detach := context.AfterFunc(trialContext, func() {
		if errors.Is(trialContext.Err(), context.DeadlineExceeded) {
			stream.abort(errSilentRelay)
		}
		stream.abort(nil)
	})
	for endAt := time.Duration(0); stream.receiveFrame() == nil; {
		f.hub.applyDoorbells(f, stream.frame.doorbells)
		if now := getMonotonicTime(); endAt == 0 {
			endAt = now + trialDuration
		} else if now >= endAt {
			if len(stream.frame.staleShards) == 0 && detach() {
				return stream
			}
			break
		}
	}
	stream.closeStream()
	return nil
}
