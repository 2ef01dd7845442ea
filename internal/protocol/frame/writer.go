package frame

import (
	"encoding/binary"
	"slices"
	"sync"
	"time"
)

const (
	// fairChunkBytes is what a channel with a queue sends in its turn.
	fairChunkBytes = 16 << 10
	// lastReadTimeout is the time after a failed write in which the peer's reason can still be read.
	lastReadTimeout = time.Second
)

// writer orders the frames of gRPC and of the channels. Whoever adds frames also writes them, unless runBacklog is running.
type writer struct {
	connection *Connection

	// These belong to gRPC's writer.
	prefaceBytes int
	hasAnnounced bool
	// incomplete has the bytes of gRPC after which no other frame may be inserted yet.
	incomplete []byte

	// mutex guards the fields below, and the sending state of the channels. It is held during writes that do not block.
	mutex sync.Mutex
	// output has whole frames that are not written.
	output []byte
	// isBacklogged is true while runBacklog is running.
	isBacklogged bool
	// ready has the channels with a queue and credit, in the order of their turns. It is empty unless isBacklogged.
	ready []*Channel
	// writtenCount counts the outputs that were written, and flushedCount those that the kernel has taken.
	writtenCount, flushedCount uint64
	flushed                    sync.Cond
	err                        error
}

// writeHTTP2 waits until the kernel has taken the complete frames of data, which is gRPC's backpressure.
func (w *writer) writeHTTP2(data []byte) error {
	c := w.connection
	if w.incomplete != nil {
		data, w.incomplete = append(w.incomplete, data...), nil
		defer releaseBuffer(data)
	}
	// gRPC writes whole frames before it has read the peer's settings.
	boundary, isFramed := len(data), c.isFramed.Load()
	if !w.hasAnnounced {
		if start, end := findSettings(data, w.prefaceBytes); len(data) < end {
			boundary = 0
		} else {
			data, w.hasAnnounced = insertAnnouncement(data, start, end), true
			boundary = len(data)
		}
	} else if isFramed {
		boundary = findLastBoundary(data)
	}
	if boundary < len(data) {
		w.incomplete = append(takeBuffer(), data[boundary:]...)
	}
	if boundary == 0 {
		return nil
	}
	if !isFramed {
		_, err := c.Conn.Write(data[:boundary])
		return err
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.output = append(ensureBuffer(w.output), data[:boundary]...)
	awaitedCount := w.writtenCount + 1
	w.flushOutput()
	for w.isBacklogged && w.flushedCount < awaitedCount {
		w.flushed.Wait()
	}
	return w.err
}

// writeControl sends an Open, Credit or Close frame.
func (w *writer) writeControl(frameType byte, channelID uint32, creditBytes int) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if len(w.output) > maxBacklogBytes {
		w.failLocked(errBacklogFull)
		return
	}
	w.output = appendHeader(ensureBuffer(w.output), header{payloadBytes: sizeBytes, frameType: frameType, channelID: channelID})
	w.output = binary.BigEndian.AppendUint32(w.output, uint32(creditBytes))
	w.flushOutput()
}

// failLocked makes gRPC's reader end the connection, also if the socket has survived err.
func (w *writer) failLocked(err error) {
	if w.err == nil {
		w.err = err
		_ = w.connection.socket.SetReadDeadline(time.Now().Add(lastReadTimeout)) // It fails only if the socket is closed.
	}
}

// flushOutput requires the mutex, as do the functions below except for runBacklog.
func (w *writer) flushOutput() {
	if !w.isBacklogged && w.output != nil && w.writeOutput() {
		w.startBacklog()
	}
}

func (w *writer) writeOutput() (hasBacklog bool) {
	if w.err == nil {
		var err error
		if hasBacklog, err = w.connection.socket.writeBatch(w.connection.Conn, w.output); err != nil {
			w.failLocked(err)
		}
	}
	releaseBuffer(w.output)
	w.output = nil
	w.writtenCount++
	return hasBacklog
}

func (w *writer) startBacklog() {
	if !w.isBacklogged {
		w.isBacklogged = true
		go w.runBacklog()
	}
}

// scheduleChannel gives channel a turn, if it has a queue and credit.
func (w *writer) scheduleChannel(channel *Channel) {
	if !channel.isReady && len(channel.unsent) > 0 && channel.sendCredit > 0 {
		channel.isReady, w.ready = true, append(w.ready, channel)
		w.startBacklog()
	}
}

// fillOutput gives the ready channels their turns, and appends to callbacks what must then run without the mutex.
func (w *writer) fillOutput(callbacks []func()) []func() {
	for len(w.ready) > 0 && len(w.output) < batchBytes {
		channel, maxBytes := w.ready[0], batchBytes-len(w.output)
		w.ready, channel.isReady = slices.Delete(w.ready, 0, 1), false
		if len(w.ready) > 0 {
			maxBytes = min(maxBytes, fairChunkBytes)
		}
		callbacks = channel.sendQueued(maxBytes, callbacks)
		w.scheduleChannel(channel)
	}
	return callbacks
}

// runBacklog writes until the kernel has taken everything that has credit.
func (w *writer) runBacklog() {
	var callbacks []func()
	for isBacklogged := true; isBacklogged; {
		err := w.connection.socket.flushBacklog()
		w.mutex.Lock()
		if err != nil {
			w.failLocked(err)
		}
		w.flushedCount = w.writtenCount
		callbacks = w.fillOutput(callbacks)
		isBacklogged = w.output != nil && w.writeOutput() || len(w.ready) > 0
		w.isBacklogged = isBacklogged
		w.flushed.Broadcast()
		w.mutex.Unlock()
		runCallbacks(callbacks)
		callbacks = slices.Delete(callbacks, 0, len(callbacks))
	}
}

func runCallbacks(callbacks []func()) {
	for _, callback := range callbacks {
		callback()
	}
}
