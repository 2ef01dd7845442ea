package network

import (
	"errors"
	"io"
	"net"
	"os"
	"slices"
	"sync"
	"syscall"
	"time"
)

// bufferBytes is the sum of a send buffer and a receive buffer.
const bufferBytes = 512 << 10

// segment is data, or the end of a stream.
type segment struct {
	dueTime time.Time
	data    []byte
	// end is io.EOF or ECONNRESET. After one with isFinal, the other direction has no reader.
	end     error
	isFinal bool
}

// pipe is one direction of a connection. Its methods require the network's mutex.
type pipe struct {
	route
	// inFlight is delivered in order, each segment no earlier than its dueTime.
	inFlight []segment
	received [][]byte
	// queuedBytes counts the data of inFlight and received.
	queuedBytes int
	// end and hasFinalSegment describe the delivered segments.
	end                            error
	hasFinalSegment                bool
	isReaderClosed, isWriterClosed bool

	// The timers wake the reader and the writer.
	readTimer, writeTimer       *time.Timer
	readDeadline, writeDeadline time.Time
}

func newPipe(r route) *pipe {
	return &pipe{route: r, readTimer: time.NewTimer(0), writeTimer: time.NewTimer(0)}
}

func (p *pipe) sendSegment(next segment) {
	if p.isReaderClosed {
		return
	}
	latency := p.drawLatency()
	for p.drawLoss() {
		latency += retransmissionDelay
	}
	next.dueTime = time.Now().Add(latency)
	p.inFlight, p.queuedBytes = append(p.inFlight, next), p.queuedBytes+len(next.data)
	if len(p.inFlight) == 1 {
		p.scheduleReader()
	}
}

func (p *pipe) deliverSegments() {
	for now := time.Now(); len(p.inFlight) > 0 && !p.inFlight[0].dueTime.After(now) && !p.isBlocked(); {
		next := p.inFlight[0]
		p.inFlight[0], p.inFlight = segment{}, p.inFlight[1:]
		if next.end == nil {
			p.received = append(p.received, next.data)
		} else {
			p.end, p.hasFinalSegment = next.end, next.isFinal
		}
	}
}

// scheduleReader sets readTimer to the first time at which a read could return.
func (p *pipe) scheduleReader() {
	wakeTime := p.readDeadline
	if len(p.received) > 0 || p.end != nil || p.isReaderClosed {
		wakeTime = time.Now()
	} else if len(p.inFlight) > 0 && !p.isBlocked() && (wakeTime.IsZero() || p.inFlight[0].dueTime.Before(wakeTime)) {
		wakeTime = p.inFlight[0].dueTime
	}
	setTimer(p.readTimer, wakeTime)
}

// setTimer stops timer if wakeTime is zero.
func setTimer(timer *time.Timer, wakeTime time.Time) {
	if wakeTime.IsZero() {
		timer.Stop()
	} else {
		timer.Reset(time.Until(wakeTime))
	}
}

func hasPassed(deadline time.Time) bool { return !deadline.IsZero() && !time.Now().Before(deadline) }

// connection implements net.Conn, and those methods of *net.TCPConn that the product uses.
type connection struct {
	outbound, inbound *pipe
	local, remote     net.Addr
	resetsOnClose     bool
	mutex             *sync.Mutex // Of the network.
	// These serialize the readers and the writers, and precede mutex.
	readMutex, writeMutex sync.Mutex
}

// newConnection requires the network's mutex.
func newConnection(outbound, inbound *pipe, local, remote net.Addr) *connection {
	host := outbound.from
	c := &connection{outbound: outbound, inbound: inbound, local: local, remote: remote, mutex: &host.network.mutex}
	host.sockets = append(host.sockets, c)
	return c
}

func (c *connection) waitForTimer(timer *time.Timer) {
	c.mutex.Unlock()
	defer c.mutex.Lock()
	<-timer.C
}

func (c *connection) Read(buffer []byte) (int, error) {
	c.readMutex.Lock()
	defer c.readMutex.Unlock()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for p := c.inbound; ; c.waitForTimer(p.readTimer) {
		p.deliverSegments()
		switch {
		case p.isReaderClosed:
			return 0, newSocketError("read", c.remote, net.ErrClosed)
		case hasPassed(p.readDeadline):
			return 0, newSocketError("read", c.remote, os.ErrDeadlineExceeded)
		case len(p.received) > 0:
			return p.takeData(buffer), nil
		case errors.Is(p.end, io.EOF):
			return 0, io.EOF
		case p.end != nil:
			return 0, newSocketError("read", c.remote, os.NewSyscallError("read", p.end))
		}
		p.scheduleReader()
	}
}

func (p *pipe) takeData(buffer []byte) (byteCount int) {
	for len(p.received) > 0 && byteCount < len(buffer) {
		copiedCount := copy(buffer[byteCount:], p.received[0])
		byteCount += copiedCount
		if p.received[0] = p.received[0][copiedCount:]; len(p.received[0]) == 0 {
			p.received[0], p.received = nil, p.received[1:]
		}
	}
	if p.queuedBytes >= bufferBytes {
		p.writeTimer.Reset(0)
	}
	p.queuedBytes -= byteCount
	return byteCount
}

func (c *connection) Write(data []byte) (byteCount int, _ error) {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for p := c.outbound; byteCount < len(data); {
		c.inbound.deliverSegments()
		switch {
		case p.isWriterClosed:
			return byteCount, newSocketError("write", c.remote, net.ErrClosed)
		case hasPassed(p.writeDeadline):
			return byteCount, newSocketError("write", c.remote, os.ErrDeadlineExceeded)
		case c.inbound.hasFinalSegment:
			return byteCount, newSocketError("write", c.remote, os.NewSyscallError("write", syscall.EPIPE))
		case p.queuedBytes >= bufferBytes:
			setTimer(p.writeTimer, p.writeDeadline)
			c.waitForTimer(p.writeTimer)
		default:
			length := min(len(data)-byteCount, bufferBytes-p.queuedBytes)
			p.sendSegment(segment{data: slices.Clone(data[byteCount:][:length])})
			byteCount += length
		}
	}
	return byteCount, nil
}

func (c *connection) Close() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.inbound.isReaderClosed {
		return newSocketError("close", c.remote, net.ErrClosed)
	}
	c.closeSocket()
	return nil
}

// closeSocket still delivers the written data, even after a partition, unless the connection is reset.
func (c *connection) closeSocket() {
	final := segment{end: io.EOF, isFinal: true}
	if c.resetsOnClose {
		final.end = syscall.ECONNRESET
		if c.outbound.isBlocked() {
			c.outbound.inFlight = nil
		}
	}
	c.outbound.sendSegment(final)
	c.outbound.isWriterClosed, c.inbound.isReaderClosed = true, true
	c.inbound.inFlight, c.inbound.received, c.inbound.queuedBytes = nil, nil, 0
	for _, timer := range []*time.Timer{c.inbound.readTimer, c.inbound.writeTimer, c.outbound.writeTimer} {
		timer.Reset(0)
	}
	c.outbound.from.removeSocket(c)
}

// updateState calls update under the mutex, unless the connection is closed.
func (c *connection) updateState(update func()) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.inbound.isReaderClosed {
		return newSocketError("set", c.remote, net.ErrClosed)
	}
	update()
	return nil
}

func (c *connection) CloseWrite() error {
	return c.updateState(func() { c.outbound.sendSegment(segment{end: io.EOF}); c.outbound.isWriterClosed = true })
}

func (c *connection) SetLinger(seconds int) error {
	return c.updateState(func() { c.resetsOnClose = seconds == 0 })
}

func (c *connection) SetDeadline(deadline time.Time) error {
	return errors.Join(c.SetReadDeadline(deadline), c.SetWriteDeadline(deadline))
}

func (c *connection) SetReadDeadline(deadline time.Time) error {
	return c.updateState(func() { c.inbound.readDeadline = deadline; c.inbound.scheduleReader() })
}

func (c *connection) SetWriteDeadline(deadline time.Time) error {
	return c.updateState(func() { c.outbound.writeDeadline = deadline; c.outbound.writeTimer.Reset(0) })
}

func (c *connection) LocalAddr() net.Addr  { return c.local }
func (c *connection) RemoteAddr() net.Addr { return c.remote }

// SyscallConn returns a connection without a descriptor, so the product has no socket statistics, as outside Linux.
func (c *connection) SyscallConn() (syscall.RawConn, error) { return rawConnection{c}, nil }

type rawConnection struct{ connection *connection }

// Control fails once the connection is closed, and never calls its argument.
func (r rawConnection) Control(func(uintptr)) error  { return r.connection.updateState(func() {}) }
func (rawConnection) Read(func(uintptr) bool) error  { return errors.ErrUnsupported }
func (rawConnection) Write(func(uintptr) bool) error { return errors.ErrUnsupported }
