package frame

import (
	"fmt"
	"net"
	"slices"
	"sync"
	"sync/atomic"
)

// Role is the end of a connection.
type Role int

// The client opens the channels.
const (
	Client Role = iota
	Server
)

// Connection is the net.Conn of one gRPC transport, whose reader goroutine also receives the channels' frames.
// Its locks are taken in this order: tableMutex, Channel.mutex, writer.mutex, socket.mutex.
type Connection struct {
	// Conn is socket, or TLS on it.
	net.Conn
	socket *socket
	role   Role
	// isFramed is set once the peer has announced the protocol. That precedes every stream.
	isFramed atomic.Bool
	reader   reader
	writer   writer

	tableMutex sync.Mutex // Guards the fields below, and Channel.state.
	channels   map[uint32]*Channel
	// openingCount is the number of channels in stateOpening.
	openingCount int
	// deferred has the client's channels in stateDeferred, oldest first.
	deferred []*Channel
}

// NewConnection returns the Connection on a new socket. secure gets the socket to use instead, and returns either
// that or the result of a TLS handshake on it.
func NewConnection(role Role, connection net.Conn, secure func(socket net.Conn) (net.Conn, error)) (*Connection, error) {
	c := &Connection{role: role, socket: &socket{Conn: connection, descriptor: openDescriptor(connection)}, channels: map[uint32]*Channel{}}
	c.reader.connection, c.writer.connection, c.writer.flushed.L = c, c, &c.writer.mutex
	if role == Client {
		c.writer.prefaceBytes = clientPrefaceBytes
	} else {
		c.reader.prefaceBytes = clientPrefaceBytes
	}
	var err error
	if c.Conn, err = secure(c.socket); err != nil {
		return nil, err
	}
	return c, nil
}

// isDirect reports whether the frames are the bytes of a descriptor.
func (c *Connection) isDirect() bool {
	return c.socket.descriptor != nil && c.Conn == net.Conn(c.socket)
}

// Read returns the bytes for gRPC. While there are none, it delivers those of the channels.
func (c *Connection) Read(buffer []byte) (int, error) { return c.reader.readHTTP2(buffer) }

// Write takes the bytes of gRPC.
func (c *Connection) Write(data []byte) (int, error) { return len(data), c.writer.writeHTTP2(data) }

type localAddress struct {
	net.Addr
	connection *Connection
}

// LocalAddr returns an address for FindConnection, since gRPC tells a stream nothing else about its socket.
func (c *Connection) LocalAddr() net.Addr { return localAddress{c.Conn.LocalAddr(), c} }

// FindConnection returns the Connection whose LocalAddr returned address, if both its ends have the protocol, or else nil.
func FindConnection(address net.Addr) *Connection {
	if local, isLocal := address.(localAddress); isLocal && local.connection.isFramed.Load() {
		return local.connection
	}
	return nil
}

// channelState is the life cycle of a Channel. A client's goes from stateDeferred through stateOpening to stateAccepted. A
// server's starts in stateOpening if the Open frame precedes the stream, and otherwise in stateAwaitingOpen. Each may end in any state.
type channelState int

const (
	stateClosed channelState = iota
	stateDeferred
	stateAwaitingOpen
	stateOpening
	stateAccepted
)

// setState requires tableMutex, as do openDeferredChannels and acceptChannel.
func (c *Connection) setState(channel *Channel, state channelState) {
	switch channel.state {
	case stateClosed:
		c.channels[channel.id] = channel
	case stateDeferred:
		c.deferred = slices.DeleteFunc(c.deferred, func(other *Channel) bool { return other == channel })
	case stateOpening:
		c.openingCount--
	case stateAwaitingOpen, stateAccepted:
	}
	channel.state = state
	switch state {
	case stateClosed:
		delete(c.channels, channel.id)
	case stateDeferred:
		c.deferred = append(c.deferred, channel)
	case stateOpening:
		c.openingCount++
	case stateAwaitingOpen, stateAccepted:
	}
}

func (c *Connection) openDeferredChannels() {
	for len(c.deferred) > 0 && c.openingCount < maxOpeningCount {
		channel := c.deferred[0]
		c.setState(channel, stateOpening)
		c.writer.writeControl(typeOpen, channel.id, WindowBytes)
		channel.addCredit(earlyBytes)
	}
}

func (c *Connection) acceptChannel(channel *Channel) {
	c.setState(channel, stateAccepted)
	channel.startReceiving()
}

// OpenChannel returns the client's end of the channel with id. The caller must Close it.
func (c *Connection) OpenChannel(id uint32) (*Channel, error) {
	c.tableMutex.Lock()
	defer c.tableMutex.Unlock()
	if c.channels[id] != nil {
		return nil, fmt.Errorf("channel %d is in use", id)
	}
	channel := newChannel(c, id)
	channel.receiveCredit, channel.isReceiving = WindowBytes, true
	c.setState(channel, stateDeferred)
	c.openDeferredChannels()
	return channel, nil
}

// AcceptChannel returns the server's end of the channel with id, which an authenticated stream has named. account may
// be nil. The caller must Close the channel.
func (c *Connection) AcceptChannel(id uint32, account Account) (*Channel, error) {
	c.tableMutex.Lock()
	defer c.tableMutex.Unlock()
	channel := c.channels[id]
	switch {
	case channel == nil:
		channel = newChannel(c, id)
		channel.account = account
		c.setState(channel, stateAwaitingOpen)
	case channel.state == stateOpening:
		channel.mutex.Lock()
		channel.account = account
		channel.mutex.Unlock()
		c.acceptChannel(channel)
	default:
		return nil, fmt.Errorf("channel %d is in use", id)
	}
	return channel, nil
}

func (c *Connection) findChannel(id uint32) *Channel {
	c.tableMutex.Lock()
	defer c.tableMutex.Unlock()
	return c.channels[id]
}

func (c *Connection) removeChannel(channel *Channel) {
	c.tableMutex.Lock()
	defer c.tableMutex.Unlock()
	if channel.state == stateClosed {
		return
	}
	if c.role == Client && channel.state == stateOpening {
		c.writer.writeControl(typeClose, channel.id, 0)
	}
	c.setState(channel, stateClosed)
	c.openDeferredChannels()
}

// handleControl takes an Open, Credit or Close frame. A channel may have ended while one was on its way.
func (c *Connection) handleControl(frameType byte, id, creditBytes uint32) error {
	if creditBytes > WindowBytes || frameType != typeCredit && c.role == Client {
		return newMalformedError("unexpected type %#x with a credit of %d bytes for channel %d", frameType, creditBytes, id)
	}
	c.tableMutex.Lock()
	defer c.tableMutex.Unlock()
	channel := c.channels[id]
	switch {
	case frameType == typeClose:
		if channel != nil && channel.state == stateOpening {
			c.setState(channel, stateClosed)
		}
		return nil
	case frameType == typeCredit && channel == nil:
		return nil
	case frameType == typeCredit:
		if c.role == Client && channel.state == stateOpening {
			c.setState(channel, stateAccepted)
			c.openDeferredChannels()
		}
	case channel == nil && c.openingCount < maxOpeningCount:
		channel = newChannel(c, id)
		c.setState(channel, stateOpening)
	case channel != nil && channel.state == stateAwaitingOpen:
		c.acceptChannel(channel)
	default:
		return newMalformedError("channel %d is open already, or exceeds the limit of %d that are not accepted", id, maxOpeningCount)
	}
	if totalBytes := channel.addCredit(int(creditBytes)); totalBytes > WindowBytes {
		return newMalformedError("channel %d has a credit of %d bytes, limit is %d", id, totalBytes, WindowBytes)
	}
	return nil
}
