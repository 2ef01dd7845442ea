// Package sendlimit bounds the memory that a node holds for clients that do not read their responses.
//
// A stream is stalled if it has a write pending and has completed none for stallThreshold. While the
// stalled streams hold more than the limit, the connections of those that stalled first are closed.
// Ending only the stream would not do: gRPC keeps the queued messages of a finished stream until the
// client reads them. No stream waits for another, and one that keeps reading is never counted.
// See journal/stalled-readers.md.
package sendlimit

import (
	"log/slog"
	"maps"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/rpc"
)

const (
	stallThreshold = 250 * time.Millisecond
	checkInterval  = 100 * time.Millisecond
	// streamOverheadBytes estimates the goroutine stacks and transport state of a stream.
	streamOverheadBytes = 32 << 10
)

// Config configures a Limiter.
type Config struct {
	// MaxStalledBytes bounds what the stalled streams hold together.
	MaxStalledBytes int64
	// FindConnection returns the socket with these addresses, or nil.
	FindConnection func(local, remote net.Addr) net.Conn
	Logger         *slog.Logger
}

// Limiter is safe for concurrent use. It has no timer while no write is pending.
type Limiter struct {
	config                        Config
	stalledBytes, disconnectCount atomic.Int64
	warning                       rate.Sometimes

	mutex sync.Mutex // Guards the fields below. It is never held during a callback.
	// pendingStreams holds the streams that have a write pending.
	pendingStreams map[*Stream]struct{}
	// isCheckScheduled stays true during a check, so checks do not overlap.
	isCheckScheduled bool
}

// NewLimiter returns an idle Limiter.
func NewLimiter(config Config) *Limiter {
	return &Limiter{config: config, warning: rate.Sometimes{Interval: time.Minute}, pendingStreams: map[*Stream]struct{}{}}
}

// GetStalledBytes returns what the stalled streams held after the last check.
func (l *Limiter) GetStalledBytes() int64 { return l.stalledBytes.Load() }

// GetDisconnectCount returns the number of connections that l has closed.
func (l *Limiter) GetDisconnectCount() int64 { return l.disconnectCount.Load() }

// scheduleCheck requires l.mutex.
func (l *Limiter) scheduleCheck() {
	if l.isCheckScheduled || len(l.pendingStreams) == 0 && l.stalledBytes.Load() == 0 {
		return
	}
	l.isCheckScheduled = true
	time.AfterFunc(checkInterval, func() {
		l.enforceLimit()
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.isCheckScheduled = false
		l.scheduleCheck()
	})
}

// stall describes a stalled stream, or all those of a connection.
type stall struct {
	startedAt time.Time
	heldBytes int64
}

func (l *Limiter) findStalledStreams() map[*Stream]stall {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	stalls, now := map[*Stream]stall{}, time.Now()
	for stream := range l.pendingStreams {
		if now.Sub(stream.progressAt) >= stallThreshold {
			stalls[stream] = stall{stream.progressAt, int64(stream.pendingBytes + streamOverheadBytes)}
		}
	}
	return stalls
}

// findStalledConnections also removes the streams of closed connections, whose writes may never end.
func (l *Limiter) findStalledConnections() map[net.Conn]stall {
	stalls := map[net.Conn]stall{}
	for stream, current := range l.findStalledStreams() {
		connection := stream.findConnection()
		if connection == nil || rpc.IsClosed(connection) {
			l.mutex.Lock()
			delete(l.pendingStreams, stream)
			l.mutex.Unlock()
			continue
		}
		if stream.getQueuedBytes != nil {
			current.heldBytes += int64(stream.getQueuedBytes())
		}
		total, found := stalls[connection]
		if !found || current.startedAt.Before(total.startedAt) {
			total.startedAt = current.startedAt
		}
		total.heldBytes += current.heldBytes
		stalls[connection] = total
	}
	return stalls
}

func (l *Limiter) enforceLimit() {
	stalls := l.findStalledConnections()
	var stalledBytes int64
	for _, current := range stalls {
		stalledBytes += current.heldBytes
	}
	compareStarts := func(a, b net.Conn) int { return stalls[a].startedAt.Compare(stalls[b].startedAt) }
	for _, connection := range slices.SortedFunc(maps.Keys(stalls), compareStarts) {
		if stalledBytes <= l.config.MaxStalledBytes {
			break
		}
		l.warning.Do(func() {
			l.config.Logger.Warn("closing connections whose responses are not read",
				"remote_address", connection.RemoteAddr(), "stalled_bytes", stalledBytes, "limit", l.config.MaxStalledBytes)
		})
		if socket, isTCP := connection.(*net.TCPConn); isTCP {
			_ = socket.SetLinger(0) // The kernel discards its unsent bytes too.
		}
		_ = connection.Close()
		l.disconnectCount.Add(1)
		stalledBytes -= stalls[connection].heldBytes
	}
	l.stalledBytes.Store(stalledBytes)
}
