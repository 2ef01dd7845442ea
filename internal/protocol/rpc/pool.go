package rpc

import (
	"context"
	"net"
	"slices"
	"sync"
	"sync/atomic"

	"google.golang.org/grpc"
	"google.golang.org/grpc/connectivity"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
)

// Pool shares one lazily dialled connection per address. It is safe for concurrent use.
type Pool struct {
	dial    Dialer
	options []grpc.DialOption
	redials *DialLimiter

	mutex       sync.Mutex
	connections map[string]*pooledConnection // nil after Close.
	// recentAddresses counts down the sweeps since an address's last Get. It is nil unless a sweep is scheduled.
	recentAddresses map[string]int
}

type pooledConnection struct {
	*grpc.ClientConn
	address string
	dial    Dialer
	// socket is the latest result of dial.
	socket atomic.Pointer[net.Conn]
	// hasFailedDial is true from the failure of a dial until the start of the next.
	hasFailedDial atomic.Bool
}

func (c *pooledConnection) dialSocket(ctx context.Context, address string) (net.Conn, error) {
	if previous := c.getSocket(); previous != nil && c.GetState() == connectivity.TransientFailure {
		RejectSocket(address, previous) // Its handshake has failed, or a later dial.
	}
	c.hasFailedDial.Store(false)
	connection, err := c.dial(ctx, address)
	c.hasFailedDial.Store(err != nil)
	// The kernel would keep sending the data of a closed socket, also after the process has exited. An abandoned
	// write could then overwrite a later one, such as that of the restarted program.
	tcpConnection, isTCP := connection.(interface{ SetLinger(seconds int) error })
	if err == nil && isTCP {
		_ = tcpConnection.SetLinger(0) // It fails only for a socket that is closed already.
	}
	if err == nil {
		c.socket.Store(&connection)
	}
	return connection, err
}

func (c *pooledConnection) getSocket() net.Conn {
	if socket := c.socket.Load(); socket != nil {
		return *socket
	}
	return nil
}

// handleCallEnd closes a socket that leads to another node than its address means. The next call resolves the address again.
func (c *pooledConnection) handleCallEnd(err error) {
	if socket := c.getSocket(); err != nil && socket != nil && apierror.Convert(err).IsMisdirected {
		RejectSocket(c.address, socket)
		_ = socket.Close()
	}
}

// NewPool returns a pool that dials with NewFramedDialOptions and options. Set a dialer with WithDialer,
// and share a limiter with WithDialLimiter.
func NewPool(options ...grpc.DialOption) *Pool {
	p := &Pool{dial: NewDialer(nil), redials: &DialLimiter{}, connections: map[string]*pooledConnection{}}
	for _, option := range options {
		switch option := option.(type) {
		case dialerOption:
			p.dial = option.dial
		case limiterOption:
			p.redials = option.limiter
		default:
			p.options = append(p.options, option)
		}
	}
	return p
}

// Get returns the connection to address (host:port) without waiting for it to be established.
func (p *Pool) Get(address string) (*grpc.ClientConn, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.connections == nil {
		return nil, apierror.New(apierror.Unavailable, "connection pool is closed")
	}
	p.protectFromSweep(address)
	if connection := p.connections[address]; connection != nil {
		return connection.ClientConn, nil
	}
	connection := &pooledConnection{address: address, dial: p.redials.wrapDialer(p.dial)}
	ownOptions := []grpc.DialOption{grpc.WithContextDialer(connection.dialSocket), grpc.WithDefaultCallOptions(grpc.OnFinish(connection.handleCallEnd))}
	options := NewFramedDialOptions(slices.Concat(ownOptions, p.options)...)
	var err error
	connection.ClientConn, err = grpc.NewClient("passthrough:///"+address, options...)
	if err != nil {
		return nil, apierror.New(apierror.InvalidArgument, "address %q: %v", address, err)
	}
	p.connections[address] = connection
	return connection.ClientConn, nil
}

// GetSocket returns the latest socket of the connection to address, or nil.
func (p *Pool) GetSocket(address string) net.Conn {
	p.mutex.Lock()
	connection := p.connections[address]
	p.mutex.Unlock()
	if connection == nil {
		return nil
	}
	return connection.getSocket()
}

// IsUnreachable reports whether the last attempt to connect connection, which Get returned for address, has failed.
func (p *Pool) IsUnreachable(address string, connection *grpc.ClientConn) bool {
	p.mutex.Lock()
	pooled := p.connections[address]
	p.mutex.Unlock()
	// gRPC fails the waiting calls before it changes the state.
	return pooled != nil && pooled.ClientConn == connection && pooled.hasFailedDial.Load() || connection.GetState() == connectivity.TransientFailure
}

// GetDialLimiter returns the limiter of the pool's redials.
func (p *Pool) GetDialLimiter() *DialLimiter { return p.redials }

// Reset closes connection, which Get returned for address, so that the next Get dials anew, and prefers
// another IP address. Call it when a connection falls silent: after a partition, TCP's retransmission backoff keeps the old one
// silent for minutes. Also call it for an address that is no longer needed, to end redialling.
func (p *Pool) Reset(address string, connection *grpc.ClientConn) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if pooled := p.connections[address]; pooled != nil && pooled.ClientConn == connection {
		RejectSocket(address, pooled.getSocket())
		p.removeLocked(address, connection)
	}
}

func (p *Pool) removeLocked(address string, connection *grpc.ClientConn) {
	delete(p.connections, address)
	// Close waits for a blocked writer for several seconds.
	go connection.Close()
}

// Close closes every connection. Later calls to Get fail.
func (p *Pool) Close() {
	p.mutex.Lock()
	connections := p.connections
	p.connections = nil
	p.mutex.Unlock()
	var closers sync.WaitGroup
	for _, connection := range connections {
		if state := connection.GetState(); state == connectivity.Connecting || state == connectivity.TransientFailure {
			RejectSocket(connection.address, connection.getSocket())
		}
		closers.Go(func() { _ = connection.Close() })
	}
	closers.Wait()
}
