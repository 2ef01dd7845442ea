// Package wait provides cancellable sleeps, bound contexts, retry backoff and coalescing wake-ups.
package wait

import (
	"context"
	"math/rand/v2"
	"time"
)

// Sleep waits for duration, or until ctx ends, and reports whether ctx is still active.
func Sleep(ctx context.Context, duration time.Duration) bool {
	if duration > 0 {
		select {
		case <-time.After(duration):
		case <-ctx.Done():
		}
	}
	return ctx.Err() == nil
}

// SleepOrError is Sleep for callers that return an error: the cause of ctx if it has ended.
func SleepOrError(ctx context.Context, duration time.Duration) error {
	Sleep(ctx, duration)
	return context.Cause(ctx)
}

// BindContext returns a context that ends with parent, or with the result of getCause once lifetime ends.
func BindContext(parent, lifetime context.Context, getCause func() error) (context.Context, context.CancelCauseFunc) {
	ctx, cancel := context.WithCancelCause(parent)
	stop := context.AfterFunc(lifetime, func() { cancel(getCause()) })
	return ctx, func(cause error) {
		stop()
		cancel(cause)
	}
}

// Notify wakes the receiver of signal, which has capacity 1. It never blocks, and notifications that
// the receiver has not consumed coalesce.
func Notify(signal chan<- struct{}) {
	select {
	case signal <- struct{}{}:
	default:
	}
}

// AddJitter returns a random duration between half of delay and delay.
func AddJitter(delay time.Duration) time.Duration { return delay/2 + rand.N(delay/2+1) }

// GetBackoff doubles initial for each failure after the first, up to limit, and adds jitter.
func GetBackoff(failureCount int, initial, limit time.Duration) time.Duration {
	return AddJitter(min(initial<<min(max(failureCount-1, 0), 16), limit))
}

// GetGridDelay returns the time until the wall clock's next multiple of interval. Timers on that
// grid share a wake-up with each other and with Raft's heartbeats.
func GetGridDelay(interval time.Duration) time.Duration {
	return interval - time.Duration(time.Now().UnixNano())%interval
}
