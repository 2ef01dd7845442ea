package transfer

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"os"
	"sync"
)

const (
	// maxRecordingMemoryBytes exceeds what Read needs to deliver the first batch of a usual input. The rest goes to a temporary file.
	maxRecordingMemoryBytes = 32 << 20
	pipeBlockBytes          = 64 << 10
)

// recordedPipe lets a second reader start over at the first byte of a pipe, even while the first one is blocked in Read.
type recordedPipe struct {
	blocks chan []byte
	// endError is set before blocks is closed.
	endError error
	// recordingEnded is closed by endRecording.
	recordingEnded chan struct{}

	mutex  sync.Mutex // Guards the fields below. Read holds it while it waits.
	unread []byte
	// The recording is memory, followed by file unless that is nil.
	memory        []byte
	file          *os.File
	fileByteCount int64
	// recordError is set if the recording lacks a block.
	recordError error
}

// newRecordedPipe reads from pipe until ctx ends. The caller must call closeFile.
func newRecordedPipe(ctx context.Context, pipe io.Reader) *recordedPipe {
	p := &recordedPipe{blocks: make(chan []byte), recordingEnded: make(chan struct{})}
	go func() {
		defer close(p.blocks)
		buffer := make([]byte, pipeBlockBytes)
		for p.endError == nil {
			byteCount, err := pipe.Read(buffer)
			select {
			case p.blocks <- bytes.Clone(buffer[:byteCount]):
				p.endError = err
			case <-ctx.Done():
				p.endError = context.Cause(ctx)
			}
		}
	}()
	return p
}

// Read records what it returns. It fails after endRecording.
func (p *recordedPipe) Read(buffer []byte) (int, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for len(p.unread) == 0 && p.recordError == nil {
		select {
		case <-p.recordingEnded: // This takes precedence, because the replay may have started.
			return 0, io.ErrClosedPipe
		default:
		}
		select {
		case <-p.recordingEnded:
		case block, isOpen := <-p.blocks:
			if !isOpen {
				return 0, p.endError
			}
			if err := p.recordBlock(block); err != nil {
				p.recordError = fmt.Errorf("keep the piped snapshot in the temporary directory until it is checked: %w", err)
			}
			p.unread = block
		}
	}
	byteCount := copy(buffer, p.unread)
	p.unread = p.unread[byteCount:]
	return byteCount, p.recordError
}

func (p *recordedPipe) recordBlock(block []byte) (err error) {
	if len(p.memory) < maxRecordingMemoryBytes {
		p.memory = append(p.memory, block...)
		return nil
	}
	if p.file == nil {
		if p.file, err = os.CreateTemp("", "rootdiff-import-"); err != nil {
			return err
		}
		// A killed process then leaves no file.
		if err := os.Remove(p.file.Name()); err != nil {
			return err
		}
	}
	p.fileByteCount += int64(len(block))
	_, err = p.file.Write(block)
	return err
}

// endRecording returns a reader of the whole input. It must be called once.
func (p *recordedPipe) endRecording() (io.Reader, error) {
	close(p.recordingEnded)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	readers := []io.Reader{bytes.NewReader(p.memory)}
	if p.memory = nil; p.file != nil {
		readers = append(readers, io.NewSectionReader(p.file, 0, p.fileByteCount), fileReleaser{p})
	}
	return io.MultiReader(append(readers, &remainderReader{pipe: p})...), p.recordError
}

// closeFile must follow endRecording.
func (p *recordedPipe) closeFile() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.file != nil {
		_ = p.file.Close()
		p.file = nil
	}
}

// fileReleaser is an empty reader that frees the disk space of the recording, since the pipe may never end.
type fileReleaser struct{ pipe *recordedPipe }

func (r fileReleaser) Read([]byte) (int, error) {
	r.pipe.closeFile()
	return 0, io.EOF
}

// remainderReader returns the blocks that follow the recording.
type remainderReader struct {
	pipe   *recordedPipe
	unread []byte
}

func (r *remainderReader) Read(buffer []byte) (int, error) {
	for len(r.unread) == 0 {
		var isOpen bool
		if r.unread, isOpen = <-r.pipe.blocks; !isOpen {
			return 0, r.pipe.endError
		}
	}
	byteCount := copy(buffer, r.unread)
	r.unread = r.unread[byteCount:]
	return byteCount, nil
}
