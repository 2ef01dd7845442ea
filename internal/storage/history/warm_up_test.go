package history

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestLoadedLeavesSpareTheWritesTheirReads(t *testing.T) {
	limits := smallPolicy
	limits.maxIntervalSegments = 1
	h := newHarness(t, 1, Config{FS: vfs.NewMem()}, limits)
	h.writeSegments(10)
	require.False(t, h.store.IsTreeCold())
	h.restart(h.config.FS)
	require.True(t, h.store.IsTreeCold())

	var keys [][]byte
	for key := range h.contents {
		keys = append(keys, []byte(key))
	}
	require.NoError(t, h.store.LoadLeaves(keys))
	require.False(t, h.store.IsTreeCold())
	bytesRead := h.environment.Stats().BytesRead
	for _, key := range keys {
		h.put(string(key), "replaced")
	}
	require.Equal(t, bytesRead, h.environment.Stats().BytesRead)
}
