package raftlog

import (
	"bytes"
	"encoding/binary"

	"github.com/cespare/xxhash/v2"
)

const frameHeaderBytes = 56

// frameHeader precedes the records written with one fsync. A frame is written
// only after its predecessor is durable, so only the last frame can be torn.
type frameHeader struct {
	// salt is the file's random salt. Stale frames in a recycled file have
	// another, and entry data cannot predict it.
	salt     uint64
	sequence uint64
	length   uint64 // of the payload
	// sealed marks a file's last frame, and promises that the next file exists.
	sealed          bool
	payloadChecksum uint64
	// chain hashes the payload checksums of this frame and all its predecessors,
	// so two logs that diverged never have equal headers again.
	chain uint64
}

// buildNextHeader returns the header of the frame that follows previous.
func buildNextHeader(previous frameHeader, salt uint64, payload []byte, sealed bool) frameHeader {
	checksum := xxhash.Sum64(payload)
	return frameHeader{
		salt: salt, sequence: previous.sequence + 1, length: uint64(len(payload)), sealed: sealed,
		payloadChecksum: checksum, chain: computeChain(previous.chain, checksum),
	}
}

func computeChain(previousChain, payloadChecksum uint64) uint64 {
	var input [16]byte
	putFields(input[:], previousChain, payloadChecksum)
	return xxhash.Sum64(input[:])
}

func (header frameHeader) encodeTo(buffer []byte) {
	var flags uint64
	if header.sealed {
		flags = 1
	}
	putFields(buffer, header.salt, header.sequence, header.length, flags, header.payloadChecksum, header.chain)
	putTrailingChecksum(buffer[:frameHeaderBytes])
}

func decodeFrameHeader(data []byte) (header frameHeader, valid bool) {
	if len(data) < frameHeaderBytes || !hasTrailingChecksum(data[:frameHeaderBytes]) {
		return frameHeader{}, false
	}
	return frameHeader{
		salt: getField(data, 0), sequence: getField(data, 1), length: getField(data, 2), sealed: getField(data, 3) == 1,
		payloadChecksum: getField(data, 4), chain: getField(data, 5),
	}, true
}

// getPayload returns the payload of the frame at the start of data, if it
// matches header. It does not examine the header bytes in data.
func (header frameHeader) getPayload(data []byte) (payload []byte, valid bool) {
	if len(data) < frameHeaderBytes || header.length > uint64(len(data)-frameHeaderBytes) {
		return nil, false
	}
	payload = data[frameHeaderBytes:][:header.length]
	return payload, xxhash.Sum64(payload) == header.payloadChecksum
}

// containsFrameHeader reports whether a valid header with salt starts anywhere in data.
func containsFrameHeader(data []byte, salt uint64) bool {
	pattern := binary.LittleEndian.AppendUint64(nil, salt)
	for {
		offset := bytes.Index(data, pattern)
		if offset < 0 {
			return false
		}
		if _, valid := decodeFrameHeader(data[offset:]); valid {
			return true
		}
		data = data[offset+1:]
	}
}

// Headers and the marker are arrays of little-endian uint64 fields, the last of
// which is the checksum of the others.

func putFields(buffer []byte, fields ...uint64) {
	for i, field := range fields {
		binary.LittleEndian.PutUint64(buffer[8*i:], field)
	}
}

func getField(data []byte, index int) uint64 { return binary.LittleEndian.Uint64(data[8*index:]) }

func putTrailingChecksum(buffer []byte) {
	putFields(buffer[len(buffer)-8:], xxhash.Sum64(buffer[:len(buffer)-8]))
}

func hasTrailingChecksum(data []byte) bool {
	return getField(data[len(data)-8:], 0) == xxhash.Sum64(data[:len(data)-8])
}
