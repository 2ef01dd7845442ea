package bench

import (
	"context"
	"net"
	"sync"
)

// stallGate freezes a consumer's sockets as if its process were stopped: they stay open, and
// nothing is read, written, closed or dialled. A blocked handler would not do, because the client
// keeps reading its streams meanwhile.
type stallGate struct {
	// mutex is locked for writing during a stall.
	mutex sync.RWMutex
}

// stallUntil stalls the consumer until ctx ends.
func (g *stallGate) stallUntil(ctx context.Context) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	<-ctx.Done()
}

func (g *stallGate) waitUntilOpen() {
	g.mutex.RLock()
	defer g.mutex.RUnlock()
}

func (g *stallGate) dialSocket(ctx context.Context, address string) (net.Conn, error) {
	g.waitUntilOpen()
	socket, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	return &gatedSocket{socket, g}, nil
}

type gatedSocket struct {
	net.Conn
	gate *stallGate
}

func (s *gatedSocket) Read(buffer []byte) (int, error) {
	s.gate.waitUntilOpen()
	return s.Conn.Read(buffer)
}

func (s *gatedSocket) Write(buffer []byte) (int, error) {
	s.gate.waitUntilOpen()
	return s.Conn.Write(buffer)
}

func (s *gatedSocket) Close() error {
	s.gate.waitUntilOpen()
	return s.Conn.Close()
}
