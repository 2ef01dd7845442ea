package recordfile

import (
	"context"
	"errors"
	"io"
	"time"
)

const (
	// idleInterval bounds the time for which complete records wait for the rest of their chunk.
	idleInterval = 100 * time.Millisecond
	// idleReadBytes is the most that one read of a text decoder returns.
	idleReadBytes = 4096
)

// errIdle says that no input is available now. Reading may continue.
var errIdle = errors.New("the input is idle")

// idleReader returns errIdle, at most once per idleInterval, instead of blocking after it has returned data.
type idleReader struct {
	ctx    context.Context
	blocks chan []byte
	// err is set before blocks is closed.
	err    error
	unread []byte
	// idleTimeout is nil if no data was returned since the last errIdle.
	idleTimeout <-chan time.Time
}

func newIdleReader(ctx context.Context, input io.Reader) *idleReader {
	r := &idleReader{ctx: ctx, blocks: make(chan []byte, chunkBytes/idleReadBytes)}
	go func() {
		defer close(r.blocks)
		for r.err == nil {
			block := make([]byte, idleReadBytes)
			byteCount, err := input.Read(block)
			select {
			case r.blocks <- block[:byteCount]:
				r.err = err
			case <-ctx.Done():
				r.err = ctx.Err()
			}
		}
	}()
	return r
}

func (r *idleReader) Read(buffer []byte) (int, error) {
	for len(r.unread) == 0 {
		select {
		case block, isOpen := <-r.blocks:
			if !isOpen {
				return 0, r.err
			}
			r.unread = block
		case <-r.idleTimeout:
			r.idleTimeout = nil
			return 0, errIdle
		case <-r.ctx.Done():
			return 0, r.ctx.Err()
		}
	}
	if r.idleTimeout == nil {
		r.idleTimeout = time.After(idleInterval)
	}
	byteCount := copy(buffer, r.unread)
	r.unread = r.unread[byteCount:]
	return byteCount, nil
}

// idleNotifier calls onIdle in place of returning errIdle.
type idleNotifier struct {
	input  io.Reader
	onIdle func()
}

func (n idleNotifier) Read(buffer []byte) (int, error) {
	byteCount, err := n.input.Read(buffer)
	if errors.Is(err, errIdle) {
		n.onIdle()
		return n.input.Read(buffer)
	}
	return byteCount, err
}
