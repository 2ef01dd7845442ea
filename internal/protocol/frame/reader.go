package frame

import (
	"cmp"
	"encoding/binary"
	"errors"
	"os"
)

// readerState says what a reader's next byte is.
type readerState int

const (
	// readingSettings lasts until the peer's first frame has ended. It leads to readingPlain or readingHeader.
	readingSettings readerState = iota
	readingPlain
	readingHeader
	readingPayload
)

// reader divides a connection's bytes between gRPC and the channels. It takes them in pieces of any size, and keeps
// at most one header. Only gRPC's reader goroutine uses it.
type reader struct {
	connection   *Connection
	prefaceBytes int
	state        readerState
	// settings has the bytes of readingSettings.
	settings []byte
	// head has the first headCount bytes of a frame: its header, and the payload of a control frame.
	head      [headerBytes + sizeBytes]byte
	headCount int
	// current is the header of readingPayload, less the bytes that were read.
	current header
	// channel gets the payload of a Data frame. It is nil if the channel has ended.
	channel *Channel

	// http2 has the bytes for gRPC, which has taken http2Offset of them. err follows them.
	http2       []byte
	http2Offset int
	err         error
	firstByte   [1]byte
}

func (r *reader) readHTTP2(buffer []byte) (int, error) {
	for r.http2 == nil {
		if r.err != nil {
			return 0, r.err
		}
		r.err = r.readTransport()
	}
	byteCount := copy(buffer, r.http2[r.http2Offset:])
	r.http2Offset += byteCount
	if r.http2Offset == len(r.http2) {
		releaseBuffer(r.http2)
		r.http2, r.http2Offset = nil, 0
	}
	return byteCount, nil
}

func (r *reader) readTransport() error {
	data, readErr := r.readBatch()
	defer releaseBuffer(data)
	return cmp.Or(r.parseBytes(data), readErr)
}

// readBatch returns the bytes of one read of the socket in a pooled buffer. It holds no buffer while it waits.
func (r *reader) readBatch() ([]byte, error) {
	c := r.connection
	if c.isDirect() {
		return c.socket.descriptor.readWhenReady()
	}
	// TLS may have bytes already, and returns at most one record per call.
	byteCount, err := c.Conn.Read(r.firstByte[:])
	if byteCount == 0 {
		return nil, err
	}
	data := append(takeBuffer(), r.firstByte[0])
	c.socket.isReadHeld.Store(true)
	defer c.socket.isReadHeld.Store(false)
	for err == nil && len(data) < cap(data) {
		byteCount, err = c.Conn.Read(data[len(data):cap(data)])
		data = data[:len(data)+byteCount]
	}
	if errors.Is(err, os.ErrDeadlineExceeded) {
		err = nil // A real timeout recurs.
	}
	return data, err
}

func (r *reader) parseBytes(data []byte) (err error) {
	for len(data) > 0 && err == nil {
		byteCount := len(data)
		switch r.state {
		case readingSettings:
			byteCount = r.parseSettings(data)
		case readingPlain:
			r.forwardBytes(data)
		case readingHeader:
			byteCount, err = r.parseHeader(data)
		case readingPayload:
			byteCount, err = r.parsePayload(data)
		}
		data = data[byteCount:]
	}
	return err
}

func (r *reader) forwardBytes(data []byte) { r.http2 = append(ensureBuffer(r.http2), data...) }

// parseSettings returns how many bytes of data it has taken, as do parseHeader and parsePayload.
func (r *reader) parseSettings(data []byte) int {
	_, end := findSettings(r.settings, r.prefaceBytes)
	data = data[:min(len(data), end-len(r.settings))]
	r.settings = append(r.settings, data...)
	r.forwardBytes(data)
	if start, end := findSettings(r.settings, r.prefaceBytes); len(r.settings) == end {
		r.state = readingPlain
		if hasAnnouncement(r.settings[start:]) {
			r.state = readingHeader
			r.connection.isFramed.Store(true)
		}
		r.settings = nil
	}
	return len(data)
}

func (r *reader) parseHeader(data []byte) (byteCount int, _ error) {
	byteCount = copy(r.head[r.headCount:headerBytes], data)
	r.headCount += byteCount
	if r.headCount < headerBytes {
		return byteCount, nil
	}
	r.current, r.headCount = parseHeader(r.head[:]), 0
	switch r.current.frameType {
	case typeData:
		if r.current.payloadBytes > batchBytes {
			return byteCount, newMalformedError("a Data frame has %d bytes, limit is %d", r.current.payloadBytes, batchBytes)
		}
		r.channel = r.connection.findChannel(r.current.channelID)
	case typeOpen, typeCredit, typeClose:
		if r.current.payloadBytes != sizeBytes {
			return byteCount, newMalformedError("a frame of type %#x has %d bytes, expected %d", r.current.frameType, r.current.payloadBytes, sizeBytes)
		}
	default:
		r.forwardBytes(r.head[:headerBytes])
	}
	if r.current.payloadBytes > 0 {
		r.state = readingPayload
	}
	return byteCount, nil
}

func (r *reader) parsePayload(data []byte) (_ int, err error) {
	data = data[:min(len(data), r.current.payloadBytes)]
	switch r.current.frameType {
	case typeData:
		if r.channel != nil {
			err = r.channel.receiveBytes(data)
		}
	case typeOpen, typeCredit, typeClose:
		copy(r.head[len(r.head)-r.current.payloadBytes:], data)
		if len(data) == r.current.payloadBytes {
			err = r.connection.handleControl(r.current.frameType, r.current.channelID, binary.BigEndian.Uint32(r.head[headerBytes:]))
		}
	default:
		r.forwardBytes(data)
	}
	r.current.payloadBytes -= len(data)
	if r.current.payloadBytes == 0 {
		r.state, r.channel = readingHeader, nil
	}
	return len(data), err
}
