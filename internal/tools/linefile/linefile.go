// Package linefile appends the lines of follow, diff and watch to a regular file.
//
// A file has one writer, which holds an exclusive lock. A cursor line is the commit record of the change lines before it.
// Nothing is stored beside the file, and only the start of a writer repairs it.
package linefile

import (
	"context"
	"errors"
	"io"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
)

// File is a locked output file. Calls of Write must not overlap; Sync may run beside them.
type File struct {
	file *os.File
	// reader stays open until the process ends, since closing any descriptor of the file releases the lock.
	reader *os.File
	// writeError is permanent, since the file may still end with a part of that write.
	writeError error
	writeCount atomic.Int64

	syncMutex   sync.Mutex // Guards the fields below.
	syncedCount int64
	// syncError is permanent, since a later sync does not report the data that a failed one dropped.
	syncError error
}

var errLocked = apierror.New(apierror.ConditionFailed, "another process is writing the output file; give each process its own")

// Lock makes this process the only writer of file until it ends. The lock is that of fcntl, because flock would
// admit two processes that have inherited one descriptor.
func Lock(file *os.File) (*File, error) {
	err := unix.FcntlFlock(file.Fd(), unix.F_SETLK, &unix.Flock_t{Type: unix.F_WRLCK})
	switch {
	case errors.Is(err, unix.EAGAIN) || errors.Is(err, unix.EACCES):
		return nil, errLocked
	case err != nil:
		return nil, apierror.New(apierror.ConditionFailed, "lock the output file: %v; use a file system that has locks, or a pipe", err)
	}
	return &File{file: file}, nil
}

// WaitForLock is Lock, but waits while another process is writing the file. It calls onWait before that.
func WaitForLock(ctx context.Context, file *os.File, onWait func()) (*File, error) {
	for attempt := 1; ; attempt++ {
		locked, err := Lock(file)
		if err != error(errLocked) { //nolint:errorlint // errors.Is would match every error with its code.
			return locked, err
		}
		if attempt == 1 {
			onWait()
		}
		if err := wait.SleepOrError(ctx, wait.GetBackoff(attempt, time.Millisecond, 100*time.Millisecond)); err != nil {
			return nil, err
		}
	}
}

// Write appends data. If it fails, it removes the part that it wrote.
func (f *File) Write(data []byte) (int, error) {
	if f.writeError != nil {
		return 0, f.writeError
	}
	byteCount, err := f.file.Write(data)
	if err == nil {
		f.writeCount.Add(1)
		return byteCount, nil
	}
	if f.writeError = err; byteCount > 0 {
		endOffset, err := f.file.Seek(0, io.SeekCurrent)
		if err == nil {
			err = f.truncate(endOffset - int64(byteCount))
		}
		f.writeError = errors.Join(f.writeError, err)
	}
	return 0, f.writeError
}

func (f *File) truncate(byteCount int64) error {
	_, err := f.file.Seek(byteCount, io.SeekStart)
	return errors.Join(err, f.file.Truncate(byteCount))
}

// Sync makes the completed writes durable. Concurrent calls share one system call.
func (f *File) Sync() error {
	requiredCount := f.writeCount.Load()
	f.syncMutex.Lock()
	defer f.syncMutex.Unlock()
	if f.syncError == nil && f.syncedCount < requiredCount {
		f.syncedCount = f.writeCount.Load()
		f.syncError = f.file.Sync()
	}
	return f.syncError
}
