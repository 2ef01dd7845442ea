package raftlog

import (
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/fourwinds-freight/rootdiff/internal/base/diskerror"
	"github.com/fourwinds-freight/rootdiff/internal/base/failpoint"
)

// windowBytes fits in the CPU cache, and lets the kernel read ahead while frames are replayed.
const windowBytes = 1 << 20

// fileWindow reads a file during recovery through one reused buffer, which grows only for a larger
// frame. Buffering whole files would touch 64 MiB or more of fresh memory at each start.
type fileWindow struct {
	handle    vfs.File
	fileBytes int64
	// data holds the file's bytes from start on.
	start int64
	data  []byte
}

func (window *fileWindow) selectFile(handle vfs.File) error {
	info, err := handle.Stat()
	if err == nil {
		*window = fileWindow{handle: handle, fileBytes: info.Size(), data: window.data[:0]}
	}
	return err
}

// readHeader reads no more than the file's header, since an index may make the rest unnecessary.
func (window *fileWindow) readHeader() ([]byte, error) {
	if window.fileBytes < fileHeaderBytes {
		return nil, nil
	}
	header := make([]byte, fileHeaderBytes)
	_, err := window.handle.ReadAt(header, 0)
	return header, classifyReadError(err)
}

func classifyReadError(err error) error {
	if diskerror.IsDataLoss(err) {
		return fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	return err
}

// readAt returns at least minBytes from offset on, or the remainder of the file if that is shorter.
// The result is valid until the next call.
func (window *fileWindow) readAt(offset int64, minBytes uint64) ([]byte, error) {
	if offset >= window.fileBytes {
		return nil, nil
	}
	remainingBytes := uint64(window.fileBytes - offset)
	if offset < window.start || offset+int64(min(minBytes, remainingBytes)) > window.start+int64(len(window.data)) {
		size := int(min(max(minBytes, failpoint.SelectLimit[uint64](windowBytes, 4<<10)), remainingBytes))
		window.start, window.data = offset, slices.Grow(window.data[:0], size)[:size]
		if _, err := window.handle.ReadAt(window.data, offset); err != nil {
			window.data = window.data[:0]
			return nil, classifyReadError(err)
		}
	}
	return window.data[offset-window.start:], nil
}

// readFrame returns the frame at offset. isValid is false if it is torn or has another salt.
func (window *fileWindow) readFrame(offset int64, salt uint64) (header frameHeader, payload []byte, isValid bool, err error) {
	data, err := window.readAt(offset, frameHeaderBytes)
	header, isValid = decodeFrameHeader(data)
	if !isValid || header.salt != salt {
		return header, nil, false, err
	}
	data, err = window.readAt(offset, frameHeaderBytes+header.length)
	payload, isValid = header.getPayload(data)
	return header, payload, isValid, err
}

// readDurableFrame is readFrame for a frame that is known to have been synced.
func (window *fileWindow) readDurableFrame(offset int64, salt uint64) (frameHeader, []byte, error) {
	header, payload, isValid, err := window.readFrame(offset, salt)
	if err == nil && !isValid {
		err = fmt.Errorf("%w: the frame at offset %d is invalid", ErrDamaged, offset)
	}
	return header, payload, err
}

// findFrameHeader reports whether a valid header with salt starts at or after offset.
func (window *fileWindow) findFrameHeader(offset int64, salt uint64) (found bool, err error) {
	for offset+frameHeaderBytes <= window.fileBytes {
		data, err := window.readAt(offset, frameHeaderBytes)
		if err != nil || containsFrameHeader(data, salt) {
			return err == nil, err
		}
		// Consecutive reads overlap, so that one of them holds each header completely.
		offset += int64(len(data)) - (frameHeaderBytes - 1)
	}
	return false, nil
}
