package history

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestStoreOpensWithADamagedStateBlock(t *testing.T) {
	for _, isCompacted := range []bool{false, true} {
		memory := vfs.NewMem()
		h := newUnmergedHarness(t, memory)
		h.writeSegments(3)
		// Random bytes are stored as they are.
		expected := make([]byte, 6000)
		_, _ = rand.NewChaCha8([32]byte{}).Read(expected)
		getLastFile := func() *segmentFile {
			files := h.store.view.Load().files
			return files[len(files)-1]
		}
		for isCheckpoint := false; !isCheckpoint; isCheckpoint = getLastFile().End.IsCheckpoint {
			done := make(chan error)
			h.store.Flush(expected, func(err error) { done <- err })
			require.NoError(t, <-done)
		}
		if isCompacted {
			require.NoError(t, h.store.compactFiles(h.store.view.Load().files, false))
		}
		require.NoError(t, h.store.Close())
		data, err := memory.UnsafeGetFileDataBuffer(getLastFile().GetPath())
		require.NoError(t, err)

		data[bytes.Index(data, expected[100:116])] ^= 1
		store, actual, err := h.environment.Open(testDirectory)
		require.NoError(t, err)
		require.Equal(t, expected, actual)
		require.NoError(t, store.Close())

		data[bytes.Index(data, expected[100:116])] ^= 1
		_, _, err = h.environment.Open(testDirectory)
		require.ErrorIs(t, err, ErrCorrupt)
	}
}
