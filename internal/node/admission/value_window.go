package admission

import (
	"context"
	"sync"
	"sync/atomic"

	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
)

// ValueWindow bounds the large values that one stream has read and not yet sent. They cannot wait for a reservation,
// because a gateway's requests hold theirs while they wait for such a stream. Instead each stream is limited to one value
// while those of all streams exceed a quarter of the budget. From three quarters on, that one waits for its turn too, unless the
// stream is a gateway's. It is safe for concurrent use.
type ValueWindow struct {
	budget    *Budget
	isGateway bool
	// repeatMutex admits one discarded read at a time, whose goroutine waits for released.
	repeatMutex sync.Mutex
	released    chan struct{}
	waiterCount atomic.Int32

	// The remaining fields are guarded by Budget.mutex.
	unsentBytes int64
	isClosed    bool
}

// OpenValueWindow returns the window of a stream.
func (b *Budget) OpenValueWindow(isGateway bool) *ValueWindow {
	return &ValueWindow{budget: b, isGateway: isGateway, released: make(chan struct{}, 1)}
}

// GetWindowBytes returns what a value of byteCount bytes counts as. A small one is free.
func GetWindowBytes(byteCount int) int {
	if byteCount <= StreamOverheadBytes {
		return 0
	}
	return byteCount
}

// ReadValue calls read, which returns its GetWindowBytes. If those do not fit, it calls discard, waits, and calls read
// again. The result of the last read counts until Release.
func (w *ValueWindow) ReadValue(ctx context.Context, read func() int, discard func()) error {
	byteCount := read()
	if byteCount == 0 || w.tryAddBytes(byteCount) {
		return nil
	}
	discard()
	err := w.waitForBytes(ctx, byteCount)
	if err == nil {
		w.addBytes(read() - byteCount)
	}
	return err
}

func (w *ValueWindow) waitForBytes(ctx context.Context, byteCount int) error {
	w.waiterCount.Add(1)
	defer w.waiterCount.Add(-1)
	w.repeatMutex.Lock()
	defer w.repeatMutex.Unlock()
	for !w.addBytesInTurn(ctx, int64(byteCount)) {
		select {
		case <-w.released:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// addBytesInTurn waits only if the stream has no unsent value.
func (w *ValueWindow) addBytesInTurn(ctx context.Context, byteCount int64) bool {
	b := w.budget
	b.mutex.Lock()
	defer b.mutex.Unlock()
	isOnlyValue := w.unsentBytes == 0
	if w.tryAddLocked(byteCount, isOnlyValue) {
		return true
	}
	if w.isClosed || !isOnlyValue || !b.waitForShare(ctx, &b.unsentValues, byteCount, NoTimeout) {
		return false
	}
	if w.isClosed {
		b.unsentValues.addBytes(-byteCount)
		return false
	}
	w.unsentBytes += byteCount
	return true
}

// tryAddBytes gives a stream's one value to its waiters first.
func (w *ValueWindow) tryAddBytes(byteCount int) bool {
	w.budget.mutex.Lock()
	defer w.budget.mutex.Unlock()
	return w.tryAddLocked(int64(byteCount), w.unsentBytes == 0 && w.waiterCount.Load() == 0)
}

func (w *ValueWindow) tryAddLocked(byteCount int64, isOnlyValue bool) bool {
	values := &w.budget.unsentValues
	switch {
	case w.isClosed, !isOnlyValue && values.usedBytes+byteCount > w.budget.config.LimitBytes/4:
		return false
	case w.isGateway:
		values.addBytes(byteCount)
	case !values.tryAddBytes(byteCount):
		return false
	}
	w.unsentBytes += byteCount
	return true
}

func (w *ValueWindow) addBytes(deltaBytes int) {
	if deltaBytes == 0 {
		return
	}
	w.budget.mutex.Lock()
	defer w.budget.mutex.Unlock()
	if !w.isClosed {
		w.unsentBytes += int64(deltaBytes)
		w.budget.unsentValues.addBytes(int64(deltaBytes))
		wait.Notify(w.released)
	}
}

// Release reports that values were sent.
func (w *ValueWindow) Release(byteCount int) { w.addBytes(-byteCount) }

// Close releases all values. The context of every ReadValue must end.
func (w *ValueWindow) Close() {
	w.budget.mutex.Lock()
	defer w.budget.mutex.Unlock()
	w.budget.unsentValues.addBytes(-w.unsentBytes)
	w.unsentBytes, w.isClosed = 0, true
}
