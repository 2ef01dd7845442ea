package rpc

import (
	"sync"

	"google.golang.org/grpc"

	"github.com/fourwinds-freight/rootdiff/internal/apierror"
)

// Pool shares one lazily dialled connection per address. It is safe for concurrent use.
type Pool struct {
	options []grpc.DialOption

	mutex       sync.Mutex
	connections map[string]*grpc.ClientConn // nil after Close.
}

// NewPool returns a pool that dials with NewDialOptions followed by options.
func NewPool(options ...grpc.DialOption) *Pool {
	return &Pool{options: append(NewDialOptions(), options...), connections: map[string]*grpc.ClientConn{}}
}

// Get returns the connection to address (host:port) without waiting for it to be established.
func (p *Pool) Get(address string) (*grpc.ClientConn, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.connections == nil {
		return nil, apierror.New(apierror.Unavailable, "connection pool is closed")
	}
	if connection := p.connections[address]; connection != nil {
		return connection, nil
	}
	connection, err := grpc.NewClient("passthrough:///"+address, p.options...)
	if err != nil {
		return nil, apierror.New(apierror.InvalidArgument, "address %q: %v", address, err)
	}
	p.connections[address] = connection
	return connection, nil
}

// Reset closes connection, which Get returned for address, so that the next Get dials anew. Call it
// when a connection falls silent: after a partition, TCP's retransmission backoff keeps the old one
// silent for minutes. Also call it for an address that is no longer needed, to end redialling.
func (p *Pool) Reset(address string, connection *grpc.ClientConn) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.connections[address] == connection {
		delete(p.connections, address)
		// Close waits for a blocked writer for several seconds.
		go connection.Close()
	}
}

// Close closes every connection. Later calls to Get fail.
func (p *Pool) Close() {
	p.mutex.Lock()
	connections := p.connections
	p.connections = nil
	p.mutex.Unlock()
	var closers sync.WaitGroup
	for _, connection := range connections {
		closers.Go(func() { _ = connection.Close() })
	}
	closers.Wait()
}
