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
)

const spaceRetryInterval = 100 * time.Millisecond

// waitingFS repeats an operation that fails for lack of space until it succeeds or ctx ends. To its
// users a full disk is a slow disk: they acknowledge nothing meanwhile and continue afterwards. A
// failed fsync is never repeated, because the kernel may have dropped the data.
type waitingFS struct {
	vfs.FS
	ctx    context.Context
	logger *slog.Logger
	// waiterCount is the number of operations that wait. blocked gets a signal when one begins to.
	waiterCount atomic.Int32
	blocked     chan struct{}
	// isAbandoned may be nil. Once it is true for a file, its creation and its writes stop waiting, and fail with errAbandoned.
	isAbandoned func(path string) bool
}

var errAbandoned = fmt.Errorf("%w: the disk is full, and the file is no longer needed", os.ErrNotExist)

func newWaitingFS(ctx context.Context, inner vfs.FS, logger *slog.Logger) *waitingFS {
	return &waitingFS{FS: inner, ctx: ctx, logger: logger, blocked: make(chan struct{}, 1)}
}

func isOutOfSpace(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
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

func (w *waitingFS) retryFileOperation(path string, operation func() error) error {
	return w.retryOperation(func() error {
		err := operation()
		if isOutOfSpace(err) && w.isAbandoned != nil && w.isAbandoned(path) {
			return errAbandoned
		}
		return err
	})
}

func (w *waitingFS) openFile(path string, open func() (vfs.File, error)) (vfs.File, error) {
	var file vfs.File
	if err := w.retryFileOperation(path, func() (err error) { file, err = open(); return err }); err != nil {
		return nil, err
	}
	return waitingFile{file, w, path}, nil
}

func (w *waitingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return w.openFile(name, func() (vfs.File, error) { return w.FS.Create(name, category) })
}

func (w *waitingFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return w.openFile(name, func() (vfs.File, error) { return w.FS.OpenReadWrite(name, category, options...) })
}

func (w *waitingFS) Rename(oldName, newName string) error {
	return w.retryOperation(func() error { return w.FS.Rename(oldName, newName) })
}

func (w *waitingFS) MkdirAll(directory string, mode os.FileMode) error {
	return w.retryOperation(func() error { return w.FS.MkdirAll(directory, mode) })
}

type waitingFile struct {
	vfs.File
	fs   *waitingFS
	path string
}

func (f waitingFile) Write(data []byte) (writtenBytes int, err error) {
	err = f.fs.retryFileOperation(f.path, func() error {
		count, err := f.File.Write(data[writtenBytes:])
		writtenBytes += count
		return err
	})
	return writtenBytes, err
}

func (f waitingFile) WriteAt(data []byte, offset int64) (writtenBytes int, err error) {
	err = f.fs.retryFileOperation(f.path, func() (err error) { writtenBytes, err = f.File.WriteAt(data, offset); return err })
	return writtenBytes, err
}
