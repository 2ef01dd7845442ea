package server

import (
	"context"
	"log/slog"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// fullFile accepts one byte per Write and then fails with ENOSPC, and fails every Sync.
type fullFile struct {
	vfs.File
	data      []byte
	syncCount int
}

func (f *fullFile) Write(data []byte) (int, error) {
	f.data = append(f.data, data[0])
	if len(data) > 1 {
		return 1, syscall.ENOSPC
	}
	return 1, nil
}

func (f *fullFile) Sync() error {
	f.syncCount++
	return syscall.ENOSPC
}

func TestWaitingFileResumesWritesAndNeverRepeatsSync(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	inner, fs := &fullFile{}, newWaitingFS(ctx, vfs.NewMem(), slog.New(slog.DiscardHandler))
	file := waitingFile{File: inner, fs: fs}

	writtenBytes, err := file.Write([]byte("abc"))
	require.NoError(t, err)
	require.Equal(t, 3, writtenBytes)
	require.Equal(t, "abc", string(inner.data))
	require.Len(t, fs.blocked, 1)
	require.Zero(t, fs.waiterCount.Load())

	require.ErrorIs(t, file.Sync(), syscall.ENOSPC)
	require.Equal(t, 1, inner.syncCount)

	cancel()
	writtenBytes, err = file.Write([]byte("de"))
	require.ErrorIs(t, err, syscall.ENOSPC)
	require.Equal(t, 1, writtenBytes)
}
