package history

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestCopiedStateFilesRecordThatHistoryIsOmitted(t *testing.T) {
	memory, copied := vfs.NewMem(), vfs.NewMem()
	h := newUnmergedHarness(t, memory)
	h.writeSegments(30)
	require.NoError(t, h.store.compact())
	frozen := h.store.Freeze()
	require.Zero(t, frozen.GetPartialSince())
	files, expected := frozen.ListStateFiles()
	require.NotZero(t, expected)
	require.NoError(t, copied.MkdirAll(testDirectory, 0o700))
	for _, file := range files {
		path := memory.PathJoin(testDirectory, file.Name)
		require.NoError(t, vfs.CopyAcrossFS(memory, path, copied, path))
	}
	frozen.Close()
	environment := NewEnvironment(Config{FS: copied})
	require.NoError(t, environment.CompleteStateFiles(testDirectory))
	require.NoError(t, environment.Close())

	h.restart(copied)
	h.writeSegments(30)
	require.NoError(t, h.store.compact())
	frozen = h.store.Freeze()
	defer frozen.Close()
	require.Equal(t, expected, frozen.GetPartialSince())
}
