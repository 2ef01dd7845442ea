package transfer

import (
	"context"
	"errors"
	"sync"

	"github.com/fourwinds-freight/rootdiff/client"
)

// keyedWrites pipelines writes whose idempotency keys may already be used.
type keyedWrites struct {
	store   *client.Client
	pending sync.WaitGroup
	// failures holds the first failure.
	failures chan error
}

func newKeyedWrites(store *client.Client) *keyedWrites {
	return &keyedWrites{store: store, failures: make(chan error, 1)}
}

// sendWrite does nothing after a failure. It calls onOutcome, one call at a time, unless the write fails or a different one has used its key.
func (w *keyedWrites) sendWrite(ctx context.Context, operation client.Operation, option client.WriteOption, onOutcome func(isChanged bool)) {
	if len(w.failures) > 0 {
		return
	}
	onWritten := func(result client.WriteResult, err error) {
		defer w.pending.Done()
		if err == nil || errors.Is(err, client.ErrConditionFailed) {
			onOutcome(result.Changed)
		} else if !errors.Is(err, client.ErrInvalidArgument) {
			select {
			case w.failures <- err:
			default:
			}
		}
	}
	w.pending.Add(1)
	if err := w.store.BatchAsync(ctx, []client.Operation{operation}, onWritten, option); err != nil {
		onWritten(client.WriteResult{}, err)
	}
}

// waitForResults returns the first failure once every write has ended. No write may follow it.
func (w *keyedWrites) waitForResults() error {
	w.pending.Wait()
	close(w.failures)
	return <-w.failures
}
