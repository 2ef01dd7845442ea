package rpc

import (
	"context"
	"errors"
	"net"
	"sync"
	"syscall"
	"time"
)

// gRPC redials each address by itself, so a client of a cluster that is down would dial five times per second
// and node. The addresses of a pool that refuse connections take turns instead. See journal/reconnection.md.
const (
	redialInterval = 100 * time.Millisecond
	// maxRedialDelay bounds the added time until a pool notices the first node that listens again.
	maxRedialDelay = 600 * time.Millisecond
	// maxRedialAge exceeds gRPC's backoff. A later dial is that of an idle channel, and a call waits for it.
	maxRedialAge = 500 * time.Millisecond
	// No dial is delayed for unpacedDuration after a success, since nodes that failed together restart together.
	unpacedDuration = 2 * time.Second
)

// redialPacer spaces the dials that follow a refusal. Its zero value is ready for concurrent use.
type redialPacer struct {
	mutex                   sync.Mutex
	nextDialAt, connectedAt time.Time
	// connected is closed by the next successful dial. It is nil unless a dial was delayed since the last one.
	connected chan struct{}
}

// wrapDialer returns the dialer of one address.
func (p *redialPacer) wrapDialer(dial Dialer) Dialer {
	var refusedAt time.Time // Guarded by p.mutex.
	return func(ctx context.Context, address string) (net.Conn, error) {
		if delay, connected := p.reserveDial(&refusedAt); delay > 0 {
			select {
			case <-time.After(delay):
			case <-connected:
			case <-ctx.Done():
				return nil, ctx.Err()
			}
		}
		connection, err := dial(ctx, address)
		p.recordResult(&refusedAt, err)
		return connection, err
	}
}

func (p *redialPacer) reserveDial(refusedAt *time.Time) (delay time.Duration, connected <-chan struct{}) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	now := time.Now()
	if now.Sub(*refusedAt) > maxRedialAge || now.Sub(p.connectedAt) < unpacedDuration {
		return 0, nil
	}
	delay = min(max(p.nextDialAt.Sub(now), 0), maxRedialDelay)
	p.nextDialAt = now.Add(delay + redialInterval)
	if p.connected == nil {
		p.connected = make(chan struct{})
	}
	return delay, p.connected
}

func (p *redialPacer) recordResult(refusedAt *time.Time, err error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if errors.Is(err, syscall.ECONNREFUSED) {
		*refusedAt = time.Now()
	} else if err == nil {
		if p.connected != nil {
			close(p.connected)
		}
		p.connected, p.connectedAt = nil, time.Now()
	}
}
