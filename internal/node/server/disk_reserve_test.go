package server

import (
	"context"
	"log/slog"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/storage/history"
	"github.com/fourwinds-freight/rootdiff/internal/testing/virtualtime"
)

// limitedFS has freeBytes for writes and for the reserve.
type limitedFS struct {
	vfs.FS
	freeBytes atomic.Int64
}

func (l *limitedFS) takeSpace(byteCount int64) error {
	for {
		freeBytes := l.freeBytes.Load()
		if freeBytes < byteCount {
			return syscall.ENOSPC
		}
		if l.freeBytes.CompareAndSwap(freeBytes, freeBytes-byteCount) {
			return nil
		}
	}
}

func (l *limitedFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: uint64(l.freeBytes.Load())}, nil
}

func (l *limitedFS) resizeFile(path string, byteCount int64) error {
	addedBytes := byteCount
	if info, err := l.Stat(path); err == nil {
		addedBytes -= info.Size()
	}
	if err := l.takeSpace(addedBytes); err != nil {
		return err
	}
	file, err := l.Create(path, vfs.WriteCategoryUnspecified)
	if err == nil {
		_, err = file.Write(make([]byte, byteCount))
	}
	return err
}

type limitedFile struct {
	vfs.File
	fs *limitedFS
}

func (f limitedFile) Write(data []byte) (int, error) {
	if err := f.fs.takeSpace(int64(len(data))); err != nil {
		return 0, err
	}
	return len(data), nil
}

func TestOnlyTheLogAndExpiryUseTheReserve(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		const mebibyte = 1 << 20
		disk := &limitedFS{FS: vfs.NewMem()}
		disk.freeBytes.Store(100 * mebibyte)
		environment := &Environment{FS: disk, ResizeFile: disk.resizeFile}
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		n := &node{config: Config{DataDirectory: "/"}, reserve: openDiskReserve(environment, "/"), fs: newWaitingFS(ctx, disk, slog.New(slog.DiscardHandler))}
		n.fs.reserve, n.fs.getAccess = n.reserve, n.getReserveAccess
		n.reserve.setSize(7*mebibyte, 3*mebibyte, false)
		fullBytes := n.reserve.getHeldBytes()
		require.Equal(t, fullBytes, openDiskReserve(environment, "/").getHeldBytes(), "a restart finds the file")
		startWrite := func(path string, category vfs.DiskWriteCategory, byteCount int) chan error {
			result := make(chan error, 1)
			go func() {
				_, err := waitingFile{limitedFile{fs: disk}, n.fs, path, category}.Write(make([]byte, byteCount))
				result <- err
			}()
			time.Sleep(time.Second)
			return result
		}

		disk.freeBytes.Store(0) // Another program has filled the disk.
		flush := startWrite("/shards/0001/1.seg", history.RequiredCategory, mebibyte)
		require.Empty(t, flush)
		require.ErrorIs(t, <-startWrite("/shards/0001/2.run", history.MergeCategory, mebibyte), syscall.ENOSPC)
		require.Equal(t, fullBytes, n.reserve.getHeldBytes())
		require.NoError(t, <-startWrite("/log/1.log", history.RequiredCategory, 3*mebibyte))
		logWrite := startWrite("/log/1.log", history.RequiredCategory, 3*mebibyte)
		require.Empty(t, logWrite, "the rest belongs to expiry")
		n.reserve.setSize(0, 0, true)
		require.NoError(t, <-startWrite("/shards/0001/3.run", history.ExpiryCategory, 6*mebibyte))
		require.NoError(t, <-startWrite("/shards/0002.fetch/1.seg", history.RequiredCategory, mebibyte))

		disk.freeBytes.Add(7 * mebibyte)
		time.Sleep(time.Second)
		require.Empty(t, flush, "freed space first refills the reserve")
		disk.freeBytes.Add(20 * mebibyte)
		require.NoError(t, <-flush)
		require.NoError(t, <-logWrite)
		require.Equal(t, fullBytes, n.reserve.getHeldBytes())
		n.reserve.setSize(50*mebibyte, mebibyte, true)
		require.Equal(t, fullBytes, n.reserve.getHeldBytes(), "a low disk keeps its space")
		n.reserve.setSize(0, 0, false)
		require.LessOrEqual(t, n.reserve.getHeldBytes(), uint64(4*minReservePartBytes), "a part shrinks at twice its need")
	})
}

// The write after the release lasts for several retry intervals, so the waiting flush is due while the space is free.
func TestWaitingWriteDoesNotTakeReleasedSpace(t *testing.T) {
	for path, category := range map[string]vfs.DiskWriteCategory{"/log/1.log": history.RequiredCategory, "/shards/0001/2.run": history.ExpiryCategory} {
		virtualtime.RunTest(t, func(t *testing.T) {
			const mebibyte = 1 << 20
			disk := &limitedFS{FS: vfs.NewMem()}
			disk.freeBytes.Store(100 * mebibyte)
			environment := &Environment{FS: disk, ResizeFile: disk.resizeFile}
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			n := &node{config: Config{DataDirectory: "/"}, reserve: openDiskReserve(environment, "/"), fs: newWaitingFS(ctx, disk, slog.New(slog.DiscardHandler))}
			n.fs.reserve, n.fs.getAccess = n.reserve, n.getReserveAccess
			n.reserve.setSize(mebibyte, 3*mebibyte, false)
			disk.freeBytes.Store(0)
			flush := make(chan error, 1)
			go func() {
				_, err := waitingFile{limitedFile{fs: disk}, n.fs, "/shards/0001/1.seg", history.RequiredCategory}.Write(make([]byte, minReserveStepBytes+1))
				flush <- err
			}()
			time.Sleep(spaceRetryInterval / 2)

			// The released space suffices for the flush, and is too little for a refill.
			attemptCount := 0
			require.NoError(t, n.fs.retryFileOperation(path, category, minReserveStepBytes/2, func() error {
				if disk.freeBytes.Load() > 0 {
					attemptCount++
					time.Sleep(3 * spaceRetryInterval)
				}
				return disk.takeSpace(minReserveStepBytes / 2)
			}))
			require.Empty(t, flush, path)
			require.Equal(t, 1, attemptCount, path)
		})
	}
}
