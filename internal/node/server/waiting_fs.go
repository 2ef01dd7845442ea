package server

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
	"github.com/fourwinds-freight/rootdiff/internal/storage/history"
)

const spaceRetryInterval = 100 * time.Millisecond

// waitingFS repeats an operation that fails for lack of space until it succeeds or ctx ends. To its
// users a full disk is a slow disk: they acknowledge nothing meanwhile and continue afterwards. A
// failed fsync is never repeated, because the kernel may have dropped the data. The output of a merge does not wait.
type waitingFS struct {
	vfs.FS
	ctx    context.Context
	logger *slog.Logger
	// waiterCount is the number of operations that wait. blocked gets a signal when one begins to.
	waiterCount atomic.Int32
	blocked     chan struct{}
	// isAbandoned may be nil. Once it is true for a file, its creation and its writes stop waiting, and fail with errAbandoned.
	isAbandoned func(path string) bool
	// reserve may be nil. It requires getAccess.
	reserve   *diskReserve
	getAccess func(path string) reserveAccess
	// retrySemaphore admits one useReserve at a time, so that no waiting operation takes the space released for another.
	// It is held during I/O, and a goroutine that waits for a mutex stops virtual time.
	retrySemaphore chan struct{}
}

var errAbandoned = fmt.Errorf("%w: the disk is full, and the file is no longer needed", os.ErrNotExist)

func newWaitingFS(ctx context.Context, inner vfs.FS, logger *slog.Logger) *waitingFS {
	return &waitingFS{FS: inner, ctx: ctx, logger: logger, blocked: make(chan struct{}, 1), retrySemaphore: make(chan struct{}, 1)}
}

func isOutOfSpace(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}

// useReserve repeats operation, which has failed with err for lack of about byteCount bytes, with as much of the reserve
// as it needs and access allows.
func (w *waitingFS) useReserve(err error, access reserveAccess, byteCount int, operation func() error) error {
	w.retrySemaphore <- struct{}{}
	defer func() { <-w.retrySemaphore }()
	// What expiry frees must first make the next expiry possible.
	if isShort := w.reserve.refill(); isShort && access != wholeReserve {
		return err
	}
	for err = operation(); isOutOfSpace(err) && w.reserve.release(access, byteCount); err = operation() {
		wait.Notify(w.blocked)
	}
	return err
}

// runWithWholeReserve does not wait for space.
func (w *waitingFS) runWithWholeReserve(byteCount int, operation func() error) error {
	err := operation()
	if isOutOfSpace(err) && w.reserve != nil {
		return w.useReserve(err, wholeReserve, byteCount, operation)
	}
	return err
}

func (w *waitingFS) retryOperation(operation func() error) error {
	err := operation()
	if !isOutOfSpace(err) {
		return err
	}
	if w.waiterCount.Add(1) == 1 {
		w.logger.Error("the disk is full; waiting for free space", "error", err)
	}
	defer w.waiterCount.Add(-1)
	wait.Notify(w.blocked)
	for ; isOutOfSpace(err); err = operation() {
		if !wait.Sleep(w.ctx, spaceRetryInterval) {
			return err
		}
	}
	return err
}

func (w *waitingFS) retryFileOperation(path string, category vfs.DiskWriteCategory, byteCount int, operation func() error) error {
	switch category {
	case history.MergeCategory:
		return operation()
	case history.ExpiryCategory:
		return w.runWithWholeReserve(byteCount, operation)
	}
	var err error
	return w.retryOperation(func() error {
		if err == nil || w.reserve == nil {
			err = operation()
		}
		switch {
		case !isOutOfSpace(err):
		case w.isAbandoned != nil && w.isAbandoned(path):
			return errAbandoned
		case w.reserve != nil:
			return w.useReserve(err, w.getAccess(path), byteCount, operation)
		}
		return err
	})
}

func (w *waitingFS) openFile(path string, category vfs.DiskWriteCategory, open func() (vfs.File, error)) (vfs.File, error) {
	var file vfs.File
	if err := w.retryFileOperation(path, category, 0, func() (err error) { file, err = open(); return err }); err != nil {
		return nil, err
	}
	return waitingFile{file, w, path, category}, nil
}

func (w *waitingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return w.openFile(name, category, func() (vfs.File, error) { return w.FS.Create(name, category) })
}

func (w *waitingFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return w.openFile(name, category, func() (vfs.File, error) { return w.FS.OpenReadWrite(name, category, options...) })
}

// retryDirectoryChange may use all of the reserve, since it takes a block or two and may complete an expiry.
func (w *waitingFS) retryDirectoryChange(change func() error) error {
	return w.retryOperation(func() error { return w.runWithWholeReserve(0, change) })
}

func (w *waitingFS) Rename(oldName, newName string) error {
	return w.retryDirectoryChange(func() error { return w.FS.Rename(oldName, newName) })
}

func (w *waitingFS) MkdirAll(directory string, mode os.FileMode) error {
	return w.retryDirectoryChange(func() error { return w.FS.MkdirAll(directory, mode) })
}

type waitingFile struct {
	vfs.File
	fs       *waitingFS
	path     string
	category vfs.DiskWriteCategory
}

func (f waitingFile) Write(data []byte) (writtenBytes int, err error) {
	err = f.fs.retryFileOperation(f.path, f.category, len(data), func() error {
		count, err := f.File.Write(data[writtenBytes:])
		writtenBytes += count
		return err
	})
	return writtenBytes, err
}

func (f waitingFile) WriteAt(data []byte, offset int64) (writtenBytes int, err error) {
	err = f.fs.retryFileOperation(f.path, f.category, len(data), func() (err error) { writtenBytes, err = f.File.WriteAt(data, offset); return err })
	return writtenBytes, err
}
