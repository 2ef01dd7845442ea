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
	// attemptInterval is the least time between two attempts, once their quick retries are over. Attempts overlap,
	// so it also bounds the delay between the end of a partition and a SYN, unless the dial limiter has a queue.
	attemptInterval = 200 * time.Millisecond
	// firstRetryDelay doubles up to attemptInterval. It is short because a killed
	// process's listener can outlive its connections by a moment.
	firstRetryDelay = 2 * time.Millisecond
	// handshakeInterval spaces attempts while an earlier one has a TCP connection.
	handshakeInterval = time.Second
	connectTimeout    = 1500 * time.Millisecond
	// unreachableTicks of dialling without a result are reported as PeerUnreachable.
	unreachableTicks = 10
	// dialIdleTimeout stops the dialling of a link that nobody uses.
	dialIdleTimeout = 5 * time.Second
	// redialWeight puts a link ahead of a relay's feeds, whose weight is their number of shards.
	redialWeight = 1 << 10
)

type attemptResult struct {
	session *session
	err     error
}

// connectSession returns true when s.current is a new session or has recovered from its stall, and false when the
// link has stopped. The first attempt, the quick retries and an attempt on the peer's own call start at once. The
// others take turns in the node's dial limiter.
func (s *supervisor) connectSession() bool {
	ctx, cancel := context.WithCancel(s.transport.lifetime)
	defer cancel()
	var (
		// handshakeCount counts the running attempts that have a TCP connection.
		handshakeCount atomic.Int32
		startedAt      time.Time
		turn           <-chan struct{}
		hasFailure     bool
	)
	limiter, results, retryDelay := s.transport.config.DialLimiter, make(chan attemptResult), firstRetryDelay
	timer, needsTurn, cancelTurn := time.NewTimer(0), false, func() {}
	defer timer.Stop()
	defer func() { cancelTurn() }()
	startAttempt := func() {
		cancelTurn()
		turn, needsTurn, cancelTurn, startedAt = nil, true, func() {}, time.Now()
		timer.Reset(attemptInterval)
		s.transport.tasks.Go(func() { s.runAttempt(ctx, &handshakeCount, results) })
	}
	retryAfter := func(delay time.Duration) {
		needsTurn = false
		timer.Reset(delay)
	}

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
			s.recordHandshakeStall()
			tickCount++
			if tickCount == unreachableTicks && !hasFailure {
				s.reportEvent(PeerUnreachable, errors.New("no response to connection attempts"))
			}
		case <-s.redialSignal:
			if hasFailure {
				retryAfter(0)
			}
		case <-timer.C:
			switch {
			case handshakeCount.Load() > 0 && time.Since(startedAt) < handshakeInterval:
				timer.Reset(attemptInterval)
			case needsTurn:
				turn, cancelTurn = limiter.RequestRedial(redialWeight)
			default:
				startAttempt()
			}
		case <-turn:
			startAttempt()
		case <-failed:
			s.dropSession(context.Cause(s.current.ctx))
			retryAfter(0)
		case <-recovered:
			s.adjustBackoff(hasFailure)
			s.reportEvent(PeerReachable, nil)
			return true
		case result := <-results:
			if result.err == nil {
				if hasFailure {
					limiter.RecordSuccess()
				}
				s.adjustBackoff(hasFailure)
				s.adoptSession(result.session)
				return true
			}
			hasFailure = true
			s.handleDialFailure(result.err)
			if retryDelay < attemptInterval {
				retryAfter(retryDelay)
				retryDelay *= 2
			}
		}
	}
}

// adjustBackoff doubles the acknowledgement timeout after a stall during which
// the peer was reachable.
func (s *supervisor) adjustBackoff(hasDialFailure bool) {
	if s.current != nil && !hasDialFailure && !s.isSuspect {
		s.backoffShift = min(s.backoffShift+1, classLimits[s.class].backoffShift)
	}
}

// runAttempt sends its result unless ctx ends first.
func (l *link) runAttempt(ctx context.Context, handshakeCount *atomic.Int32, results chan<- attemptResult) {
	var opened *session
	connection, err := l.transport.dialPeer(ctx, l.peerID)
	if err == nil {
		handshakeContext, cancel := context.WithTimeout(ctx, rpc.HandshakeTimeout)
		handshakeCount.Add(1)
		l.meter.handshakeConnection.Store(connection)
		opened, err = openSession(handshakeContext, l, connection)
		l.meter.handshakeConnection.CompareAndSwap(connection, nil)
		handshakeCount.Add(-1)
		if err != nil && ctx.Err() == nil {
			rpc.RejectSocket(connection.address, connection.socket)
		}
		cancel()
	}
	select {
	case results <- attemptResult{opened, err}:
	case <-ctx.Done():
		if err == nil {
			opened.cancel(context.Canceled)
		}
	}
}

// peerConnection is a gRPC channel bound to one TCP connection. gRPC never
// redials it, so its backoff plays no part.
type peerConnection struct {
	*grpc.ClientConn
	address string
	socket  net.Conn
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
	channel, err := grpc.NewClient("passthrough:///"+address, rpc.NewFramedDialOptions(append(slices.Clip(t.config.DialOptions), takeSocket)...)...)
	if err != nil {
		return nil, errors.Join(err, socket.Close())
	}
	return &peerConnection{ClientConn: channel, address: address, socket: socket}, nil
}

// closeSocket closes the socket first, since gRPC waits seconds for a blocked writer.
func (connection *peerConnection) closeSocket() {
	_ = connection.socket.Close()
	_ = connection.Close()
}
