package transport

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"syscall"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/rpc"
)

const (
	// Timeouts count ticks that this process observed, so its own pauses are not
	// attributed to the peer.
	tickInterval = rpc.SilenceTick
	// maxTicksPerWake is how many ticks a link without an overdue probe counts at once.
	maxTicksPerWake = 4
	// backoffDecayTicks in which the base timeout sufficed halve a raised timeout.
	backoffDecayTicks = 100
	// queuedMessageOverheadBytes is the memory that a queued message takes beyond its bytes.
	queuedMessageOverheadBytes = 32
	// minSessionLifetime paces the redialling of a peer that breaks every stream.
	minSessionLifetime = 50 * time.Millisecond
)

var classLimits = [classCount]struct {
	// queueBytes bounds the queue, except that an empty one accepts any message.
	queueBytes int
	// backoffShift bounds the doublings of the acknowledgement timeout. Bulk needs
	// many, so that a large message can cross a slow network.
	backoffShift uint
}{
	Control: {queueBytes: 4 << 20, backoffShift: 2},
	Bulk:    {queueBytes: 64 << 20, backoffShift: 7},
	Probe:   {queueBytes: 1 << 20, backoffShift: 2},
}

// link is the sending side of one class to one peer. While it is in use, one
// goroutine (run) owns its sessions.
type link struct {
	transport *GRPC
	peerID    NodeID
	class     Class
	// redialSignal requests a connection attempt now, if the link is dialling.
	redialSignal chan struct{}
	// suspectSignal makes a connected link dial a replacement without waiting for its own timeout.
	suspectSignal chan struct{}
	meter         bulkMeter

	// mutex precedes GRPC.mutex and session.mutex, and is never held during blocking I/O or handler calls.
	mutex sync.Mutex
	// queue holds copies of the messages that wait for a session or for its flow control.
	queue       [][]byte
	queuedBytes int
	isRunning   bool
	// isUsed is set by each use and cleared by each tick; idleTicks counts the rest.
	isUsed    bool
	idleTicks int
	// session is the only session that may take from the queue; nil if none.
	session *session
}

// sendMessage writes on the caller's goroutine unless the link has a backlog.
func (l *link) sendMessage(message []byte) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if !l.activateLocked() || len(message) > MaxMessageBytes || len(l.queue) > 0 && l.queuedBytes+len(message) > classLimits[l.class].queueBytes {
		return false
	}
	if len(l.queue) == 0 && l.canWriteLocked() {
		l.session.writeBatch(message)
	} else {
		l.queue, l.queuedBytes = append(l.queue, bytes.Clone(message)), l.queuedBytes+len(message)+queuedMessageOverheadBytes
	}
	return true
}

func (l *link) canWriteLocked() bool {
	return l.session != nil && l.session.ctx.Err() == nil && l.session.sender.IsWritable()
}

// drainQueue writes as much as the session's flow control allows. Its Sender calls it again when that is more.
func (l *link) drainQueue() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for len(l.queue) > 0 && l.canWriteLocked() {
		count, batchBytes := 0, 0
		for ; count < len(l.queue) && (count == 0 || batchBytes+len(l.queue[count]) <= maxBatchBytes); count++ {
			batchBytes += len(l.queue[count]) + queuedMessageOverheadBytes
		}
		l.session.writeBatch(l.queue[:count]...)
		clear(l.queue[:count])
		l.queue, l.queuedBytes = l.queue[count:], l.queuedBytes-batchBytes
	}
}

// activateLocked records a use and starts the link. It fails after Close.
func (l *link) activateLocked() bool {
	l.isUsed = true
	if !l.isRunning && l.transport.beginTask() {
		l.isRunning = true
		go l.run()
	}
	return l.isRunning
}

func (l *link) activate() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.activateLocked()
}

func (l *link) setSession(session *session) {
	l.mutex.Lock()
	l.session = session
	if session != nil && len(l.queue) == 0 {
		session.writeBatch() // The first probe.
	}
	l.mutex.Unlock()
	l.drainQueue()
}

// discardQueue drops the queued messages, which would be stale on delivery.
func (l *link) discardQueue() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.discardQueueLocked()
}

func (l *link) discardQueueLocked() {
	l.transport.counters.droppedMessages.Add(uint64(len(l.queue)))
	l.queue, l.queuedBytes = nil, 0
}

// stopIfIdle counts tickCount ticks. It stops the link if that was unused for timeout,
// or the transport is closed; the next use then starts a new run goroutine.
func (l *link) stopIfIdle(tickCount int, timeout time.Duration) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.idleTicks += tickCount
	if l.isUsed {
		l.isUsed, l.idleTicks = false, 0
	}
	if l.idleTicks <= int(timeout/tickInterval) && l.transport.lifetime.Err() == nil {
		return false
	}
	l.isRunning, l.session = false, nil
	l.discardQueueLocked()
	return true
}

// supervisor is the state of one run of a link.
type supervisor struct {
	*link
	ticker *time.Ticker
	// current is nil while there is no stream. It remains set during a stall.
	current *session
	// backoffShift is the number of doublings of the acknowledgement timeout.
	backoffShift uint
	// isSuspect is true if suspectSignal, and no timeout, started the dialling.
	isSuspect bool
	lastEvent PeerEvent
}

func (l *link) run() {
	t := l.transport
	defer t.tasks.Done()
	t.counters.activeLinks.Add(1)
	defer t.counters.activeLinks.Add(-1)
	s := supervisor{link: l, ticker: time.NewTicker(tickInterval)}
	defer s.ticker.Stop()
	for s.connectSession() && s.watchSession() {
	}
	if s.current != nil {
		s.current.closeGracefully()
	}
}

// watchSession returns true when the session has failed, stalled or become suspect, and false
// when the link has stopped.
func (s *supervisor) watchSession() bool {
	session, config := s.current, &s.transport.config
	var silence rpc.SilenceDetector
	healthyTicks, ticksPerWake := 0, 1
	setTicksPerWake := func(count int) {
		if interval := time.Duration(count) * tickInterval; count > 1 {
			// Heartbeats follow the same grid of the wall clock, so idle links add no wake-up of the process.
			now := time.Now()
			s.ticker.Reset(now.Add(interval * 3 / 2).Truncate(interval).Sub(now))
		} else if count != ticksPerWake {
			s.ticker.Reset(interval)
		}
		ticksPerWake = count
	}
	defer setTicksPerWake(1)
	s.isSuspect = false
	s.meter.recordTick(false, false, false)
	select {
	case <-s.suspectSignal: // The session has answered since.
	default:
	}
	for {
		select {
		case <-s.suspectSignal:
			// If the delivery stops, the probe times out.
			if s.isDeliveringBulk() {
				continue
			}
			s.isSuspect = true
			session.checkProgress() // Discards the acknowledgements of earlier probes.
			return true
		case <-session.ctx.Done():
			s.dropSession(context.Cause(session.ctx))
			time.Sleep(minSessionLifetime - time.Since(session.startTime))
			return true
		case <-session.overdueTimer.C:
			if ticksPerWake == 1 {
				continue
			}
			setTicksPerWake(1)
			session.checkProgress() // Discards the acknowledgements of earlier probes.
		case <-s.ticker.C:
		}
		if s.stopIfIdle(ticksPerWake, config.IdleTimeout) {
			return false
		}
		// A peer that only this connection reaches could lead shards that no client reaches.
		if address, found := config.Resolve(s.peerID); found && address != session.connection.address {
			s.dropSession(fmt.Errorf("the peer's address has changed from %s to %s", session.connection.address, address))
			return true
		}
		timeoutTicks, waiting := session.checkProgress()
		isDelivering := s.isDeliveringBulk()
		if s.class == Bulk {
			s.meter.recordTick(isDelivering, waiting, waiting && s.transport.getUnacknowledgedTime(session.connection.socket) > 0)
		}
		if !waiting || isDelivering {
			silence.Reset()
		} else if silence.CountTick(s.getRaisedTimeoutTicks(timeoutTicks, silence.TickCount)+1, false, func() net.Conn { return session.connection.socket }) {
			s.transport.counters.stalledStreams.Add(1)
			return true
		}
		healthyTicks += ticksPerWake
		if silence.TickCount > timeoutTicks {
			healthyTicks = 0
		} else if healthyTicks >= backoffDecayTicks && s.backoffShift > 0 {
			healthyTicks = 0
			s.backoffShift--
		}
		if session.hasOutstandingProbe() {
			setTicksPerWake(1)
		} else {
			silence.Reset()
			setTicksPerWake(min(1+int(config.IdleTimeout/tickInterval/10), maxTicksPerWake))
		}
	}
}

// isDeliveringBulk reports whether a Bulk session waits only for a slow network. A replacement would restart its message.
func (s *supervisor) isDeliveringBulk() bool {
	return s.class == Bulk && s.current.hasOutstandingProbe() && s.transport.isDelivering(s.current.connection.socket)
}

// getRaisedTimeoutTicks applies the backoff, which is for a slow peer or network, only while TCP delivers bytes.
func (s *supervisor) getRaisedTimeoutTicks(timeoutTicks, silentTicks int) int {
	if silentTicks >= timeoutTicks && s.transport.getUnacknowledgedTime(s.current.connection.socket) >= maxTimeoutTicks*tickInterval {
		return timeoutTicks
	}
	return timeoutTicks << s.backoffShift
}

func (s *supervisor) dropSession(cause error) {
	s.setSession(nil)
	s.current.cancel(cause)
	s.current = nil
	s.reportEvent(PeerUnreachable, cause)
}

func (s *supervisor) adoptSession(session *session) {
	if s.current != nil {
		s.dropSession(errors.New("no acknowledgement within the timeout"))
	}
	s.current = session
	s.transport.counters.openedStreams.Add(1)
	s.setSession(session)
	session.start()
	s.reportEvent(PeerReachable, nil)
}

func (s *supervisor) handleDialFailure(err error) {
	s.discardQueue()
	if status.Code(err) == codes.Unimplemented {
		err = apierror.Convert(err) // That explains the peer's release.
	}
	// A stalled stream contradicts a refusal: it would have been reset.
	if errors.Is(err, syscall.ECONNREFUSED) && s.current == nil {
		s.reportEvent(PeerGone, err)
	} else {
		s.reportEvent(PeerUnreachable, err)
	}
}

// reportEvent reports changes only.
func (s *supervisor) reportEvent(event PeerEvent, cause error) {
	t := s.transport
	if event == s.lastEvent || s.class == Probe || t.lifetime.Err() != nil {
		return
	}
	if event != PeerReachable {
		t.config.Logger.Info("peer is unreachable", "peer", s.peerID, "class", s.class, "error", cause)
		if s.class == Control {
			// Bulk's connection may be in TCP's retransmission backoff, with no probe outstanding or a raised timeout.
			wait.Notify(t.getPeer(s.peerID).links[Bulk].suspectSignal)
		}
	} else if s.lastEvent != 0 {
		t.config.Logger.Info("peer is reachable", "peer", s.peerID, "class", s.class)
	}
	s.lastEvent = event
	t.handler.HandlePeerEvent(s.peerID, event)
}
