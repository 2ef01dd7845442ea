package rpc

import (
	"context"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
)

const (
	// Waiting redials start once per redialCycle each, within these bounds on the interval between two.
	// The lower bound keeps a node that is cut off from a thousand peers to a few percent of a core.
	redialCycle       = 600 * time.Millisecond
	minRedialInterval = 5 * time.Millisecond
	maxRedialInterval = 100 * time.Millisecond
	// The interval is the minimum for recoveryDuration after a success, since nodes that failed together return together.
	recoveryDuration = 2 * time.Second
	// maxRedialAge exceeds gRPC's backoff. A later dial is that of an idle channel, and a call waits for it.
	maxRedialAge = 500 * time.Millisecond
)

// DialLimiter spaces the dials that follow a failure. Without it each address would be redialled on its own
// schedule, so the cost of an outage, and the burst of handshakes at its end, would grow with the cluster.
//
// Redials take turns, in the order of their weight times their wait. Each success starts two more at once,
// so after healing the queue drains as fast as handshakes complete, and the heaviest come first. A first
// dial never waits. A node has one for its Raft links, feeds and pools, and so has a client. The zero value is ready for concurrent use.
type DialLimiter struct {
	mutex                     sync.Mutex
	waiters                   []*redialWaiter
	lastDialAt, lastSuccessAt time.Time
	timer                     *time.Timer
}

type redialWaiter struct {
	weight   int
	queuedAt time.Time
	admitted chan struct{}
}

type limiterOption struct {
	grpc.EmptyDialOption
	limiter *DialLimiter
}

// WithDialLimiter makes a Pool use limiter instead of one of its own.
func WithDialLimiter(limiter *DialLimiter) grpc.DialOption { return limiterOption{limiter: limiter} }

// RequestRedial returns a channel that is closed when the caller may redial, and a function that withdraws the
// request if it still waits. weight is at least 1.
func (l *DialLimiter) RequestRedial(weight int) (admitted <-chan struct{}, cancel func()) {
	waiter := &redialWaiter{weight: weight, queuedAt: time.Now(), admitted: make(chan struct{})}
	l.updateQueue(func() { l.waiters = append(l.waiters, waiter) })
	return waiter.admitted, func() {
		l.updateQueue(func() {
			l.waiters = slices.DeleteFunc(l.waiters, func(other *redialWaiter) bool { return other == waiter })
		})
	}
}

// WaitToRedial returns when the caller may redial, or with the error of ctx.
func (l *DialLimiter) WaitToRedial(ctx context.Context, weight int) error {
	admitted, cancel := l.RequestRedial(weight)
	select {
	case <-admitted:
		return nil
	case <-ctx.Done():
		cancel()
		return ctx.Err()
	}
}

// RecordSuccess reports that a redial has succeeded.
func (l *DialLimiter) RecordSuccess() {
	l.updateQueue(func() {
		l.lastSuccessAt = time.Now()
		for range min(2, len(l.waiters)) {
			l.admitNext(l.lastSuccessAt)
		}
	})
}

// updateQueue runs update under the mutex, admits a redial if one is due, and schedules the next.
func (l *DialLimiter) updateQueue(update func()) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	update()
	now := time.Now()
	if len(l.waiters) > 0 && l.getDelay(now) <= 0 {
		l.admitNext(now)
	}
	if l.timer != nil {
		l.timer.Stop()
	}
	if len(l.waiters) > 0 {
		l.timer = time.AfterFunc(l.getDelay(now), func() { l.updateQueue(func() {}) })
	}
}

// getDelay returns the time until the next redial. It requires a waiter.
func (l *DialLimiter) getDelay(now time.Time) time.Duration {
	interval := min(max(redialCycle/time.Duration(len(l.waiters)), minRedialInterval), maxRedialInterval)
	if now.Sub(l.lastSuccessAt) < recoveryDuration {
		interval = minRedialInterval
	}
	return interval - min(now.Sub(l.lastDialAt), interval)
}

func (l *DialLimiter) admitNext(now time.Time) {
	bestIndex, bestPriority := 0, time.Duration(0)
	for index, waiter := range l.waiters {
		priority := time.Duration(waiter.weight) * now.Sub(waiter.queuedAt)
		if priority > bestPriority {
			bestIndex, bestPriority = index, priority
		}
	}
	close(l.waiters[bestIndex].admitted)
	l.waiters, l.lastDialAt = slices.Delete(l.waiters, bestIndex, bestIndex+1), now
}

// wrapDialer returns the dialer of one gRPC channel, which redials by itself.
func (l *DialLimiter) wrapDialer(dial Dialer) Dialer {
	var failedAt atomic.Pointer[time.Time]
	return func(ctx context.Context, address string) (net.Conn, error) {
		last := failedAt.Load()
		isRedial := last != nil && time.Since(*last) <= maxRedialAge
		if isRedial {
			if err := l.WaitToRedial(ctx, 1); err != nil {
				return nil, err
			}
		}
		connection, err := dial(ctx, address)
		if err != nil {
			failedAt.Store(new(time.Now()))
		} else if isRedial {
			l.RecordSuccess()
		}
		return connection, err
	}
}
