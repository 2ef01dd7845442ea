package shard

import (
	"errors"
	"io/fs"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// LinkAsRetired makes the live and retired stores in source, the directory of a Manager whose log is lost, the retired
// stores in destination. It continues after an error.
func LinkAsRetired(filesystem vfs.FS, source, destination string) error {
	names, err := filesystem.List(source)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for _, name := range names {
		path := filesystem.PathJoin(source, name)
		if !strings.Contains(name, ".") {
			err = errors.Join(err, linkStoreFiles(filesystem, path, filesystem.PathJoin(destination, name+retiredSuffix, "live")))
		} else if strings.HasSuffix(name, retiredSuffix) {
			storeNames, listErr := filesystem.List(path)
			err = errors.Join(err, listErr)
			for _, storeName := range storeNames {
				err = errors.Join(err, linkStoreFiles(filesystem, filesystem.PathJoin(path, storeName), filesystem.PathJoin(destination, name, "retired-"+storeName)))
			}
		}
	}
	return err
}

// linkStoreFiles omits the subdirectories, which hold no history.
func linkStoreFiles(filesystem vfs.FS, source, destination string) error {
	names, err := filesystem.List(source)
	if err != nil {
		return err
	}
	return linkFiles(filesystem, source, destination, slices.DeleteFunc(names, func(name string) bool {
		info, err := filesystem.Stat(filesystem.PathJoin(source, name))
		return err != nil || info.IsDir()
	}))
}
