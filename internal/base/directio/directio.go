// Package directio reads and writes files without the page cache. A check of such a read covers what a
// restart would find, and neither evicts anything that clients need.
package directio

import (
	"errors"
	"io"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// alignment is a multiple of the logical block size of every common disk.
const alignment = 4096

func roundUp(size int) int { return (size + alignment - 1) / alignment * alignment }

func allocateAligned(size int) []byte {
	memory := make([]byte, size+alignment)
	return memory[-uintptr(unsafe.Pointer(unsafe.SliceData(memory)))%alignment:][:size:size]
}

// FS bypasses the page cache in ReadAt of the files that Open returns, where the system supports that. One goroutine
// at a time may read each of them.
type FS struct{ vfs.FS }

// Open implements vfs.FS.
func (f FS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.Open(name, options...)
	if err != nil || file.Fd() == vfs.InvalidFd || !setDirectIO(file.Fd(), true) {
		return file, err
	}
	return &directFile{File: file}, nil
}

// directFile widens each read to aligned offsets and memory.
type directFile struct {
	vfs.File
	buffer []byte
}

func (f *directFile) ReadAt(destination []byte, offset int64) (int, error) {
	skippedBytes := int(offset % alignment)
	size := roundUp(skippedBytes + len(destination))
	if len(f.buffer) < size {
		f.buffer = allocateAligned(size)
	}
	// At the end of a file, the read that follows the short one is unaligned, and may fail for that reason.
	count, err := f.File.ReadAt(f.buffer[:size], offset-int64(skippedBytes))
	copiedBytes := copy(destination, f.buffer[min(skippedBytes, count):count])
	switch {
	case copiedBytes == len(destination):
		return copiedBytes, nil
	case count%alignment != 0 || errors.Is(err, io.EOF):
		return copiedBytes, io.EOF
	}
	return copiedBytes, err
}
