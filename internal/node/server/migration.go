package server

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/fourwinds-freight/rootdiff/internal/base/fsync"
)

// downgradeGuardName is the name of clusterDirectory in formats 1 to 3. From format 4 on it is an empty regular file, at which
// a program of those formats fails before it reads or changes anything. Without any such entry, it would take the node for a new one.
const downgradeGuardName = "placement"

// migrateDataDirectory gives a new or earlier data directory the current layout. After a crash at any point, a program of an
// earlier format finds either its directory or the guard.
func migrateDataDirectory(environment *Environment, dataDirectory string) error {
	filesystem := environment.FS
	guardPath, clusterPath := filepath.Join(dataDirectory, downgradeGuardName), filepath.Join(dataDirectory, clusterDirectory)
	guard, err := filesystem.Stat(guardPath)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return createEmptyFile(filesystem, guardPath)
	case err != nil || !guard.IsDir():
		return err
	}
	if current, err := filesystem.Stat(clusterPath); err == nil && current.IsDir() {
		return fmt.Errorf("both %s and %s are directories, so an earlier release has run here after this one; move %[1]s away", guardPath, clusterPath)
	}
	if err := createEmptyFile(filesystem, clusterPath); err != nil {
		return err
	}
	if err := environment.ExchangePaths(guardPath, clusterPath); err != nil {
		// The commands leave the guard, and a repetition fails at the first, which removes no directory.
		return fmt.Errorf("exchange %s and %s: %w; if the filesystem lacks that operation, disable the node's restarts and run: "+
			"rm %[2]q && mv %[1]q %[2]q && touch %[1]q", guardPath, clusterPath, err)
	}
	return fsync.SyncDirectory(filesystem, dataDirectory)
}

func createEmptyFile(filesystem vfs.FS, path string) error {
	file, err := filesystem.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close(), fsync.SyncDirectory(filesystem, filesystem.PathDir(path)))
}
