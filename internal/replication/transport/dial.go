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

	"github.com/fourwinds-freight/rootdiff/internal/protocol/rpc"
)

const (
	// attemptInterval bounds the delay between the end of a partition and a SYN.
	attemptInterval = 200 * time.Millisecond
	// firstRetryDelay doubles up to attemptInterval. It is short because a killed
	// process's listener can outlive its connections by a moment.
	firstRetryDelay = 2 * time.Millisecond
	// maxHandshakeInterval spaces attempts while an earlier one has a TCP connection.
	maxHandshakeInterval = time.Second
	connectTimeout       = 1500 * time.Millisecond
	handshakeTimeout     = 10 * time.Second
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

	lastStartTime     time.Time
	handshakeInterval time.Duration
	retryDelay        time.Duration
	hasFailure        bool
}

type attemptResult struct {
	session *session
	err     error
}

// connectSession returns true when s.current is a new session or has recovered
// from its stall, and false when the link has stopped.
func (s *supervisor) connectSession() bool {
	ctx, cancel := context.WithCancel(s.transport.lifetime)
	defer cancel()
	round := dialRound{link: s.link, ctx: ctx, results: make(chan attemptResult), handshakeInterval: 2 * attemptInterval, retryDelay: firstRetryDelay}
	attemptTimer := time.NewTimer(0)
	defer attemptTimer.Stop()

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
			tickCount++
			if tickCount == unreachableTicks && !round.hasFailure {
				s.reportEvent(PeerUnreachable, errors.New("no response to connection attempts"))
			}
		case <-s.redialSignal:
			if round.hasFailure {
				attemptTimer.Reset(0)
			}
		case <-attemptTimer.C:
			round.startAttemptIfDue()
			attemptTimer.Reset(attemptInterval)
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
			s.handleDialFailure(result.err)
			if round.retryDelay < attemptInterval {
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
	if round.handshakeCount.Load() > 0 {
		if time.Since(round.lastStartTime) < round.handshakeInterval {
			return
		}
		round.handshakeInterval = min(2*round.handshakeInterval, maxHandshakeInterval)
	}
	round.lastStartTime = time.Now()
	round.link.transport.tasks.Go(func() {
		session, err := round.runAttempt()
		select {
		case round.results <- attemptResult{session, err}:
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
