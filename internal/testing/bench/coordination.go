package bench

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"time"

	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
)

// The workers of a real-size run keep in step, and tell the cluster's operator when a fault is due,
// through keys in the store under test.

const (
	coordinationPollInterval = 20 * time.Millisecond
	// operatorNotice is the time from the announcement of an operator's action until it is due.
	operatorNotice = 3 * time.Second
)

func (r *run) putAndWait(ctx context.Context, key, value string) error {
	if err := r.control.PutAsync(ctx, []byte(key), []byte(value), nil); err != nil {
		return err
	}
	return r.control.Flush(ctx)
}

func (r *run) waitForKey(ctx context.Context, key string) (value string, err error) {
	// The key never appears if its worker has failed.
	ctx, cancel := context.WithTimeout(ctx, r.options.ConvergenceTimeout)
	defer cancel()
	for {
		record, err := r.control.Get(ctx, []byte(key))
		if !errors.Is(err, client.ErrNotFound) {
			return string(record.Value), err
		}
		if err := wait.SleepOrError(ctx, coordinationPollInterval); err != nil {
			return "", fmt.Errorf("waiting for key %q: %w", key, err)
		}
	}
}

// waitForWorkers returns once every worker has called it as often as this one.
func (r *run) waitForWorkers(ctx context.Context) error {
	if r.options.WorkerCount == 1 {
		return nil
	}
	r.setStage("waiting for the other workers")
	r.barrierCount++
	formatKey := func(worker int) string {
		return fmt.Sprintf("bench/%d/barrier-%d/worker-%d.", r.options.RunID, r.barrierCount, worker)
	}
	if err := r.putAndWait(ctx, formatKey(r.options.WorkerIndex), "reached"); err != nil {
		return err
	}
	for worker := range r.options.WorkerCount {
		if _, err := r.waitForKey(ctx, formatKey(worker)); err != nil {
			return err
		}
	}
	return nil
}

// waitForOperator announces the Unix time, in seconds, at which the operator's action of step is due, and waits until then.
func (r *run) waitForOperator(ctx context.Context, step string) (dueTime time.Time, err error) {
	key := fmt.Sprintf("bench/%d/operator/%s.", r.options.RunID, step)
	if r.options.WorkerIndex == 0 {
		if err := r.putAndWait(ctx, key, fmt.Sprint(time.Now().Add(operatorNotice).Unix()+1)); err != nil {
			return dueTime, err
		}
	}
	value, err := r.waitForKey(ctx, key)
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
