package admission

import (
	"context"
	"slices"
	"time"
)

// share bounds one use of a Budget that cannot wait for a reservation, because reservations may be waiting for it. Its
// waiters are served in the order of their arrival, and a sole user always fits. Budget.mutex guards it.
type share struct {
	getLimitBytes func() int64
	usedBytes     int64
	waiters       []*shareWaiter
}

type shareWaiter struct {
	byteCount int64
	granted   chan struct{}
}

func (s *share) hasRoom(byteCount int64) bool {
	return s.usedBytes == 0 || s.usedBytes+byteCount <= s.getLimitBytes()
}

func (s *share) tryAddBytes(byteCount int64) bool {
	isAdded := len(s.waiters) == 0 && s.hasRoom(byteCount)
	if isAdded {
		s.usedBytes += byteCount
	}
	return isAdded
}

// addBytes takes a negative deltaBytes for a release, and grants the waiters that then fit.
func (s *share) addBytes(deltaBytes int64) {
	s.usedBytes += deltaBytes
	for len(s.waiters) > 0 && s.hasRoom(s.waiters[0].byteCount) {
		s.usedBytes += s.waiters[0].byteCount
		close(s.waiters[0].granted)
		s.waiters[0], s.waiters = nil, s.waiters[1:]
	}
}

// waitForShare reports whether it has added byteCount to s before timeout or the end of ctx. It requires b.mutex, and
// releases that while it waits.
func (b *Budget) waitForShare(ctx context.Context, s *share, byteCount int64, timeout time.Duration) bool {
	if s.tryAddBytes(byteCount) {
		return true
	}
	w := &shareWaiter{byteCount, make(chan struct{})}
	s.waiters = append(s.waiters, w)
	b.mutex.Unlock()
	select {
	case <-w.granted:
	case <-time.After(timeout):
	case <-ctx.Done():
	}
	b.mutex.Lock()
	select {
	case <-w.granted:
		return true
	default:
		s.waiters = slices.DeleteFunc(s.waiters, func(other *shareWaiter) bool { return other == w })
		s.addBytes(0) // The next waiter may fit.
		return false
	}
}
