package transport

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	"github.com/fourwinds-freight/rootdiff/internal/rpc"
	"github.com/fourwinds-freight/rootdiff/internal/wait"
)

const (
	// attemptInterval bounds the delay between the end of a partition and a SYN.
	attemptInterval = 200 * time.Millisecond
	// timerAllowance keeps a timer that fires slightly late within that bound.
	timerAllowance = time.Millisecond
	// firstRetryDelay doubles up to attemptInterval. It is short because a killed
	// process's listener can outlive its connections by a moment.
	firstRetryDelay = 2 * time.Millisecond
	// handshakeInterval spaces attempts while an earlier one has a TCP connection.
	handshakeInterval = time.Second
	connectTimeout    = 1500 * time.Millisecond
	handshakeTimeout  = 10 * time.Second
	// unreachableTicks of dialling without a result are reported as PeerUnreachable.
	unreachableTicks = 10
	// dialIdleTimeout stops the dialling of a link that nobody uses.
	dialIdleTimeout = 5 * time.Second
)

// dialRound is a series of overlapping connection attempts; the first to finish
// its handshake is used.
type dialRound struct {
	link    *link
	ctx     context.Context
	results chan attemptResult
	// handshakeCount counts the running attempts that have a TCP connection.
	handshakeCount atomic.Int32

	lastStartTime time.Time
	retryDelay    time.Duration
	hasFailure    bool
}

type attemptResult struct {
	session  *session
	err      error
	duration time.Duration
}

// connectSession returns true when s.current is a new session or has recovered
// from its stall, and false when the link has stopped.
func (s *supervisor) connectSession() bool {
	ctx, cancel := context.WithCancel(s.transport.lifetime)
	defer cancel()
	round := dialRound{link: s.link, ctx: ctx, results: make(chan attemptResult), retryDelay: firstRetryDelay}
	attemptTimer := time.NewTimer(0)
	defer attemptTimer.Stop()
	links := &s.transport.getPeer(s.peerID).links
	defer func() {
		if s.isDialFailing.Swap(false) && s.class == Control {
			wait.Notify(links[Bulk].redialSignal)
		}
	}()

	for tickCount := 0; ; {
		var recovered, failed <-chan struct{}
		if s.current != nil {
			recovered, failed = s.current.progressSignal, s.current.ctx.Done()
		}
		select {
		case <-ctx.Done():
			return !s.stopIfIdle(1, 0)
		case <-s.ticker.C:
			if s.stopIfIdle(1, min(dialIdleTimeout, s.transport.config.IdleTimeout)) {
				return false
			}
			if tickCount++; tickCount == unreachableTicks && !round.hasFailure {
				s.reportEvent(PeerUnreachable, errors.New("no response to connection attempts"))
			}
		case <-s.redialSignal:
			if round.hasFailure {
				attemptTimer.Reset(0)
			}
		case <-attemptTimer.C:
			// While both links fail, the attempts of Control stand for both.
			if s.class == Bulk && round.hasFailure && links[Control].isDialFailing.Load() {
				s.discardQueue()
			} else {
				round.startAttemptIfDue()
			}
			attemptTimer.Reset(attemptInterval - timerAllowance)
		case <-failed:
			s.dropSession(context.Cause(s.current.ctx))
			attemptTimer.Reset(0)
		case <-recovered:
			s.adjustBackoff(&round)
			s.reportEvent(PeerReachable, nil)
			return true
		case result := <-round.results:
			if result.err == nil {
				s.adjustBackoff(&round)
				s.adoptSession(result.session)
				return true
			}
			round.hasFailure = true
			s.isDialFailing.Store(true)
			s.handleDialFailure(result.err)
			// The attempts that follow one that timed out are under way already.
			if round.retryDelay < attemptInterval && result.duration < attemptInterval {
				attemptTimer.Reset(round.retryDelay)
				round.retryDelay *= 2
			}
		}
	}
}

// adjustBackoff doubles the acknowledgement timeout after a stall during which
// the peer was reachable.
func (s *supervisor) adjustBackoff(round *dialRound) {
	if s.current != nil && !round.hasFailure && !s.isSuspect {
		s.backoffShift = min(s.backoffShift+1, classLimits[s.class].backoffShift)
	}
}

func (round *dialRound) startAttemptIfDue() {
	if round.handshakeCount.Load() > 0 && time.Since(round.lastStartTime) < handshakeInterval {
		return
	}
	round.lastStartTime = time.Now()
	round.link.transport.tasks.Go(func() {
		startTime := time.Now()
		session, err := round.runAttempt()
		select {
		case round.results <- attemptResult{session, err, time.Since(startTime)}:
		case <-round.ctx.Done():
			if err == nil {
				session.cancel(context.Canceled)
			}
		}
	})
}

func (round *dialRound) runAttempt() (*session, error) {
	link := round.link
	connection, err := link.transport.dialPeer(round.ctx, link.peerID)
	if err != nil {
		return nil, err
	}
	round.handshakeCount.Add(1)
	defer round.handshakeCount.Add(-1)
	ctx, cancel := context.WithTimeout(round.ctx, handshakeTimeout)
	defer cancel()
	return openSession(ctx, link, connection)
}

// peerConnection is a gRPC channel bound to one TCP connection. gRPC never
// redials it, so its backoff plays no part.
type peerConnection struct {
	*grpc.ClientConn
	socket net.Conn
}

// dialPeer connects before it creates the channel, which keeps the system call's
// error (ECONNREFUSED) and makes failed attempts cheap.
func (t *GRPC) dialPeer(ctx context.Context, to NodeID) (*peerConnection, error) {
	address, ok := t.config.Resolve(to)
	if !ok {
		return nil, fmt.Errorf("node %d has no known address", to)
	}
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	socket, err := t.config.Dial(ctx, address)
	if err != nil {
		return nil, err
	}
	var taken atomic.Bool
	takeSocket := grpc.WithContextDialer(func(context.Context, string) (net.Conn, error) {
		if taken.Swap(true) {
			return nil, net.ErrClosed
		}
		return socket, nil
	})
	channel, err := grpc.NewClient("passthrough:///"+address, slices.Concat(rpc.NewDialOptions(), t.config.DialOptions, []grpc.DialOption{takeSocket})...)
	if err != nil {
		return nil, errors.Join(err, socket.Close())
	}
	return &peerConnection{ClientConn: channel, socket: socket}, nil
}

// closeSocket closes the socket first, since gRPC waits seconds for a blocked writer.
func (connection *peerConnection) closeSocket() {
	_ = connection.socket.Close()
	_ = connection.Close()
}
