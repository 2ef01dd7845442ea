package history

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/testing/knownbug"
	"github.com/fourwinds-freight/rootdiff/internal/testing/virtualtime"
)

// findFilesWith returns the names of the store's files that contain data.
func (h *harness) findFilesWith(data []byte) (foundNames []string) {
	names, err := h.config.FS.List(testDirectory)
	require.NoError(h.t, err)
	for _, name := range names {
		file, err := h.config.FS.Open(h.config.FS.PathJoin(testDirectory, name))
		require.NoError(h.t, err)
		content, err := io.ReadAll(file)
		require.NoError(h.t, err)
		require.NoError(h.t, file.Close())
		if bytes.Contains(content, data) {
			foundNames = append(foundNames, name)
		}
	}
	return foundNames
}

// A peer's repair keeps the store frozen.
func TestFrozenStoreErasesAValueOrReportsTheDelay(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		limits := smallPolicy
		limits.minCodedBytes = 1 << 30
		h := newHarness(t, 1, Config{FS: vfs.NewMem()}, limits)
		value := make([]byte, tracedValueBytes)
		_, _ = rand.NewChaCha8([32]byte{}).Read(value)
		h.put("traced", string(value))
		h.publish()
		h.flush()
		frozen := h.store.Freeze()
		h.delete("traced")
		h.publish()
		h.flush()
		h.expireBefore(len(h.roots) - 1)
		h.runErasure()

		var violation error
		if names := h.findFilesWith(value[100:116]); len(names) > 0 && !h.store.isErasureDue() {
			violation = fmt.Errorf("the erasure counts as complete, but the value is in %v", names)
		}
		knownbug.ExpectFailure(t, "engine-3", violation)
		frozen.Close()
		require.NoError(t, h.store.compact())
		require.Empty(t, h.findFilesWith(value[100:116]))
	})
}
