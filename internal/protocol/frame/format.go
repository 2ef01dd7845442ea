package frame

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
)

// The frame types of this protocol are in HTTP/2's range for experiments.
const (
	typeOpen = 0xf0 + iota
	typeCredit
	typeData
	typeClose
)

// The parts of HTTP/2 that a Connection must know.
const (
	clientPrefaceBytes = 24
	headerBytes        = 9
	settingBytes       = 6

	typeHeaders      = 1
	typeSettings     = 4
	typeContinuation = 9
	flagEndHeaders   = 4
)

const (
	// MaxMessageBytes bounds one received message.
	MaxMessageBytes = 16 << 20
	// WindowBytes is the credit of a channel whose receiver has taken every message.
	WindowBytes = 4 << 20

	sizeBytes = 4
	// endMarker, in place of a message's size, says that no message follows.
	endMarker = math.MaxUint32
	// earlyBytes is the client's credit before the server accepts a channel, which saves a round trip.
	earlyBytes = 4 << 10
	// maxOpeningCount bounds the channels of a connection that are open and not accepted.
	maxOpeningCount = 8
	// batchBytes bounds the payload of a Data frame, and is the size at which buffered frames are written.
	batchBytes = 64 << 10
	// maxSettingsBytes bounds the payload of a first SETTINGS frame that can hold the announcement.
	maxSettingsBytes = 32 * settingBytes
)

// announcement is a setting with an identifier from HTTP/2's range for experiments. Its value is the version of this protocol.
var announcement = []byte{0xf7, 0xd1, 0, 0, 0, 1}

// ErrMalformed is wrapped by the error of a connection whose peer has violated the protocol.
var ErrMalformed = errors.New("malformed frame")

func newMalformedError(format string, arguments ...any) error {
	return fmt.Errorf("%w: %s", ErrMalformed, fmt.Sprintf(format, arguments...))
}

type header struct {
	payloadBytes     int
	frameType, flags byte
	channelID        uint32
}

func parseHeader(data []byte) header {
	return header{int(binary.BigEndian.Uint32(data) >> 8), data[3], data[4], binary.BigEndian.Uint32(data[5:])}
}

func appendHeader(output []byte, h header) []byte {
	output = binary.BigEndian.AppendUint32(output, uint32(h.payloadBytes)<<8|uint32(h.frameType))
	return binary.BigEndian.AppendUint32(append(output, h.flags), h.channelID)
}

// findSettings returns the bounds of the payload of the SETTINGS frame that follows prefaceBytes of data. end exceeds
// len(data) while more bytes are needed, and equals start if there is no such frame.
func findSettings(data []byte, prefaceBytes int) (start, end int) {
	start = prefaceBytes + headerBytes
	if len(data) < start {
		return start, start
	}
	first := parseHeader(data[prefaceBytes:])
	if first.frameType != typeSettings || first.payloadBytes > maxSettingsBytes {
		return start, start
	}
	return start, start + first.payloadBytes
}

func hasAnnouncement(settings []byte) bool {
	for setting := range slices.Chunk(settings, settingBytes) {
		if bytes.Equal(setting, announcement) {
			return true
		}
	}
	return false
}

// insertAnnouncement returns a copy of data in which the SETTINGS frame with the payload data[start:end] has one more setting.
func insertAnnouncement(data []byte, start, end int) []byte {
	extended := appendHeader(nil, header{payloadBytes: end - start + settingBytes, frameType: typeSettings})
	return slices.Concat(data[:start-headerBytes], extended, data[start:end], announcement, data[end:])
}

// findLastBoundary returns the length of the longest prefix of HTTP/2 frames after which another frame may be inserted.
func findLastBoundary(data []byte) (boundary int) {
	for offset := 0; offset+headerBytes <= len(data); {
		next := parseHeader(data[offset:])
		offset += headerBytes + next.payloadBytes
		isInHeaderBlock := (next.frameType == typeHeaders || next.frameType == typeContinuation) && next.flags&flagEndHeaders == 0
		if offset <= len(data) && !isInHeaderBlock {
			boundary = offset
		}
	}
	return boundary
}
