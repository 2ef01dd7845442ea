package server

import (
	"context"
	"errors"
	"fmt"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
)

const (
	diskProbeFileName = "PROBE"
	diskProbeInterval = 5 * time.Second
)

// runDiskProbes syncs one byte periodically until ctx ends. The health monitor sees only calls in progress, and an idle
// node makes no other. filesystem must be a monitoredFS, which measures the calls and acts on a failed sync. A filesystem
// that is read-only or has failed is reported to onFatal, as it would be by the next append to the log.
func runDiskProbes(ctx context.Context, filesystem vfs.FS, directory string, onFatal func(error)) {
	for wait.Sleep(ctx, diskProbeInterval) {
		err := probeDisk(filesystem, filesystem.PathJoin(directory, diskProbeFileName))
		if errors.Is(err, syscall.EROFS) || errors.Is(err, syscall.EIO) {
			onFatal(fmt.Errorf("the data directory accepts no writes: %w", err))
		}
	}
}

func probeDisk(filesystem vfs.FS, path string) error {
	file, err := filesystem.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.WriteAt([]byte{0}, 0)
	return errors.Join(err, file.SyncData(), file.Close())
}
