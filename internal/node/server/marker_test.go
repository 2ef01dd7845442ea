package server

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/node/placement"
)

func TestMarkerOfAnotherBootIsNotRead(t *testing.T) {
	identity := placement.Identity{NodeID: 1, DiskID: 2}
	pathInThisBoot := getMarkerPath("markers", identity)
	require.Equal(t, pathInThisBoot, getMarkerPath("markers", identity))

	defer func(original string) { bootIDPath = original }(bootIDPath)
	bootIDPath = filepath.Join(t.TempDir(), "boot_id")
	require.NoError(t, os.WriteFile(bootIDPath, []byte("2f1c7c7e-6b0b-4d55-9f0e-3d1a8e5b7c90\n"), 0o600))
	require.NotEqual(t, pathInThisBoot, getMarkerPath("markers", identity))
}
