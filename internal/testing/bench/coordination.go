package bench

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
)

// The workers of a run keep in step, and tell the cluster's operator when a fault is due,
// through keys in the store under test.

const (
	// barriersPerStep exceeds the number of barriers within any step of real-size.
	barriersPerStep = 1_000_000
	// failedSuffix follows the barrier number of a worker that will reach no further one.
	failedSuffix               = " failed"
	failureAnnouncementTimeout = 3 * time.Second
	coordinationPollInterval   = 20 * time.Millisecond
	// operatorNotice is the time from the announcement of an operator's action until it is due.
	operatorNotice = 3 * time.Second
)

// putAndWait retries until ctx ends.
func (r *run) putAndWait(ctx context.Context, key, value string) error {
	for {
		done := make(chan error, 1)
		err := r.control.PutAsync(ctx, []byte(key), []byte(value), func(_ client.WriteResult, err error) { done <- err })
		if err == nil {
			select {
			case err = <-done:
			case <-ctx.Done():
				err = ctx.Err()
			}
		}
		if err == nil || !wait.Sleep(ctx, coordinationPollInterval) {
			return err
		}
	}
}

// waitForValue returns the first value of key for which isExpected is true. It retries until ctx ends.
func (r *run) waitForValue(ctx context.Context, key string, isExpected func(value string) bool) (string, error) {
	for {
		record, lastErr := r.control.Get(ctx, []byte(key))
		if lastErr == nil && isExpected(string(record.Value)) {
			return string(record.Value), nil
		}
		if err := wait.SleepOrError(ctx, coordinationPollInterval); err != nil {
			return "", fmt.Errorf("waiting for key %q: %w", key, errors.Join(err, lastErr))
		}
	}
}

// limitCoordination bounds the wait for a worker that was killed. In real-size, a worker whose step has failed waits for the
// whole step of the others.
func (r *run) limitCoordination(ctx context.Context) (context.Context, context.CancelFunc) {
	if r.definition.isRealSize {
		return context.WithTimeout(ctx, r.options.Duration+4*r.options.ConvergenceTimeout)
	}
	return context.WithTimeout(ctx, r.options.ConvergenceTimeout)
}

// waitForWorkers returns once every worker has reached the next barrier or a later one.
func (r *run) waitForWorkers(ctx context.Context) error {
	if r.options.WorkerCount == 1 {
		return nil
	}
	r.setStage("waiting for the other workers")
	ctx, cancel := r.limitCoordination(ctx)
	defer cancel()
	r.barrierNumber++
	if err := r.putAndWait(ctx, r.formatBarrierKey(r.options.WorkerIndex), strconv.Itoa(r.barrierNumber)); err != nil {
		return err
	}
	hasReached := func(value string) bool {
		number, err := strconv.Atoi(strings.TrimSuffix(value, failedSuffix))
		return err == nil && number >= r.barrierNumber
	}
	for worker := range r.options.WorkerCount {
		value, err := r.waitForValue(ctx, r.formatBarrierKey(worker), func(value string) bool { return hasReached(value) || strings.HasSuffix(value, failedSuffix) })
		if err != nil {
			return err
		}
		if !hasReached(value) {
			return fmt.Errorf("worker %d has failed", worker)
		}
	}
	return nil
}

// waitForStepEnd is waitForWorkers at the end of a step. It skips the barriers that a failure has left out, so no worker waits at those.
func (r *run) waitForStepEnd(ctx context.Context) error {
	r.barrierNumber += barriersPerStep - r.barrierNumber%barriersPerStep
	return r.waitForWorkers(ctx)
}

// formatBarrierKey returns the key with the number of the last barrier that worker has reached.
func (r *run) formatBarrierKey(worker int) string {
	return fmt.Sprintf("bench/%d/barrier/worker-%d.", r.options.RunID, worker)
}

// announceFailure makes the other workers' next waitForWorkers fail, if the store still takes a write.
func (r *run) announceFailure(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, failureAnnouncementTimeout)
	defer cancel()
	_ = r.putAndWait(ctx, r.formatBarrierKey(r.options.WorkerIndex), strconv.Itoa(r.barrierNumber)+failedSuffix)
}

// waitForOperator announces the Unix time, in seconds, at which the operator's action of step is due, and waits until then.
func (r *run) waitForOperator(ctx context.Context, step string) (dueTime time.Time, err error) {
	key := fmt.Sprintf("bench/%d/operator/%s.", r.options.RunID, step)
	ctx, cancel := context.WithTimeout(ctx, r.options.ConvergenceTimeout+2*operatorNotice)
	defer cancel()
	if r.options.WorkerIndex == 0 {
		if err := r.putAndWait(ctx, key, fmt.Sprint(time.Now().Add(operatorNotice).Unix()+1)); err != nil {
			return dueTime, err
		}
	}
	value, err := r.waitForValue(ctx, key, func(string) bool { return true })
	if err != nil {
		return dueTime, err
	}
	seconds, err := strconv.ParseInt(value, 10, 64)
	if err != nil {
		return dueTime, fmt.Errorf("key %q: %w", key, err)
	}
	dueTime = time.Unix(seconds, 0)
	printProgress(&r.options, "the operator's action of step %s is due at %s", step, dueTime.Format(time.TimeOnly))
	return dueTime, wait.SleepOrError(ctx, time.Until(dueTime))
}
