package idempotency

import (
	"errors"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/fourwinds-freight/rootdiff/internal/storage/segment"
)

// A write that needs an unreadable record can be neither executed nor skipped, so it stops the shard. With
// Environment.StoresRunsTwice a file therefore repeats its bytes, from the next sector on. Only a repair reads those.

func (r *run) getCopyOffset() int64 {
	return (int64(r.getFileBytes()) + segment.BlockBytes - 1) / segment.BlockBytes * segment.BlockBytes
}

// appendCopy does nothing if the file has a copy, or needs none. It is safe for concurrent use.
func (t *Table) appendCopy(source *run) error {
	if !t.environment.StoresRunsTwice {
		return nil
	}
	path, fileBytes := t.directory.getPath(source.number), int64(source.getFileBytes())
	info, err := t.directory.fs.Stat(path)
	if err != nil || info.Size() >= source.getCopyOffset()+fileBytes {
		return classifyReadError(err)
	}
	file, err := t.directory.fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return classifyReadError(err)
	}
	_, err = io.CopyBuffer(io.NewOffsetWriter(file, source.getCopyOffset()), io.NewSectionReader(file, 0, fileBytes), make([]byte, ioBufferBytes))
	return errors.Join(classifyReadError(err), file.Sync(), file.Close())
}
