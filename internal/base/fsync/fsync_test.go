package fsync

import (
	"io/fs"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestCreatedDirectorySurvivesAPowerLoss(t *testing.T) {
	filesystem := vfs.NewCrashableMem()
	require.NoError(t, CreateDirectory(filesystem, "/backups/monday"))
	_, err := filesystem.CrashClone(vfs.CrashCloneCfg{}).Stat("/backups/monday")
	require.NoError(t, err)
}

type unreadableDirectoriesFS struct{ vfs.FS }

func (unreadableDirectoriesFS) OpenDir(string) (vfs.File, error) { return nil, fs.ErrPermission }

func TestDirectoryIsCreatedInAParentWithoutReadPermission(t *testing.T) {
	filesystem := unreadableDirectoriesFS{vfs.NewMem()}
	require.NoError(t, CreateDirectory(filesystem, "/backups"))
	_, err := filesystem.Stat("/backups")
	require.NoError(t, err)
}
