package main

import (
	"context"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
)

// deliveryTracker tells when written bytes have left the kernel's volatile buffers: a file's are synced, and a
// pipe's or socket's are received by the other end.
type deliveryTracker struct {
	file *os.File
	mode os.FileMode
	// writtenBytes counts the bytes of completed writes.
	writtenBytes atomic.Int64

	syncMutex   sync.Mutex // Guards the fields below.
	syncedBytes int64
	// syncError is permanent, since a later sync does not report the data that a failed one dropped.
	syncError error
}

// waitForDelivery returns once the first byteCount written bytes are delivered.
func (t *deliveryTracker) waitForDelivery(ctx context.Context, byteCount int64) error {
	if t.mode.IsRegular() {
		return t.syncFile(byteCount)
	}
	for attempt := 1; ; attempt++ {
		writtenBytes := t.writtenBytes.Load()
		unreadBytes, err := countUnreadBytes(t.file, t.mode)
		if err != nil || writtenBytes-int64(unreadBytes) >= byteCount {
			return err
		}
		if !wait.Sleep(ctx, wait.GetBackoff(attempt, 50*time.Microsecond, 10*time.Millisecond)) {
			return ctx.Err()
		}
	}
}

func (t *deliveryTracker) syncFile(byteCount int64) error {
	t.syncMutex.Lock()
	defer t.syncMutex.Unlock()
	if t.syncError == nil && t.syncedBytes < byteCount {
		t.syncedBytes = t.writtenBytes.Load()
		t.syncError = t.file.Sync()
	}
	return t.syncError
}
