package server

import (
	"os"
	"path/filepath"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/node/placement"
)

func TestMarkerOfAnotherBootIsNotRead(t *testing.T) {
	identity, bootID := placement.Identity{NodeID: 1, DiskID: 2}, readHostIdentity().BootID
	pathInThisBoot := getMarkerPath("markers", identity, bootID)
	require.Equal(t, pathInThisBoot, getMarkerPath("markers", identity, readHostIdentity().BootID))
	require.NotEqual(t, pathInThisBoot, getMarkerPath("markers", identity, "2f1c7c7e-6b0b-4d55-9f0e-3d1a8e5b7c90"))
}

func TestDirectoryIDDistinguishesDirectoriesAtOnePath(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("directory IDs need Linux")
	}
	require.NotEmpty(t, readHostIdentity().BootID)
	path := filepath.Join(t.TempDir(), "markers")
	require.Empty(t, getDirectoryID(path))
	require.NoError(t, os.Mkdir(path, 0o700))
	formerID := getDirectoryID(path)
	require.NoError(t, os.Rename(path, path+".former"))
	require.NoError(t, os.Mkdir(path, 0o700))
	require.Equal(t, formerID, getDirectoryID(path+".former"))
	require.NotEqual(t, formerID, getDirectoryID(path))
}
