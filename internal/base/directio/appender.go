package directio

import (
	"errors"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// maxWriteBytes bounds one write of an Appender, and so its Buffer. Each write waits for the device's whole queue.
const maxWriteBytes = 16 << 20

// Buffer is aligned memory that successive Appenders share. The zero value is empty.
type Buffer struct{ memory []byte }

func (b *Buffer) reserve(size int) []byte {
	if size > len(b.memory) {
		b.memory = allocateAligned(min(2*size, maxWriteBytes))
	}
	return b.memory[:size]
}

// Appender extends the data in a file without the page cache, where the system supports that. Each Append writes the last
// partial block again, as the kernel's write-back would, and fills the rest of its own last block with zeros.
// It is not safe for concurrent use.
type Appender struct {
	file     vfs.File
	isDirect bool
	// lastBlock holds the data from offset on.
	lastBlock []byte
	offset    int64
}

// NewAppender takes ownership of file, a handle that nothing else uses. prefix is the file's data so far.
func NewAppender(file vfs.File, prefix []byte) *Appender {
	a := &Appender{file: file, isDirect: file.Fd() != vfs.InvalidFd && setDirectIO(file.Fd(), true), offset: int64(len(prefix) / alignment * alignment)}
	a.lastBlock = append(make([]byte, 0, alignment), prefix[a.offset:]...)
	return a
}

// GetEndOffset returns the offset of the next Append.
func (a *Appender) GetEndOffset() int64 { return a.offset + int64(len(a.lastBlock)) }

// Append does not sync. The Appender must not be used after an error, except for Close.
func (a *Appender) Append(data []byte, buffer *Buffer) error {
	for len(data) > 0 {
		size := min(len(a.lastBlock)+len(data), maxWriteBytes)
		blocks := buffer.reserve(roundUp(size))
		data = data[copy(blocks[copy(blocks, a.lastBlock):size], data):]
		clear(blocks[size:])
		if err := a.writeBlocks(blocks); err != nil {
			return err
		}
		fullBytes := size / alignment * alignment
		a.lastBlock, a.offset = append(a.lastBlock[:0], blocks[fullBytes:size]...), a.offset+int64(fullBytes)
	}
	return nil
}

func (a *Appender) writeBlocks(blocks []byte) error {
	_, err := a.file.WriteAt(blocks, a.offset)
	// The device may need a larger alignment.
	if a.isDirect && errors.Is(err, syscall.EINVAL) && setDirectIO(a.file.Fd(), false) {
		a.isDirect = false
		_, err = a.file.WriteAt(blocks, a.offset)
	}
	return err
}

// SyncData makes the appended data durable.
func (a *Appender) SyncData() error { return a.file.SyncData() }

// Close closes the handle.
func (a *Appender) Close() error { return a.file.Close() }
